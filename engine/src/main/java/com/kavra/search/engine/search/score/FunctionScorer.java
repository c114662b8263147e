package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the scores of another scorer as a {@code function_score} query says. */
public final class FunctionScorer extends Scorer {
  private final Scorer scorer;
  private final List<LeafFunction> functions;
  private final SearchQuery.FunctionScore definition;

  private final Matcher hitFilter;

  /**
   * One function in this leaf.
   *
   * @param field null if the function has no field value factor, or its field is not mapped
   * @param column null if no document of the leaf has the field
   */
  public record LeafFunction(
      ScoreFunction definition,
      Matcher filter,
      @Nullable FieldMapping field,
      @Nullable NumericColumn column) {
    double computeValue(int document) {
      ScoreFunction.FieldValueFactor factor = definition.fieldValueFactor();
      if (factor == null) {
        return definition.weight();
      }
      Double input = factor.missing();
      if (field != null && column != null && column.hasValue(document)) {
        input = field.decodeValue(column.getValue(document, 0));
      }
      if (input == null) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a matching document has no value for field [%s]; set [missing] in field_value_factor",
            factor.field());
      }
      double value = factor.modifier().apply(input * factor.factor());
      if (!(value >= 0)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "field_value_factor must not produce a negative score, got [%s] for value [%s] of"
                + " field [%s]",
            value, input, factor.field());
      }
      return value * definition.weight();
    }
  }

  private FunctionScorer(
      Scorer scorer,
      List<LeafFunction> functions,
      SearchQuery.FunctionScore definition,
      Matcher hitFilter) {
    super(scorer.getMatcher());
    this.scorer = scorer;
    this.functions = functions;
    this.definition = definition;

    this.hitFilter = hitFilter;
  }

  /**
   * Returns the scorer.
   *
   * @param hitFilter a superset of the search's hits. Other documents, deleted ones for example,
   *     are not evaluated, so that their values cannot fail the search.
   */
  public static Scorer create(
      Scorer scorer,
      List<LeafFunction> functions,
      SearchQuery.FunctionScore definition,
      Matcher hitFilter) {
    Scorer result = new FunctionScorer(scorer, functions, definition, hitFilter);
    Float minScore = definition.minScore();
    return minScore == null ? result : new FilteredScorer(result, matchAtLeast(result, minScore));
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    scorer.score(documents, count, scores, scratch);
    applyFilter(hitFilter, documents, count, scores, scratch);
    double[] results = new double[count];
    double[] weightSums = new double[count];
    int[] marks = scratch.borrowInts();
    int[] appliedCounts = scratch.borrowInts();
    Arrays.fill(appliedCounts, 0, count, 0);
    for (LeafFunction function : functions) {
      Arrays.fill(marks, 0, count, 0);
      function.filter().mark(documents, count, marks, scratch);
      for (int i = 0; i < count; i++) {
        boolean isFirst = appliedCounts[i] == 0;
        if (marks[i] != 0
            && scores[i] != NO_MATCH
            && (isFirst || definition.scoreMode() != ScoreFunction.ScoreMode.FIRST)) {
          double value = function.computeValue(documents[i]);
          results[i] = isFirst ? value : combineFunctions(results[i], value);
          weightSums[i] += function.definition().weight();
          appliedCounts[i]++;
        }
      }
    }
    for (int i = 0; i < count; i++) {
      if (scores[i] != NO_MATCH) {
        scores[i] =
            combineWithQuery(
                scores[i], finishFunctions(results[i], weightSums[i], appliedCounts[i]));
      }
    }
    scratch.release(appliedCounts);
    scratch.release(marks);
  }

  @Override
  public float getUpperBound() {
    return Float.POSITIVE_INFINITY;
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

  private float combineWithQuery(float queryScore, double functionResult) {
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

  private static Matcher matchAtLeast(Scorer scorer, float minScore) {
    return new ProbeMatcher(0.5f, 50) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        float[] scores = scratch.borrowFloats();
        scorer.score(documents, count, scores, scratch);
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
          if (scores[i] >= minScore && scores[i] != NO_MATCH) {
            documents[keptCount++] = documents[i];
          }
        }
        scratch.release(scores);
        return keptCount;
      }
    };
  }
}
