package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** Converts numbers, booleans and dates to and from order-preserving longs. */
final class NumericEncoding {
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);

  /** Rounding takes time in proportion to the scale, so 1e-999999999 must be refused. */
  private static final int MAX_DECIMAL_SCALE = 400;

  private NumericEncoding() {}

  static long encodeValue(FieldMapping field, String text, boolean coerces) {
    if (field.options().isInferred() && dropsFraction(field.type(), text)) {
      throw new IllegalArgumentException(
          "the type was inferred from an earlier value and cannot hold this fraction;"
              + " map the field as [double] when the index is created");
    }
    checkArgument(
        coerces || !field.type().isIntegral() || !dropsFraction(FieldType.LONG, text),
        "expected an integer, since [coerce] is false");
    checkArgument(
        !field.options().isRankFeature() || parseFiniteFloat(text) >= Float.MIN_NORMAL,
        "a rank_feature must be positive");
    return encodeRounded(field, text);
  }

  static boolean dropsFraction(FieldType type, String text) {
    boolean isStoredAsInteger =
        switch (type) {
          case LONG -> Longs.tryParse(text) == null;
          case FLOAT -> Math.ulp(parseFiniteFloat(text)) >= 1;
          default -> false;
        };
    return isStoredAsInteger && parseDecimal(text).stripTrailingZeros().scale() > 0;
  }

  static double roundToPrecision(FieldMapping field, double value) {
    return switch (field.type()) {
      case FLOAT -> (float) value;
      case SCALED_FLOAT ->
          Math.floor(value * field.getScalingFactor() + 0.5) / field.getScalingFactor();
      default -> value;
    };
  }

  static long encodeDouble(double value) {
    return flipNegativeBits(Double.doubleToLongBits(value));
  }

  static double decodeDouble(long encoded) {
    return Double.longBitsToDouble(flipNegativeBits(encoded));
  }

  private static long encodeRounded(FieldMapping field, String text) {
    return switch (field.type()) {
      case LONG -> parseIntegral(text, Long.MIN_VALUE, Long.MAX_VALUE);
      case INTEGER -> parseIntegral(text, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case SHORT -> parseIntegral(text, Short.MIN_VALUE, Short.MAX_VALUE);
      case BYTE -> parseIntegral(text, Byte.MIN_VALUE, Byte.MAX_VALUE);
      case DOUBLE -> {
        double value = parseFiniteDouble(text);
        // A long has stored -0 as 0, and adding 0 does the same.
        yield encodeDouble(LongWidening.isWidened(field) ? value + 0.0 : value);
      }
      case FLOAT -> flipNegativeBits(Float.floatToIntBits(parseFiniteFloat(text)));
      case SCALED_FLOAT -> Math.round(parseFiniteDouble(text) * field.getScalingFactor());
      case BOOLEAN -> parseBoolean(text);
      case GEO_POINT -> {
        GeoPoint point = GeoPointParser.parsePoint(text);
        yield (field.options().ignoresMalformed() ? point.normalize() : point.checkRange())
            .encode();
      }
      case DATE -> field.getDateFormat().parseMillis(text, /* roundUp= */ false);
      case TEXT, KEYWORD -> throw new IllegalStateException(field.name() + " is not numeric");
    };
  }

  static double decodeValue(FieldMapping field, long encoded) {
    return switch (field.type()) {
      case DOUBLE -> decodeDouble(encoded);
      case FLOAT -> Float.intBitsToFloat(flipNegativeBits((int) encoded));
      case SCALED_FLOAT -> encoded / field.getScalingFactor();
      default -> (double) encoded;
    };
  }

  static EncodedRange encodeRange(
      FieldMapping field,
      @Nullable String lower,
      boolean includeLower,
      @Nullable String upper,
      boolean includeUpper,
      long nowMillis) {
    BigDecimal min = LONG_MIN;
    BigDecimal max = LONG_MAX;
    if (lower != null) {
      BigDecimal bound = encodeBound(field, lower, /* roundUp= */ !includeLower, nowMillis);
      min =
          includeLower
              ? bound.setScale(0, RoundingMode.CEILING)
              : bound.setScale(0, RoundingMode.FLOOR).add(BigDecimal.ONE);
    }
    if (upper != null) {
      BigDecimal bound = encodeBound(field, upper, /* roundUp= */ includeUpper, nowMillis);
      max =
          includeUpper
              ? bound.setScale(0, RoundingMode.FLOOR)
              : bound.setScale(0, RoundingMode.CEILING).subtract(BigDecimal.ONE);
    }
    min = min.max(LONG_MIN);
    max = max.min(LONG_MAX);
    return min.compareTo(max) > 0
        ? EncodedRange.EMPTY
        : new EncodedRange(min.longValueExact(), max.longValueExact());
  }

  /** Encodes a query's bound, which can lie between two encoded values or outside them all. */
  private static BigDecimal encodeBound(
      FieldMapping field, String text, boolean roundUp, long nowMillis) {
    return switch (field.type()) {
      case LONG, INTEGER, SHORT, BYTE -> parseDecimal(text);

      case DATE ->
          BigDecimal.valueOf(
              DateMath.evaluate(text, field.getDateFormat(), roundUp, nowMillis, ZoneOffset.UTC));
      case BOOLEAN -> {
        checkArgument(!text.isEmpty(), "expected [true] or [false]");
        yield BigDecimal.valueOf(parseBoolean(text));
      }
      // Rounded like a stored value, so that a query for a value as written finds its document.
      default -> BigDecimal.valueOf(encodeRounded(field, text));
    };
  }

  /** Parses an integer, discarding any fraction. */
  private static long parseIntegral(String text, long min, long max) {
    Long value = Longs.tryParse(text);
    if (value == null) {
      BigDecimal truncated = parseDecimal(text).setScale(0, RoundingMode.DOWN);
      value = Longs.tryParse(truncated.toPlainString());
    }
    if (value == null || value < min || value > max) {
      throw new IllegalArgumentException("expected a value from " + min + " to " + max);
    }
    return value;
  }

  private static BigDecimal parseDecimal(String text) {
    BigDecimal value = new BigDecimal(trimNumber(text));
    checkArgument(Math.abs((long) value.scale()) <= MAX_DECIMAL_SCALE, "exponent is out of range");
    return value;
  }

  private static double parseFiniteDouble(String text) {
    double value = NumberInput.parseDouble(trimNumber(text), /* useFastParser= */ true);
    checkArgument(Double.isFinite(value), "expected a finite double");
    return value;
  }

  private static float parseFiniteFloat(String text) {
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

  private static long parseBoolean(String text) {
    return switch (text) {
      case "true" -> 1;
      case "false", "" -> 0;
      default -> throw new IllegalArgumentException("expected [true] or [false]");
    };
  }

  /** Maps IEEE 754 bits to an integer with the same order. It is its own inverse. */
  private static long flipNegativeBits(long bits) {
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  private static int flipNegativeBits(int bits) {
    return bits ^ ((bits >> 31) & Integer.MAX_VALUE);
  }
}
