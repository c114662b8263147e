package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@code long}, {@code integer}, {@code short} and {@code byte}. A value is its own encoding. */
public final class IntegerHandler extends NumericHandler {
  private final long minValue;
  private final long maxValue;

  IntegerHandler(long minValue, long maxValue) {
    this.minValue = minValue;
    this.maxValue = maxValue;
  }

  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return switch (parameter) {
      case COERCE -> true;
      default -> super.acceptsParameter(parameter);
    };
  }

  @Override
  public boolean ignoresValue(FieldMapping field, String text) {
    return text.isEmpty();
  }

  @Override
  public boolean fitsInt() {
    return maxValue <= Integer.MAX_VALUE;
  }

  @Override
  boolean dropsFraction(String text) {
    return !fitsInt() && hasFraction(text);
  }

  @Override
  void checkNeedsNoCoercion(String text) {
    checkArgument(!hasFraction(text), "expected an integer, since [coerce] is false");
  }

  /** Discards any fraction. */
  @Override
  long encodeRounded(FieldMapping field, String text) {
    Long value = Longs.tryParse(text);
    if (value == null) {
      BigDecimal truncated = NumericEncoding.parseDecimal(text).setScale(0, RoundingMode.DOWN);
      value = Longs.tryParse(truncated.toPlainString());
    }
    if (value == null || value < minValue || value > maxValue) {
      throw new IllegalArgumentException("expected a value from " + minValue + " to " + maxValue);
    }
    return value;
  }

  @Override
  BigDecimal encodeBound(FieldMapping field, String text, boolean roundUp, long nowMillis) {
    return NumericEncoding.parseDecimal(text);
  }

  @Override
  public Object toScriptValue(FieldMapping field, long encoded) {
    return encoded;
  }

  private static boolean hasFraction(String text) {
    return Longs.tryParse(text) == null && NumericEncoding.hasFraction(text);
  }
}
