package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A type whose encoded longs have the order of its values, so that ranges and sorts read them. */
public abstract sealed class NumericHandler extends ColumnHandler
    permits IntegerHandler, DecimalHandler, BooleanHandler, DateHandler {
  private static final BigDecimal LONG_MIN = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal LONG_MAX = BigDecimal.valueOf(Long.MAX_VALUE);

  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return switch (parameter) {
      case COPY_TO -> true;
      default -> super.acceptsParameter(parameter);
    };
  }

  @Override
  long encodeValue(FieldMapping field, String text, boolean coerces) {
    if (field.options().isInferred() && dropsFraction(text)) {
      throw new IllegalArgumentException(
          "the type was inferred from an earlier value and cannot hold this fraction;"
              + " map the field as [double] when the index is created");
    }
    if (!coerces) {
      checkNeedsNoCoercion(text);
    }
    checkArgument(
        !field.options().isRankFeature()
            || NumericEncoding.parseFiniteFloat(text) >= Float.MIN_NORMAL,
        "a rank_feature must be positive");
    return encodeRounded(field, text);
  }

  /** See {@link FieldType#dropsFraction}. */
  boolean dropsFraction(String text) {
    return false;
  }

  /**
   * Throws {@link IllegalArgumentException} if only {@code coerce} allows the number {@code text}.
   */
  void checkNeedsNoCoercion(String text) {}

  /** See {@link FieldMapping#roundToPrecision}. */
  double roundToPrecision(FieldMapping field, double value) {
    return value;
  }

  /** Returns the encoding that is nearest to the finite {@code value}. */
  public long encodeNearest(FieldMapping field, double value) {
    return Math.round(value * field.getScalingFactor());
  }

  /** Returns the encoding by which a document without a value sorts, as in OpenSearch. */
  public long getMissingSortValue(boolean isHighest) {
    if (fitsInt()) {
      return isHighest ? Integer.MAX_VALUE : Integer.MIN_VALUE;
    }
    return isHighest ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  /** Returns what a script reads for {@code encoded}. */
  public abstract Object toScriptValue(FieldMapping field, long encoded);

  @Override
  public Object renderDocValue(FieldMapping field, long encoded, DateFormat dateFormat) {
    return toScriptValue(field, encoded);
  }

  /** See {@link FieldMapping#encodeRange}. */
  final EncodedRange encodeRange(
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

  /**
   * Encodes a query's bound, which can lie between two encoded values or outside them all. By
   * default it is rounded like a stored value, so that a query for a value finds its document.
   */
  BigDecimal encodeBound(FieldMapping field, String text, boolean roundUp, long nowMillis) {
    return BigDecimal.valueOf(encodeRounded(field, text));
  }
}
