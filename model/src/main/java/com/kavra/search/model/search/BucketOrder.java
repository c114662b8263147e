package com.kavra.search.model.search;

/** One criterion for the order of an aggregation's buckets. */
public sealed interface BucketOrder {
  /** Returns whether larger values come first. */
  boolean descending();

  /** {@code _count}. */
  record Count(boolean descending) implements BucketOrder {}

  /** {@code _key}. */
  record Key(boolean descending) implements BucketOrder {}

  /**
   * The value of a direct metric sub-aggregation. Buckets without a value come last.
   *
   * @param subAggregationIndex the index in {@link Aggregation#subAggregations()} of a metric, or
   *     of a cardinality or filter aggregation, whose count is compared
   * @param value which of its values is compared; never {@code STATS}
   */
  record Metric(int subAggregationIndex, Aggregation.MetricType value, boolean descending)
      implements BucketOrder {}
}
