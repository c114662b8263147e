package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.score.Scorer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one order of hits, which documents of a leaf to evaluate, and which first. Not
 * thread-safe.
 */
public interface Pruning {
  /**
   * Returns the pruning that evaluates every match of {@code scorer}, or every document if it is
   * null.
   */
  static Pruning keepAll(@Nullable Scorer scorer) {
    return () -> new Candidates(scorer == null ? Matcher.ALL : scorer.getMatcher(), scorer);
  }

  /** Returns the candidates of this pruning, with {@code source} as the only one of tiers. */
  default Pruning withTiers(TierSource source) {
    return new Pruning() {
      @Override
      public Candidates selectCandidates() {
        return Pruning.this.selectCandidates();
      }

      @Override
      public List<TierSource> createTierSources() {
        return List.of(source);
      }
    };
  }

  /** Returns the candidates under the current threshold, before any filter. */
  Candidates selectCandidates();

  /** Returns the sources of the single documents to evaluate first, in order. */
  default List<TierSource> createTierSources() {
    return List.of();
  }

  /**
   * Returns the part of the leaf's blocks with {@code index}, or null past the last. From then on,
   * the candidates are those of this part and of later ones.
   */
  default @Nullable BlockSet startBlocks(int index) {
    return index == 0 ? BlockSet.ALL : null;
  }

  /**
   * Returns whether few documents pass the threshold, so that costly filters are best applied after
   * it.
   */
  default boolean defersFilters() {
    return true;
  }
}
