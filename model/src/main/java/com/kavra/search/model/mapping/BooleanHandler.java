package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;

/** {@code boolean}, encoded as 0 or 1. */
public final class BooleanHandler extends NumericHandler {
  BooleanHandler() {}

  @Override
  public boolean fitsInt() {
    return true;
  }

  @Override
  long encodeRounded(FieldMapping field, String text) {
    return switch (text) {
      case "true" -> 1;
      case "false", "" -> 0;
      default -> throw new IllegalArgumentException("expected [true] or [false]");
    };
  }

  @Override
  BigDecimal encodeBound(FieldMapping field, String text, boolean roundUp, long nowMillis) {
    checkArgument(!text.isEmpty(), "expected [true] or [false]");
    return super.encodeBound(field, text, roundUp, nowMillis);
  }

  @Override
  public Object toScriptValue(FieldMapping field, long encoded) {
    return encoded != 0;
  }
}
