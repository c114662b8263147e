package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.model.mapping.EncodedRange;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The functions of a {@code function_score} query in one leaf, with a finite bound of their result.
 * The bounds of the columns, which updates only widen, give it. So a threshold gives a least score
 * of the query, and a bound of the query a least value in a column. Not thread-safe.
 */
public record BoundedFunctions(FunctionSet functions, double maxResult) {
  /** Returns the bounds of {@code functions}, or null if a document of the leaf may fail them. */
  public static @Nullable BoundedFunctions create(FunctionSet functions) {
    double maxResult =
        functions.definition().maxBoost() >= 0
            ? functions.computeMaxResult(null, Long.MAX_VALUE)
            : Double.POSITIVE_INFINITY;
    return Double.isFinite(maxResult) ? new BoundedFunctions(functions, maxResult) : null;
  }

  /** Replaces the query score of each live document by the final score. */
  public void applyFunctions(int[] documents, int count, float[] scores, Scratch scratch) {
    functions.applyFunctions(documents, count, scores, scratch);
  }

  float computeBound(float maxQueryScore) {
    return functions.combineWithQuery(Math.max(0, maxQueryScore), maxResult);
  }

  /** Returns the lowest score of the query with which a document can reach {@code minScore}. */
  public float findMinQueryScore(float minScore) {
    // Floats that are not negative are ordered as their bits are.
    LongPredicate isCompetitive =
        bits -> functions.combineWithQuery(Float.intBitsToFloat((int) bits), maxResult) >= minScore;
    return Float.intBitsToFloat(
        (int) findFirst(0, Float.floatToIntBits(Float.MAX_VALUE), isCompetitive));
  }

  /**
   * Returns at least the documents whose input lets a query score up to {@code maxQueryScore} reach
   * {@code minScore}.
   *
   * @param rangeMatcher gives the documents with a value of a column in a range
   */
  public Matcher matchCompetitiveInputs(
      float maxQueryScore,
      float minScore,
      BiFunction<NumericColumn, EncodedRange, Matcher> rangeMatcher) {
    for (LeafFunction function : functions.functions()) {
      NumericColumn column = function.column();
      if (column != null && !column.isMultiValued()) {
        LongPredicate isCompetitive =
            input ->
                functions.combineWithQuery(
                        Math.max(0, maxQueryScore), functions.computeMaxResult(function, input))
                    >= minScore;
        long minInput = findFirst(column.getMinimum(), column.getMaximum(), isCompetitive);
        return minInput == column.getMinimum()
            ? Matcher.ALL
            : rangeMatcher.apply(column, new EncodedRange(minInput, Long.MAX_VALUE));
      }
    }
    return Matcher.ALL;
  }

  /**
   * Returns the first value from {@code low} that satisfies a monotonic test, or else {@code high}.
   */
  private static long findFirst(long low, long high, LongPredicate test) {
    long first = low;
    for (long last = high; first < last; ) {
      long middle = first + ((last - first) >>> 1);
      if (test.test(middle)) {
        last = middle;
      } else {
        first = middle + 1;
      }
    }
    return first;
  }
}
