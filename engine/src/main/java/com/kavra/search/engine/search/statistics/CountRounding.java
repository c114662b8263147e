package com.kavra.search.engine.search.statistics;

import com.kavra.search.engine.search.plan.FeatureStatistics;
import com.kavra.search.engine.search.plan.StatisticsKey;
import java.util.List;

/**
 * Rounds the statistics of large text fields. Cached rankings are keyed by their weights, so with
 * exact counts nearly every write would invalidate all of them. The result is a function of the
 * counts, and a BM25 score differs from the exact one by under 2%.
 */
public final class CountRounding {
  private static final long MIN_DOCUMENT_COUNT = 100_000;
  private static final int SIGNIFICANT_BIT_COUNT = 8;

  private CountRounding() {}

  /** Rounds {@code values}, which are parallel to the distinct {@code keys}, in place. */
  public static void roundValues(List<StatisticsKey> keys, long[] values) {
    for (int i = 0; i < values.length; i++) {
      if (startsRounding(keys.get(i), values[i])) {
        roundField(keys, values, keys.get(i).field(), values[i]);
      }
    }
  }

  /** Returns whether {@code value} of {@code key} is the size of a field that is rounded. */
  public static boolean startsRounding(StatisticsKey key, long value) {
    return key.kind() == StatisticsKey.Kind.DOCUMENT_COUNT
        && value >= MIN_DOCUMENT_COUNT
        && !FeatureStatistics.isFeature(key.field());
  }

  /** Returns the distance between the rounded counts near {@code count}. */
  public static long computeStep(long count) {
    return Math.max(1, Long.highestOneBit(count) >> (SIGNIFICANT_BIT_COUNT - 1));
  }

  private static void roundField(
      List<StatisticsKey> keys, long[] values, String field, long documentCount) {
    for (int i = 0; i < values.length; i++) {
      if (keys.get(i).field().equals(field)) {
        // The weight of a common term depends on the number of documents that lack it.
        values[i] =
            keys.get(i).kind() != StatisticsKey.Kind.TOKEN_COUNT && values[i] > documentCount / 2
                ? roundCount(documentCount) - roundCount(documentCount - values[i])
                : roundCount(values[i]);
      }
    }
  }

  private static long roundCount(long count) {
    long step = computeStep(count);
    return (count + step / 2) / step * step;
  }
}
