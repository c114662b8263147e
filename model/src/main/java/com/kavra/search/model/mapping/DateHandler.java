package com.kavra.search.model.mapping;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;

/** {@code date}, encoded as epoch milliseconds. */
public final class DateHandler extends NumericHandler {
  DateHandler() {}

  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return parameter == FieldParameter.FORMAT || super.acceptsParameter(parameter);
  }

  @Override
  public boolean fitsInt() {
    return false;
  }

  @Override
  long encodeRounded(FieldMapping field, String text) {
    return field.getDateFormat().parseMillis(text, /* roundUp= */ false);
  }

  @Override
  BigDecimal encodeBound(FieldMapping field, String text, boolean roundUp, long nowMillis) {
    return BigDecimal.valueOf(
        DateMath.evaluate(text, field.getDateFormat(), roundUp, nowMillis, ZoneOffset.UTC));
  }

  @Override
  public Object toScriptValue(FieldMapping field, long encoded) {
    return Instant.ofEpochMilli(encoded);
  }

  @Override
  public Object renderDocValue(FieldMapping field, long encoded, DateFormat dateFormat) {
    return dateFormat.formatMillis(encoded, ZoneOffset.UTC);
  }

  @Override
  public double parseDecayOrigin(FieldMapping field, String text, long nowMillis) {
    return (double)
        DateMath.evaluate(
            text, field.getDateFormat(), /* roundUp= */ false, nowMillis, ZoneOffset.UTC);
  }

  @Override
  public double parseDecayDistance(String fieldName, String text) {
    return (double) TimeValues.parseDateDistance(fieldName, text).toMillis();
  }
}
