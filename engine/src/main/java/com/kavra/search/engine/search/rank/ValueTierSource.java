package com.kavra.search.engine.search.rank;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.ValueIndex;
import com.kavra.search.engine.search.sort.HitCollector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.IntBuffer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the buckets of a column's {@link ValueIndex} in the order of the sort. */
final class ValueTierSource implements TierSource {
  /** Below this cost, a scan is not worth avoiding. */
  private static final float MIN_SCAN_NANOS = 4_000;

  /** The cost of visiting a document while the index is built. */
  private static final float BUILD_DOCUMENT_NANOS = 12;

  /** Bounds the time that one search gives to building the index. */
  private static final float MAX_BUILD_NANOS = 400_000;

  /** The share of the cost of a scan that tiers may take to find a threshold. */
  private static final float TRIAL_SHARE = 0.5f;

  private final ColumnOrder order;
  private final HitCollector collector;
  private final int maxDocument;
  private final float hitDensity;

  private final IntArrayList tier = new IntArrayList();
  private @Nullable ValueIndex index;
  private int nextBucket;
  private float scanNanos;
  private float spentNanos;

  ValueTierSource(ColumnOrder order, HitCollector collector, int maxDocument, float hitDensity) {
    this.order = order;
    this.collector = collector;
    this.maxDocument = maxDocument;
    this.hitDensity = hitDensity;
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    if (index == null) {
      scanNanos = (float) scanCost.getAsDouble();
      if (!openIndex()) {
        return null;
      }
    }
    ValueIndex buckets = requireNonNull(index);
    int competitiveCount = countCompetitiveDocuments(buckets);
    // Once the trial is spent, go on only if the end is known to be nearer than that of a scan.
    if (competitiveCount < 0
        || Math.min(spentNanos / TRIAL_SHARE, competitiveCount * DOCUMENT_NANOS) > scanNanos) {
      return null;
    }
    // Tiers grow, so that few are small and little is read past the last hit.
    float minSize = Math.min(Scratch.BATCH_SIZE / 2f, spentNanos / DOCUMENT_NANOS / 2);
    tier.clear();
    do {
      appendDocuments(buckets.getInitialDocuments(nextBucket));
      appendDocuments(buckets.getUpdatedDocuments(nextBucket));
      nextBucket += order.sort().isDescending() ? -1 : 1;
    } while (tier.size() < minSize && countCompetitiveDocuments(buckets) >= 0);
    spentNanos += (tier.size() + 1) * DOCUMENT_NANOS;
    return IntBuffer.wrap(tier.elements(), 0, tier.size());
  }

  @Override
  public boolean isRankingComplete() {
    return index != null
        && countCompetitiveDocuments(index) < 0
        && !order.canMissingValueCompete(collector);
  }

  private void appendDocuments(IntBuffer documents) {
    tier.addElements(tier.size(), documents.array(), documents.position(), documents.remaining());
  }

  private boolean openIndex() {
    float expectedCount = Math.min(maxDocument, collector.getLimit() / hitDensity);
    boolean hasThreshold = collector.getThreshold() != Long.MAX_VALUE;
    if (scanNanos < MIN_SCAN_NANOS
        || (!hasThreshold && expectedCount * DOCUMENT_NANOS > TRIAL_SHARE * scanNanos)) {
      return false;
    }
    // A search that lacks the index spends on building it about as much as on its scan.
    ValueIndex buckets =
        order
            .column()
            .findValueIndex(
                maxDocument,
                (int) (Math.min(2 * scanNanos, MAX_BUILD_NANOS) / BUILD_DOCUMENT_NANOS));
    if (buckets == null) {
      return false;
    }
    index = buckets;
    nextBucket = buckets.findBucket(order.sort().toKey(order.getFirstKey(collector)));
    return Math.min(expectedCount, countCompetitiveDocuments(buckets)) * DOCUMENT_NANOS
        <= scanNanos;
  }

  /** Returns the size of the remaining buckets up to the threshold, or -1 if there is none. */
  private int countCompetitiveDocuments(ValueIndex buckets) {
    int lastBucket = buckets.findBucket(order.sort().toKey(order.getLastKey(collector)));
    int lowBucket = order.sort().isDescending() ? lastBucket : nextBucket;
    int highBucket = order.sort().isDescending() ? nextBucket : lastBucket;
    return lowBucket > highBucket ? -1 : buckets.countInitialDocuments(lowBucket, highBucket);
  }
}
