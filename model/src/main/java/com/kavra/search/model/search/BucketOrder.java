package com.kavra.search.model.search;

import java.util.List;

/** One criterion for the order of an aggregation's buckets. */
public sealed interface BucketOrder {
  /** Returns whether larger values come first. */
  boolean descending();

  /** {@code _count}. */
  record Count(boolean descending) implements BucketOrder {}

  /** {@code _key}. */
  record Key(boolean descending) implements BucketOrder {}

  /**
   * The value of a metric below the bucket. Buckets without a value come last.
   *
   * @param path indexes in {@link Aggregation#subAggregations()}, through single-bucket
   *     aggregations, to a metric, or to a cardinality or filter aggregation, whose count is
   *     compared
   * @param value which of its values is compared; never {@code STATS}
   * @param needsVersion4 whether release 0.3.0 cannot parse the path as the request writes it
   */
  record Metric(
      List<Integer> path, Aggregation.MetricType value, boolean descending, boolean needsVersion4)
      implements BucketOrder {}
}
