package com.kavra.search.engine.search.result;

import com.kavra.search.model.codec.BinaryReader;

/**
 * A sum that is kept as two doubles, so that the order of summation, which depends on placement,
 * almost never shows in the rounded total.
 *
 * @param error the rounding error of {@code rounded}
 */
public record PreciseSum(double rounded, double error) {
  public static final PreciseSum ZERO = new PreciseSum(0, 0);

  /** Returns the error of {@code sum}, which is the rounded sum of the two operands (TwoSum). */
  public static double computeError(double left, double right, double sum) {
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  /** Shares {@link #ZERO}, which is the sum of squares of all metrics but one. */
  static PreciseSum read(BinaryReader reader) {
    double rounded = reader.readDouble();
    double error = reader.readDouble();
    return Double.compare(rounded, 0) == 0 && Double.compare(error, 0) == 0
        ? ZERO
        : new PreciseSum(rounded, error);
  }

  public PreciseSum add(PreciseSum other) {
    double sum = rounded + other.rounded;
    return new PreciseSum(sum, error + other.error + computeError(rounded, other.rounded, sum));
  }

  public double toDouble() {
    return Double.isFinite(rounded) ? rounded + error : rounded;
  }
}
