package com.kavra.search.engine.search.result;

import com.kavra.search.model.search.Aggregation.MetricType;

/**
 * The count, sum and extremes of some values.
 *
 * @param sumOfSquares 0 unless the aggregation is {@code extended_stats}
 * @param minimum positive infinity if there are no values
 * @param maximum negative infinity if there are no values
 */
public record ValueSummary(
    long count, PreciseSum sum, PreciseSum sumOfSquares, double minimum, double maximum) {
  public static final ValueSummary EMPTY = ofCount(0);

  /** Returns the summary of {@code count} values that are not numbers. */
  public static ValueSummary ofCount(long count) {
    return new ValueSummary(
        count,
        PreciseSum.ZERO,
        PreciseSum.ZERO,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY);
  }

  /** Returns the summary of this summary's values and those of {@code other}. */
  public ValueSummary merge(ValueSummary other) {
    return new ValueSummary(
        count + other.count,
        sum.add(other.sum),
        sumOfSquares.add(other.sumOfSquares),
        Math.min(minimum, other.minimum),
        Math.max(maximum, other.maximum));
  }

  /** Returns one metric. Without values, the minimum, maximum and average are NaN (JSON null). */
  public double getValue(MetricType type) {
    return switch (type) {
      case MIN -> count == 0 ? Double.NaN : minimum;
      case MAX -> count == 0 ? Double.NaN : maximum;
      case SUM -> sum.toDouble();
      case AVG -> sum.toDouble() / (double) count;
      case VALUE_COUNT -> (double) count;
      case STATS, EXTENDED_STATS ->
          throw new IllegalArgumentException(type + " is not a single value");
    };
  }

  /**
   * Returns the variance of the values, or the estimate for a population of which they are a
   * sample.
   */
  public double computeVariance(boolean isSample) {
    double deviations = sumOfSquares.toDouble() - sum.toDouble() * sum.toDouble() / (double) count;
    return Math.max(0, deviations / (double) (isSample ? count - 1 : count));
  }
}
