package com.kavra.search.cli.importer;

import com.google.common.base.Splitter;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.MappingOptions;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** What the values of one field have in common. Dynamic mapping goes by the first of them. */
final class ObservedField {
  private static final FieldMapping DOUBLE_FIELD =
      new FieldMapping(0, "", FieldType.DOUBLE, FieldOptions.DEFAULTS, null);

  private final MappingOptions options;
  private final JsonNode firstValue;
  private final FieldMapping firstField;

  /** The field of the first value, if a template gives it a date format of its own. */
  private final @Nullable FieldMapping templateDateField;

  /** The first value of each inferred type. */
  private final Map<FieldType, JsonNode> samplesByType = new LinkedHashMap<>();

  private boolean isMixed;
  private boolean hasOnlyNumberTokens = true;
  private boolean hasFractions;
  private boolean hasOverflow;
  private boolean hasUnsafeIntegers;
  private boolean fitsFirstField = true;
  private boolean fitsFloat = true;
  private boolean fitsDouble = true;

  ObservedField(IndexMapping mapping, String path, JsonNode firstValue) {
    this.options = mapping.mapping().getOptions();
    this.firstField = Scalar.fromNode(firstValue).inferField(options);
    FieldMapping date =
        firstField.type() == FieldType.DATE ? mapping.predictField(path, firstValue) : null;
    this.templateDateField =
        date != null
                && date.type() == FieldType.DATE
                && !Objects.equals(date.options().getFormat(), firstField.options().getFormat())
            ? date
            : null;
    // Any text infers the same field, and the first one may be large.
    this.firstValue = firstField.type() == FieldType.TEXT ? StringNode.valueOf("") : firstValue;
  }

  /** Returns whether a float keeps the integer part of {@code number} and its having a fraction. */
  static boolean fitsFloat(BigDecimal number) {
    float rounded = number.floatValue();
    return Float.isFinite(rounded)
        && (Math.ulp(rounded) < 1 || new BigDecimal(rounded).compareTo(number) == 0);
  }

  void observeValue(JsonNode value) {
    Scalar scalar = Scalar.fromNode(value);
    FieldMapping inferredField = scalar.inferField(options);
    samplesByType.putIfAbsent(
        inferredField.type(),
        inferredField.type() == FieldType.TEXT ? IndexMapping.TEXT_SAMPLE : value);
    hasOnlyNumberTokens &= scalar.token().isNumeric();
    hasOverflow = hasOverflow || !scalar.isInRangeOf(inferredField);
    isMixed |= hasOverflow || !inferredField.equals(firstField);
    hasFractions |= scalar.token() == JsonToken.VALUE_NUMBER_FLOAT;
    hasUnsafeIntegers |= Scalar.isUnsafeInteger(value);
    fitsFirstField =
        fitsFirstField
            && (templateDateField == null
                ? canEncode(firstField, scalar)
                : fitsDateFormat(templateDateField, scalar));
    if (isNumber(firstField)) {
      fitsDouble = fitsDouble && canEncode(DOUBLE_FIELD, scalar);
      fitsFloat =
          fitsFloat
              && fitsDouble
              && (scalar.text().isEmpty()
                  || fitsFloat(new BigDecimal(Double.parseDouble(scalar.text()))));
      isMixed |= firstField.type() == FieldType.FLOAT && !fitsFloat;
    }
  }

  FieldType getInferredType() {
    return firstField.type();
  }

  /** Returns the first value, or one of its type if it overflows that type. */
  JsonNode getSampleValue() {
    if (Scalar.fromNode(firstValue).isInRangeOf(firstField)) {
      return firstValue;
    }
    return firstField.type() == FieldType.LONG
        ? IndexMapping.INTEGER_SAMPLE
        : IndexMapping.DOUBLE_SAMPLE;
  }

  /** Returns whether the field's type depends on which value arrives first. */
  boolean isMixed() {
    return isMixed;
  }

  /**
   * Returns the first value of each inferred type, in order, except text for which {@code source}
   * rejects the row.
   */
  List<JsonNode> listCopiedSamples(FieldMapping source) {
    boolean rejectsText = source.type().isNumeric() && !source.options().ignoresMalformed();
    return samplesByType.entrySet().stream()
        .filter(sample -> !rejectsText || sample.getKey() != FieldType.TEXT)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether one request with all the values would infer the field from a fraction. */
  boolean infersFromFraction() {
    return isNumber(firstField)
        && (samplesByType.containsKey(FieldType.FLOAT)
            || samplesByType.containsKey(FieldType.DOUBLE));
  }

  boolean hasTypeOfFirstValue(JsonNode value) {
    return Scalar.fromNode(value).inferField(options).type() == firstField.type();
  }

  boolean startsWithNumber() {
    return isNumber(firstField);
  }

  boolean hasOnlyNumberTokens() {
    return hasOnlyNumberTokens;
  }

  /** Returns a type that holds every value, or null if the inferred one does. */
  @Nullable FieldType findRequiredType() {
    if (!isMixed) {
      return null;
    }
    if (isNumber(firstField) && hasFractions && hasUnsafeIntegers) {
      return FieldType.TEXT;
    }
    // Integers beyond long are codes, and a double would make different ones equal.
    if (!isNumber(firstField) || !fitsDouble || (hasOverflow && !hasFractions)) {
      return fitsFirstField ? null : FieldType.TEXT;
    }
    boolean infersFloat =
        firstField.type() == FieldType.FLOAT
            || (firstField.type() == FieldType.LONG && hasFractions && firstValue.isNumber());
    return (infersFloat ? fitsFloat : fitsFirstField) ? null : FieldType.DOUBLE;
  }

  static boolean isNumber(FieldMapping field) {
    return field.type().isNumeric()
        && field.type() != FieldType.DATE
        && field.type() != FieldType.BOOLEAN;
  }

  private static boolean fitsDateFormat(FieldMapping field, Scalar scalar) {
    String format =
        Objects.requireNonNullElse(field.options().getFormat(), DateFormat.DEFAULT_PATTERN);
    return scalar.isValidFor(field)
        && (!format.contains("epoch_millis")
            || scalar.mayBeEpochMillis()
            || Splitter.on("||")
                .splitToStream(format)
                .anyMatch(
                    pattern ->
                        !pattern.equals("epoch_millis")
                            && DateFormat.withWeekDates(pattern).matches(scalar.text())));
  }

  /** A number or date field would accept a code such as "00952", but index another value. */
  private boolean canEncode(FieldMapping field, Scalar scalar) {
    if (field.type() == FieldType.TEXT || (isNumber(field) && scalar.text().isEmpty())) {
      return true;
    }
    if (!scalar.isValidFor(field)) {
      return false;
    }
    if (field.type() == FieldType.DATE && scalar.token() == JsonToken.VALUE_STRING) {
      return scalar.inferField(options).equals(field)
          || (field.options().getFormat() == null && scalar.isYearOrMonth());
    }
    if (field.type() == FieldType.DATE && scalar.token().isNumeric()) {
      return scalar.mayBeEpochMillis();
    }
    return !isNumber(field)
        || scalar.token().isNumeric()
        || DecimalSeparator.POINT.parseNumber(scalar.text()) != null;
  }
}
