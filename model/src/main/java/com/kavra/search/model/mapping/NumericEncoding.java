package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import tools.jackson.core.io.NumberInput;

/** Parses numbers, and converts them to and from order-preserving longs. */
final class NumericEncoding {
  /** Rounding takes time in proportion to the scale, so 1e-999999999 must be refused. */
  private static final int MAX_DECIMAL_SCALE = 400;

  private NumericEncoding() {}

  static long encodeFloat(float value) {
    return flipNegativeBits(Float.floatToIntBits(value));
  }

  static long encodeDouble(double value) {
    return flipNegativeBits(Double.doubleToLongBits(value));
  }

  static double decodeDouble(long encoded) {
    return Double.longBitsToDouble(flipNegativeBits(encoded));
  }

  /** Searches call this for each document, so it is a switch that inlines, not a virtual call. */
  static double decodeValue(FieldMapping field, long encoded) {
    return switch (field.type()) {
      case DOUBLE -> decodeDouble(encoded);
      case FLOAT -> Float.intBitsToFloat(flipNegativeBits((int) encoded));
      case SCALED_FLOAT -> encoded / field.getScalingFactor();
      default -> (double) encoded;
    };
  }

  static boolean hasFraction(String text) {
    return parseDecimal(text).stripTrailingZeros().scale() > 0;
  }

  static BigDecimal parseDecimal(String text) {
    BigDecimal value = new BigDecimal(trimNumber(text));
    checkArgument(Math.abs((long) value.scale()) <= MAX_DECIMAL_SCALE, "exponent is out of range");
    return value;
  }

  static double parseFiniteDouble(String text) {
    double value = NumberInput.parseDouble(trimNumber(text), /* useFastParser= */ true);
    checkArgument(Double.isFinite(value), "expected a finite double");
    return value;
  }

  static float parseFiniteFloat(String text) {
    float value = NumberInput.parseFloat(trimNumber(text), /* useFastParser= */ true);
    checkArgument(Float.isFinite(value), "expected a finite float");
    return value;
  }

  /** Returns the number in {@code text}, which may have whitespace around it. */
  private static String trimNumber(String text) {
    String number = text.trim();
    checkArgument(
        number.length() <= MAX_DECIMAL_SCALE && NumberInput.looksLikeValidNumber(number),
        "expected a number");
    return number;
  }

  /** Maps IEEE 754 bits to an integer with the same order. It is its own inverse. */
  private static long flipNegativeBits(long bits) {
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  private static int flipNegativeBits(int bits) {
    return bits ^ ((bits >> 31) & Integer.MAX_VALUE);
  }
}
