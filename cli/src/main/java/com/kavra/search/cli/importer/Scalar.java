package com.kavra.search.cli.importer;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DynamicMapper;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.MappingOptions;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BigIntegerNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.util.RawValue;

/** A JSON scalar as the server receives it. The text of a string has no quotes. */
record Scalar(JsonToken token, String text) {
  private static final String NEGATIVE_ZERO = "-0";
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");
  private static final Pattern EPOCH_MILLIS = Pattern.compile("-?[1-9]\\d{10,12}");
  private static final Pattern YEAR_OR_MONTH = Pattern.compile("[12]\\d{3}(-(0[1-9]|1[0-2]))?");

  /** Returns a node that is written as {@code text}. A decimal node turns 0.0000001 into 1E-7. */
  static JsonNode createNumberNode(String text) {
    return INTEGER.matcher(text).matches() && !text.equals(NEGATIVE_ZERO)
        ? BigIntegerNode.valueOf(new BigInteger(text))
        : Json.MAPPER.getNodeFactory().rawValueNode(new RawValue(text));
  }

  static boolean isFraction(JsonNode node) {
    return node.isPojo() && fromNode(node).token() == JsonToken.VALUE_NUMBER_FLOAT;
  }

  static Scalar fromNode(JsonNode node) {
    if (node instanceof POJONode holder && holder.getPojo() instanceof RawValue number) {
      String text = number.rawValue().toString();
      return new Scalar(
          text.equals(NEGATIVE_ZERO) ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT,
          text);
    }
    return new Scalar(node.asToken(), node.asString());
  }

  /** Returns the field that dynamic mapping without templates gives this value. */
  FieldMapping inferField(MappingOptions options) {
    return DynamicMapper.inferFields(
            options, "", token, text, /* hasFractions= */ false, IndexMapping.INFERENCE_VERSION)
        .getFirst();
  }

  /** Returns false for a number that overflows its inferred field, as 2^63 does a long. */
  boolean isInRangeOf(FieldMapping inferredField) {
    return !ObservedField.isNumber(inferredField) || isValidFor(inferredField);
  }

  boolean isValidFor(FieldMapping field) {
    try {
      field.encodeValue(text);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** As milliseconds, 20260304 and epoch seconds are in 1970, and 20260304120000 is in 2612. */
  boolean mayBeEpochMillis() {
    if (!token.isNumeric()) {
      return EPOCH_MILLIS.matcher(text).matches();
    }
    double number = Double.parseDouble(text);
    return number < 1e4 || (number >= 1e10 && number < 1e13) || number >= 1e14;
  }

  /** Returns whether {@code number} is written as an integer that a double rounds. */
  static boolean isUnsafeInteger(BigDecimal number) {
    return number.scale() == 0
        && (Double.isInfinite(number.doubleValue())
            || new BigDecimal(number.doubleValue()).compareTo(number) != 0);
  }

  static boolean isUnsafeInteger(JsonNode node) {
    return node.isIntegralNumber() && isUnsafeInteger(node.decimalValue());
  }

  boolean isYearOrMonth() {
    return YEAR_OR_MONTH.matcher(text).matches();
  }
}
