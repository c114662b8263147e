package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.TieKeyColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.IntBuffer;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists documents by ascending tie key from the leaf's id table, which is in that order. So a page
 * of a scroll costs in proportion to its size, and not to that of the leaf. Not thread-safe.
 */
public final class TieKeyTierSource implements TierSource {
  private static final int MIN_TIER_SIZE = 64;

  private final IdHashIndex index;
  private final HitCollector collector;

  /** A tier has the tie keys that are equal apart from this many low bits. */
  private final int tierShift;

  private final IntArrayList tier = new IntArrayList();
  private long nextTier;
  private float spentNanos;

  private TieKeyTierSource(IdHashIndex index, int maxDocument, HitCollector collector) {
    this.index = index;
    this.collector = collector;
    tierShift = Long.numberOfLeadingZeros(Math.max(2, maxDocument / MIN_TIER_SIZE)) + 1;
    nextTier = findTier(collector.getLowestKey());
  }

  /** Returns the pruning for an order that is led by ascending {@code _doc}. */
  public static Pruning createPruning(Leaf leaf, @Nullable Scorer scorer, HitCollector collector) {
    IdHashIndex index = leaf.findIdHashIndex();
    Pruning scan = Pruning.keepAll(scorer);
    return new Pruning() {
      @Override
      public Candidates selectCandidates() {
        return scan.selectCandidates();
      }

      @Override
      public List<TierSource> createTierSources() {
        return index == null
            ? List.of()
            : List.of(new TieKeyTierSource(index, leaf.getMaxDocument(), collector));
      }
    };
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if (isRankingComplete() || spentNanos >= scanCost.getAsDouble()) {
      return null;
    }
    tier.clear();
    index.visitDocuments(nextTier << tierShift, ((nextTier + 1) << tierShift) - 1, tier::add);
    nextTier++;
    spentNanos += tier.size() * DOCUMENT_NANOS;
    return IntBuffer.wrap(tier.elements(), 0, tier.size());
  }

  @Override
  public boolean isRankingComplete() {
    return nextTier > findTier(collector.getThreshold());
  }

  private long findTier(long key) {
    return TieKeyColumn.toTieKey(key) >> tierShift;
  }
}
