package com.kavra.search.engine.search.score;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.ScoreFunction;
import org.jspecify.annotations.Nullable;

/**
 * One function of a {@code function_score} query in one leaf.
 *
 * @param field null if the function has no field value factor, or its field is not mapped
 * @param column null if no document of the leaf has the field
 */
public record LeafFunction(
    ScoreFunction definition,
    Matcher filter,
    @Nullable FieldMapping field,
    @Nullable NumericColumn column) {
  /** Sets {@code inputs[i]} to what {@link #computeValue} needs for {@code documents[i]}. */
  void gatherInputs(int[] documents, int count, long[] inputs) {
    if (column != null) {
      column.gather(documents, count, inputs);
    }
  }

  /** Returns the value for a document, or throws a 400. */
  double computeValue(int document, long gatheredInput) {
    ScoreFunction.FieldValueFactor factor = definition.fieldValueFactor();
    if (factor == null) {
      return definition.weight();
    }
    double input;
    if (field != null
        && column != null
        && (gatheredInput != NumericColumn.ABSENT || column.hasValue(document))) {
      input =
          field.decodeValue(
              gatheredInput != NumericColumn.ABSENT ? gatheredInput : column.getValue(document, 0));
    } else if (factor.missing() != null) {
      input = factor.missing();
    } else {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a matching document has no value for field [%s]; set [missing] in field_value_factor",
          factor.field());
    }
    double value = applyFactor(factor, input);
    if (!(value >= 0)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "field_value_factor must not produce a negative score, got [%s] for value [%s] of field [%s]",
          value, input, factor.field());
    }
    return value * definition.weight();
  }

  /**
   * Returns the highest value for a live document whose encoded input is at most {@code maxInput},
   * or infinity if one of them may fail the search.
   */
  double computeMaxValue(long maxInput) {
    ScoreFunction.FieldValueFactor factor = definition.fieldValueFactor();
    if (factor == null) {
      return definition.weight();
    }
    double maxValue = 0;
    if (column == null || !column.isDense()) {
      maxValue =
          factor.missing() == null
              ? Double.POSITIVE_INFINITY
              : boundInput(factor, factor.missing());
    }
    if (field != null
        && column != null
        && column.getMinimum() <= Math.min(maxInput, column.getMaximum())) {
      // Every modifier is valid on an interval, and there it is monotonic or convex.
      maxValue = Math.max(maxValue, boundInput(factor, field.decodeValue(column.getMinimum())));
      maxValue =
          Math.max(
              maxValue,
              boundInput(factor, field.decodeValue(Math.min(maxInput, column.getMaximum()))));
    }
    return Double.isInfinite(maxValue) ? maxValue : maxValue * definition.weight();
  }

  private static double boundInput(ScoreFunction.FieldValueFactor factor, double input) {
    double value = applyFactor(factor, input);
    return value >= 0 ? value : Double.POSITIVE_INFINITY;
  }

  private static double applyFactor(ScoreFunction.FieldValueFactor factor, double input) {
    return factor.modifier().apply(input * factor.factor());
  }
}
