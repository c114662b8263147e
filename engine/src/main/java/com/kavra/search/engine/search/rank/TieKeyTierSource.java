package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.TieKeyColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.IntBuffer;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists documents by ascending tie key from the leaf's id table, which is in that order. So a page
 * of a scroll costs in proportion to its size, and not to that of the leaf. Not thread-safe.
 */
public final class TieKeyTierSource implements TierSource {
  private static final int MIN_TIER_SIZE = 64;

  private final IdHashIndex index;

  /** Gives the highest tie key that can still be collected. */
  private final LongSupplier lastTieKey;

  private final float expectedNanos;

  /** A tier has the tie keys that are equal apart from this many low bits. */
  private final int tierShift;

  private final IntArrayList tier = new IntArrayList();
  private long nextTier;
  private float spentNanos;

  private TieKeyTierSource(
      IdHashIndex index,
      int maxDocument,
      long firstTieKey,
      LongSupplier lastTieKey,
      float expectedNanos) {
    this.index = index;
    this.lastTieKey = lastTieKey;
    this.expectedNanos = expectedNanos;
    tierShift = Long.numberOfLeadingZeros(Math.max(2, maxDocument / MIN_TIER_SIZE)) + 1;
    nextTier = firstTieKey >> tierShift;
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
            : List.of(
                new TieKeyTierSource(
                    index,
                    leaf.getMaxDocument(),
                    TieKeyColumn.toTieKey(collector.getLowestKey()),
                    () -> TieKeyColumn.toTieKey(collector.getThreshold()),
                    /* expectedNanos= */ 0));
      }
    };
  }

  /**
   * Returns the tiers for an order by relevance alone, or null unless all hits score the same, so
   * that their tie keys decide.
   */
  public static @Nullable TierSource createForEqualScores(
      Leaf leaf, Scorer scorer, HitCollector collector, float hitDensity) {
    IdHashIndex index = scorer.isConstant() ? leaf.findIdHashIndex() : null;
    if (index == null) {
      return null;
    }
    return new TieKeyTierSource(
        index,
        leaf.getMaxDocument(),
        Long.MIN_VALUE,
        () ->
            collector.getMinCompetitiveScore() >= scorer.getUpperBound()
                ? collector.findMaxCompetitiveTieKey()
                : Long.MAX_VALUE,
        (collector.getLimit() + 1) / hitDensity * DOCUMENT_NANOS);
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if (isRankingComplete() || Math.max(spentNanos, expectedNanos) >= scanCost.getAsDouble()) {
      return null;
    }
    tier.clear();
    // Tiers grow, so that few are small and little is read past the last hit.
    float minSize = Math.min(Scratch.BATCH_SIZE / 2f, spentNanos / DOCUMENT_NANOS / 2);
    do {
      index.visitDocuments(nextTier << tierShift, ((nextTier + 1) << tierShift) - 1, tier::add);
      nextTier++;
    } while (tier.size() < minSize && !isRankingComplete());
    spentNanos += tier.size() * DOCUMENT_NANOS;
    return IntBuffer.wrap(tier.elements(), 0, tier.size());
  }

  @Override
  public boolean isRankingComplete() {
    return nextTier > lastTieKey.getAsLong() >> tierShift;
  }
}
