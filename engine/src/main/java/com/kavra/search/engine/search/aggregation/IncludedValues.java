package com.kavra.search.engine.search.aggregation;

import com.google.common.primitives.Doubles;
import com.kavra.search.engine.search.postings.TermExpression;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.Aggregation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@code include} and {@code exclude} of a terms aggregation. Immutable.
 *
 * @param numbers selects the encoded values of a numeric field; null if all are selected
 * @param keywords selects the values of a keyword field
 */
record IncludedValues(@Nullable Predicate<Long> numbers, Predicate<BytesRef> keywords) {
  private static final IncludedValues ALL = new IncludedValues(null, _ -> true);

  /**
   * Returns the values, or throws a 400. It runs in the search's task, which is charged for
   * automata.
   */
  static IncludedValues compile(Aggregation.Terms definition, FieldValues values) {
    // An unmapped field has no values, and no type by which the lists could be parsed.
    if ((values.isUnmapped() && values.missing() == null)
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
    Set<Long> encodedValues = new HashSet<>();
    for (Scalar value : listed) {
      try {
        encodedValues.add(values.encodeValue(value));
      } catch (KavraException e) {
        // No document has a number that is beyond the range of its field.
        if (Doubles.tryParse(value.asText()) == null
            || values.field().type() == FieldType.DATE
            || values.field().type() == FieldType.BOOLEAN) {
          throw e;
        }
      }
    }
    return encodedValues::contains;
  }

  private static Predicate<BytesRef> matchKeywords(Aggregation.ValueSet set) {
    return switch (set) {
      case Aggregation.ValueSet.Listed(List<Scalar> listed) ->
          listed.stream().map(value -> new BytesRef(value.asText())).collect(Collectors.toSet())
              ::contains;
      case Aggregation.ValueSet.Matching(String expression) ->
          new TermExpression(expression, /* hasOptionalOperators= */ true, /* ignoresCase= */ false)
              .createPredicate();
    };
  }
}
