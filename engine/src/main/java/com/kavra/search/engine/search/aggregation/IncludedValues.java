package com.kavra.search.engine.search.aggregation;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.scheduler.CurrentTask;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/**
 * The {@code include} and {@code exclude} of a terms aggregation. Immutable.
 *
 * @param numbers selects the encoded values of a numeric field; null if all are selected
 * @param keywords selects the values of a keyword field
 */
record IncludedValues(@Nullable Predicate<Long> numbers, Predicate<BytesRef> keywords) {
  private static final IncludedValues ALL = new IncludedValues(null, _ -> true);
  private static final int MAX_EXPRESSION_SIZE = 1000;

  /** About the most states of a numeric interval such as {@code <1-2000>}. */
  private static final int INTERVAL_SIZE = 80;

  /**
   * Returns the values, or throws a 400. It runs in the search's task, which is charged for
   * automata.
   */
  static IncludedValues compile(Aggregation.Terms definition, FieldValues values) {
    // An unmapped field has no values, and no type by which the lists could be parsed.
    if (values.format().equals(ValueFormat.UNMAPPED)
        || (definition.include() == null && definition.exclude() == null)) {
      return ALL;
    }
    return values.field().type().isNumeric()
        ? new IncludedValues(
            combineSets(definition, set -> matchNumbers(set, values)), ALL.keywords)
        : new IncludedValues(null, combineSets(definition, IncludedValues::matchKeywords));
  }

  private static <T> Predicate<T> combineSets(
      Aggregation.Terms definition, Function<Aggregation.ValueSet, Predicate<T>> compiler) {
    Predicate<T> isIncluded =
        definition.include() == null ? _ -> true : compiler.apply(definition.include());
    return definition.exclude() == null
        ? isIncluded
        : isIncluded.and(compiler.apply(definition.exclude()).negate());
  }

  private static Predicate<Long> matchNumbers(Aggregation.ValueSet set, FieldValues values) {
    if (!(set instanceof Aggregation.ValueSet.Listed(List<Scalar> listed))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[include] and [exclude] must be arrays for field [%s] of type [%s]",
          values.field().name(), values.field().type());
    }
    return listed.stream().map(values::encodeValue).collect(Collectors.toSet())::contains;
  }

  private static Predicate<BytesRef> matchKeywords(Aggregation.ValueSet set) {
    return switch (set) {
      case Aggregation.ValueSet.Listed(List<Scalar> listed) ->
          listed.stream().map(value -> new BytesRef(value.asText())).collect(Collectors.toSet())
              ::contains;
      case Aggregation.ValueSet.Matching(String expression) -> {
        CharacterRunAutomaton automaton = compileExpression(expression);
        yield term -> automaton.run(term.utf8ToString());
      }
    };
  }

  /** An automaton over UTF-8 bytes would need a second determinization, which has no limit. */
  private static CharacterRunAutomaton compileExpression(String expression) {
    try {
      checkArgument(
          expression.length() <= MAX_EXPRESSION_SIZE,
          "it has more than %s characters",
          MAX_EXPRESSION_SIZE);
      RegExp parsed = new RegExp(expression);
      checkArgument(
          estimateSize(parsed) <= MAX_EXPRESSION_SIZE,
          "its repetitions expand to more than %s characters",
          MAX_EXPRESSION_SIZE);
      CurrentTask.pollPreemption();
      Automaton automaton =
          Operations.determinize(parsed.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
      CurrentTask.reserveMemory(
          automaton.ramBytesUsed()
              + (long) automaton.getNumStates()
                  * automaton.getStartPoints().length
                  * Integer.BYTES);
      return new CharacterRunAutomaton(automaton);
    } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "invalid regular expression [%.100s] in [include] or [exclude]: %s",
          expression, e.getMessage());
    }
  }

  private static double estimateSize(@Nullable RegExp node) {
    if (node == null) {
      return 0;
    }
    double left = estimateSize(node.exp1);
    double right = estimateSize(node.exp2);
    return switch (node.kind) {
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> left * (Math.max(node.min, node.max) + 1.0);
      case REGEXP_INTERSECTION -> left * right;
      case REGEXP_INTERVAL -> INTERVAL_SIZE;
      case REGEXP_STRING -> Math.max(1, node.s.length());
      default -> Math.max(1, left + right);
    };
  }
}
