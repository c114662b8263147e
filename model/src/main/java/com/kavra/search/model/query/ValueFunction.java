package com.kavra.search.model.query;

import org.jspecify.annotations.Nullable;

/** A function from a document's value in a numeric field to a factor of its score. */
public sealed interface ValueFunction
    permits ScoreFunction.FieldValueFactor, DecayFunction, FeatureFunction {
  String field();

  /** Returns the result for a document without a value, or null if that fails the search. */
  @Nullable Double computeMissingResult();

  /** Returns the result for {@code value}. One that is negative or NaN fails the search. */
  double computeResult(double value);

  /**
   * Returns the highest result for the values in a range, or infinity if one may fail the search.
   */
  default double computeMaxResult(double minValue, double maxValue) {
    // The function is valid on an interval, and there it is monotonic or convex.
    double first = computeResult(minValue);
    double last = computeResult(maxValue);
    return first >= 0 && last >= 0 ? Math.max(first, last) : Double.POSITIVE_INFINITY;
  }
}
