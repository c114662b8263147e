package com.kavra.search.engine.search.score;

import com.google.common.primitives.Floats;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions of a {@code function_score} query in one leaf, and how they combine. Not
 * thread-safe.
 */
public record FunctionSet(List<LeafFunction> functions, SearchQuery.FunctionScore definition) {
  /** Covers the rounding of a bound that is computed in another way than the results. */
  private static final double ROUNDING_FACTOR = 1.000001;

  /** Replaces each query score other than {@link Scorer#NO_MATCH} by the final score. */
  void applyFunctions(int[] documents, int count, float[] scores, Scratch scratch) {
    if (tryApplyOnlyFunction(documents, count, scores)) {
      return;
    }
    double[] results = new double[count];
    double[] weightSums = new double[count];
    long[] inputs = scratch.borrowLongs();
    int[] marks = scratch.borrowInts();
    int[] appliedCounts = scratch.borrowInts();
    Arrays.fill(appliedCounts, 0, count, 0);
    for (LeafFunction function : functions) {
      CurrentTask.pollPreemption();
      Arrays.fill(marks, 0, count, 0);
      function.filter().mark(documents, count, marks, scratch);
      boolean appliesAll = definition.scoreMode() != ScoreFunction.ScoreMode.FIRST;
      for (int i = 0; i < count; i++) {
        marks[i] =
            marks[i] != 0 && scores[i] != Scorer.NO_MATCH && (appliesAll || appliedCounts[i] == 0)
                ? 1
                : 0;
      }
      if (function.computed() == null) {
        function.gatherInputs(documents, count, inputs);
      } else {
        function.computeInputs(documents, count, scores, marks, inputs, scratch);
      }
      for (int i = 0; i < count; i++) {
        if (marks[i] != 0) {
          double value = function.computeValue(documents[i], inputs[i]);
          results[i] = appliedCounts[i] == 0 ? value : combineFunctions(results[i], value);
          weightSums[i] += function.definition().weight();
          appliedCounts[i]++;
        }
      }
    }
    for (int i = 0; i < count; i++) {
      if (scores[i] != Scorer.NO_MATCH) {
        scores[i] =
            combineWithQuery(
                scores[i], finishFunctions(results[i], weightSums[i], appliedCounts[i]));
      }
    }
    scratch.release(appliedCounts);
    scratch.release(marks);
    scratch.release(inputs);
  }

  /**
   * Returns a bound of the combined result for the live documents, or infinity if one of them may
   * fail the search.
   *
   * @param limited a function whose encoded inputs are taken to be at most {@code maxInput}
   */
  double computeMaxResult(@Nullable LeafFunction limited, long maxInput) {
    boolean isProduct = definition.scoreMode() == ScoreFunction.ScoreMode.MULTIPLY;
    double result = isProduct ? 1 : 0;
    boolean isAlwaysApplied = false;
    for (LeafFunction function : functions) {
      double value = function.computeMaxValue(function.equals(limited) ? maxInput : Long.MAX_VALUE);
      float weight = function.definition().weight();
      if (Double.isInfinite(value) || weight < 0) {
        return Double.POSITIVE_INFINITY;
      }
      boolean isUnfiltered = function.filter() == Matcher.ALL;
      isAlwaysApplied |= isUnfiltered && weight > 0;
      result =
          switch (definition.scoreMode()) {
            case MULTIPLY -> result * (isUnfiltered ? value : Math.max(value, 1));
            case SUM -> result + value;
            case AVG -> weight == 0 ? result : Math.max(result, value / weight);
            case FIRST, MAX, MIN -> Math.max(result, value);
          };
    }
    return (isAlwaysApplied ? result : Math.max(result, 1)) * ROUNDING_FACTOR;
  }

  /** Returns whether a document of the leaf may fail the search. */
  public boolean mayFail() {
    return Double.isInfinite(computeMaxResult(null, Long.MAX_VALUE));
  }

  /** Returns the final score, which never falls as either argument rises. */
  float combineWithQuery(float queryScore, double functionResult) {
    double capped = Math.min(functionResult, definition.maxBoost());
    double combined =
        switch (definition.boostMode()) {
          case MULTIPLY -> queryScore * capped;
          case REPLACE -> capped;
          case SUM -> queryScore + capped;
          case AVG -> (queryScore + capped) / 2;
          case MAX -> Math.max(queryScore, capped);
          case MIN -> Math.min(queryScore, capped);
        };
    if (!(combined >= 0)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "function_score must not produce a negative score, got [%s]", combined);
    }
    // The absolute value turns -0 into 0.
    return (float) Math.min(Math.abs(combined), Float.MAX_VALUE);
  }

  /** Handles one computed function that applies to the whole batch, which needs no compaction. */
  private boolean tryApplyOnlyFunction(int[] documents, int count, float[] scores) {
    if (functions.size() != 1 || definition.scoreMode() != ScoreFunction.ScoreMode.MULTIPLY) {
      return false;
    }
    LeafFunction function = functions.getFirst();
    if (function.computed() == null
        || function.filter() != Matcher.ALL
        || Floats.asList(scores).subList(0, count).contains(Scorer.NO_MATCH)) {
      return false;
    }
    double[] results = function.computed().computeResults(documents, count, scores);
    float weight = function.definition().weight();
    for (int i = 0; i < count; i++) {
      scores[i] = combineWithQuery(scores[i], results[i] * weight);
    }
    return true;
  }

  private double combineFunctions(double result, double value) {
    return switch (definition.scoreMode()) {
      case MULTIPLY -> result * value;
      case SUM, AVG -> result + value;
      case FIRST -> result;
      case MAX -> Math.max(result, value);
      case MIN -> Math.min(result, value);
    };
  }

  private double finishFunctions(double result, double weightSum, int appliedCount) {
    return switch (definition.scoreMode()) {
      case SUM -> weightSum == 0 ? 1 : result;
      case AVG -> weightSum == 0 ? 1 : result / weightSum;
      case MULTIPLY, FIRST, MAX, MIN -> appliedCount == 0 ? 1 : result;
    };
  }
}
