package com.kavra.search.engine.search.result;

import com.kavra.search.model.search.Aggregation.MetricType;

/**
 * The count, sum and extremes of some values. The sum is kept as two doubles, so that the order of
 * summation, which depends on placement, almost never shows in the rounded total.
 *
 * @param sumError the rounding error of {@code roundedSum}
 * @param minimum positive infinity if there are no values
 * @param maximum negative infinity if there are no values
 */
public record ValueSummary(
    long count, double roundedSum, double sumError, double minimum, double maximum) {
  public static final ValueSummary EMPTY =
      new ValueSummary(0, 0, 0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

  /** Returns the error of {@code sum}, which is the rounded sum of the two operands (TwoSum). */
  public static double computeSumError(double left, double right, double sum) {
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  /** Returns the summary of this summary's values and those of {@code other}. */
  public ValueSummary merge(ValueSummary other) {
    double sum = roundedSum + other.roundedSum;
    return new ValueSummary(
        count + other.count,
        sum,
        sumError + other.sumError + computeSumError(roundedSum, other.roundedSum, sum),
        Math.min(minimum, other.minimum),
        Math.max(maximum, other.maximum));
  }

  /** Returns one metric. Without values, the minimum, maximum and average are NaN (JSON null). */
  public double getValue(MetricType type) {
    double sum = Double.isFinite(roundedSum) ? roundedSum + sumError : roundedSum;
    return switch (type) {
      case MIN -> count == 0 ? Double.NaN : minimum;
      case MAX -> count == 0 ? Double.NaN : maximum;
      case SUM -> sum;
      case AVG -> sum / (double) count;
      case VALUE_COUNT -> (double) count;
      case STATS -> throw new IllegalArgumentException("STATS is not a single value");
    };
  }
}
