package com.kavra.search.engine.search.score;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.geo.Distances;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.script.ComputedFunction;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.DecayFunction;
import com.kavra.search.model.query.ScoreFunction;
import com.kavra.search.model.query.ValueFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One function of a {@code function_score} query in one leaf.
 *
 * @param field null if the function has no value function, or its field is not mapped
 * @param column null if no document of the leaf has the field
 */
public record LeafFunction(
    ScoreFunction definition,
    Matcher filter,
    @Nullable FieldMapping field,
    @Nullable NumericColumn column,
    ComputedFunction.@Nullable Evaluator computed) {
  /** Sets {@code inputs[i]} to what {@link #computeValue} needs for {@code documents[i]}. */
  void gatherInputs(int[] documents, int count, long[] inputs) {
    if (column != null) {
      column.gather(documents, count, inputs);
    }
  }

  /**
   * Like {@link #gatherInputs}, for a computed function. It skips the {@code marks} that are 0, not
   * 1.
   */
  void computeInputs(
      int[] documents, int count, float[] scores, int[] marks, long[] inputs, Scratch scratch) {
    int[] selected = scratch.borrowInts();
    float[] selectedScores = scratch.borrowFloats();
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      selected[selectedCount] = documents[i];
      selectedScores[selectedCount] = scores[i];
      selectedCount += marks[i];
    }
    double[] results =
        requireNonNull(computed).computeResults(selected, selectedCount, selectedScores);
    for (int i = 0, resultIndex = 0; i < count; i++) {
      inputs[i] = Double.doubleToRawLongBits(results[resultIndex]);
      resultIndex += marks[i];
    }
    scratch.release(selectedScores);
    scratch.release(selected);
  }

  /** Returns the value for a document, or throws a 400. */
  double computeValue(int document, long gatheredInput) {
    if (computed != null) {
      return Double.longBitsToDouble(gatheredInput) * definition.weight();
    }
    ValueFunction function = definition.valueFunction();
    if (function == null) {
      return definition.weight();
    }
    double result;
    if (field != null
        && column != null
        && gatheredInput != NumericColumn.ABSENT
        && !column.isMultiValued()) {
      result = function.computeResult(decodeInput(gatheredInput));
    } else {
      result = computeIrregularResult(function, document);
    }
    if (!(result >= 0)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "field_value_factor must not produce a negative score, got [%s] for a value of field [%s]",
          result, function.field());
    }
    return result * definition.weight();
  }

  /**
   * Returns the highest value for a live document whose encoded input is at most {@code maxInput},
   * or infinity if one of them may fail the search.
   */
  double computeMaxValue(long maxInput) {
    if (computed != null) {
      double bound = computed.getMaxResult();
      return Double.isInfinite(bound) ? bound : bound * definition.weight();
    }
    ValueFunction function = definition.valueFunction();
    if (function == null) {
      return definition.weight();
    }
    if (function instanceof DecayFunction decay && decay.center() != null) {
      return definition.weight();
    }
    double maxResult = 0;
    if (column == null || !column.isDense()) {
      Double missingResult = function.computeMissingResult();
      maxResult =
          missingResult != null && missingResult >= 0 ? missingResult : Double.POSITIVE_INFINITY;
    }
    if (field != null
        && column != null
        && column.getMinimum() <= Math.min(maxInput, column.getMaximum())) {
      double maxValue = field.decodeValue(Math.min(maxInput, column.getMaximum()));
      maxResult =
          Math.max(
              maxResult,
              function.computeMaxResult(field.decodeValue(column.getMinimum()), maxValue));
    }
    return Double.isInfinite(maxResult) ? maxResult : maxResult * definition.weight();
  }

  private double decodeInput(long encoded) {
    return definition.valueFunction() instanceof DecayFunction decay && decay.center() != null
        ? Distances.computeMeters(decay.center(), encoded)
        : requireNonNull(field).decodeValue(encoded);
  }

  /** Returns the result for a document that may have no value, or several. */
  private double computeIrregularResult(ValueFunction function, int document) {
    if (field != null && column != null && column.hasValue(document)) {
      int valueCount = column.getValueCount(document);
      return valueCount > 1 && function instanceof DecayFunction decay
          ? decay.combineValues(
              IntStream.range(0, valueCount)
                  .mapToLong(index -> requireNonNull(column).getValue(document, index))
                  .mapToDouble(this::decodeInput))
          : function.computeResult(decodeInput(column.getValue(document, 0)));
    }
    Double missingResult = function.computeMissingResult();
    if (missingResult == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a matching document has no value for field [%s]; set [missing] in field_value_factor",
          function.field());
    }
    return missingResult;
  }
}
