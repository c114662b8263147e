package com.kavra.search.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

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
   * @param statistic if not null, it is compared instead of {@code value}
   */
  record Metric(
      List<Integer> path,
      Aggregation.MetricType value,
      boolean descending,
      @Nullable Statistic statistic)
      implements BucketOrder {
    public Metric(List<Integer> path, Aggregation.MetricType value, boolean descending) {
      this(path, value, descending, null);
    }
  }

  /** A value of {@code percentiles}, or one that {@code extended_stats} adds to {@code stats}. */
  sealed interface Statistic {}

  /** One of the {@code percents}. */
  record Percentile(double percent, boolean usesNearestRank) implements Statistic {}

  /** {@code sum_of_squares}. */
  record SumOfSquares() implements Statistic {}

  /** {@code variance}, or {@code std_deviation}, which has the same order. */
  record Variance(boolean isSample) implements Statistic {}

  /** The average plus {@code sigma} standard deviations; negative for the lower bound. */
  record DeviationBound(double sigma, boolean isSample) implements Statistic {}
}
