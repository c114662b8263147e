package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.model.mapping.EncodedRange;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.SearchQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose score is the value of one numeric field, as most features of a ranking model are: a
 * {@code function_score} with one plain {@code field_value_factor}, over all documents or those
 * that have the field. It reads the column without a scorer. See journal/ranking-models.md.
 *
 * @param missingScore NaN if a document without a value does not match, and negative if it fails
 *     the search
 */
record ColumnFeature(FieldMapping field, float missingScore) {
  /** Returns null unless {@code plan} has that form. */
  static @Nullable ColumnFeature tryMatch(QueryPlan plan) {
    if (!(plan
            instanceof
            QueryPlan.Rescored(
                QueryPlan.Constant(QueryPlan filter, float score),
                List<QueryPlan.FunctionPlan> functions,
                SearchQuery.FunctionScore definition))
        || score != 1
        || functions.size() != 1
        || definition.minScore() != null
        || definition.maxBoost() != Float.MAX_VALUE
        || definition.boostMode() != ScoreFunction.BoostMode.MULTIPLY) {
      return null;
    }
    QueryPlan.FunctionPlan function = functions.getFirst();
    FieldMapping field = function.field();
    if (field == null
        || !(function.filter() instanceof QueryPlan.All)
        || function.definition().weight() != 1
        || !(function.definition().valueFunction() instanceof ScoreFunction.FieldValueFactor factor)
        || factor.factor() != 1
        || factor.modifier() != ScoreFunction.Modifier.NONE) {
      return null;
    }
    if (filter instanceof QueryPlan.All) {
      return new ColumnFeature(field, factor.missing() == null ? -1 : toScore(factor.missing()));
    }
    return filter.equals(
            new QueryPlan.InRange(field.name(), new EncodedRange(Long.MIN_VALUE, Long.MAX_VALUE)))
        ? new ColumnFeature(field, Float.NaN)
        : null;
  }

  /**
   * Sets {@code scores[i]} to the score of {@code documents[i]}, or to NaN. Returns false if a
   * scorer must decide, as for an array or an error.
   */
  boolean tryScore(Leaf leaf, int[] documents, int count, float[] scores, Scratch scratch) {
    NumericColumn column = leaf.getColumn(field.name());
    if (column == null || column.isMultiValued()) {
      return false;
    }
    long[] values = scratch.borrowLongs();
    column.gather(documents, count, values);
    boolean hasNegative = false;
    for (int i = 0; i < count; i++) {
      scores[i] =
          values[i] == NumericColumn.ABSENT ? missingScore : toScore(field.decodeValue(values[i]));
      hasNegative |= scores[i] < 0;
    }
    scratch.release(values);
    return !hasNegative;
  }

  private static float toScore(double value) {
    return value < 0 ? -1 : value > Float.MAX_VALUE ? Float.MAX_VALUE : (float) value + 0f;
  }
}
