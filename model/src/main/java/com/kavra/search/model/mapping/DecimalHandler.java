package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;

/** A type of numbers with fractions. */
public abstract sealed class DecimalHandler extends NumericHandler {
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

  /** Either extreme stands for an infinity. */
  @Override
  public long getMissingSortValue(boolean isHighest) {
    return isHighest ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  @Override
  public Object toScriptValue(FieldMapping field, long encoded) {
    return field.decodeValue(encoded);
  }

  /** {@code double}. */
  public static final class OfDouble extends DecimalHandler {
    OfDouble() {}

    @Override
    public boolean fitsInt() {
      return false;
    }

    @Override
    long encodeRounded(FieldMapping field, String text) {
      double value = NumericEncoding.parseFiniteDouble(text);
      // A long has stored -0 as 0, and adding 0 does the same.
      return encodeNearest(field, LongWidening.isWidened(field) ? value + 0.0 : value);
    }

    @Override
    public long encodeNearest(FieldMapping field, double value) {
      return NumericEncoding.encodeDouble(value);
    }
  }

  /** {@code float} and {@code rank_feature}. */
  public static final class OfFloat extends DecimalHandler {
    OfFloat() {}

    @Override
    public boolean fitsInt() {
      return true;
    }

    @Override
    boolean dropsFraction(String text) {
      return Math.ulp(NumericEncoding.parseFiniteFloat(text)) >= 1
          && NumericEncoding.hasFraction(text);
    }

    @Override
    long encodeRounded(FieldMapping field, String text) {
      return NumericEncoding.encodeFloat(NumericEncoding.parseFiniteFloat(text));
    }

    @Override
    double roundToPrecision(FieldMapping field, double value) {
      return (float) value;
    }

    @Override
    public long encodeNearest(FieldMapping field, double value) {
      return NumericEncoding.encodeFloat((float) value);
    }
  }

  /** {@code scaled_float}: the nearest integer to the value times {@code scaling_factor}. */
  public static final class OfScaledFloat extends DecimalHandler {
    OfScaledFloat() {}

    @Override
    boolean acceptsParameter(FieldParameter parameter) {
      return parameter == FieldParameter.SCALING_FACTOR || super.acceptsParameter(parameter);
    }

    @Override
    void validateOptions(String fieldName, FieldOptions options) {
      Double scalingFactor = options.getScalingFactor();
      if (scalingFactor == null || !Double.isFinite(scalingFactor) || scalingFactor <= 0) {
        throw ErrorType.MAPPER_PARSING.createException(
            "field [%s] needs a positive [scaling_factor], got [%s]", fieldName, scalingFactor);
      }
    }

    @Override
    public boolean fitsInt() {
      return false;
    }

    @Override
    long encodeRounded(FieldMapping field, String text) {
      return encodeNearest(field, NumericEncoding.parseFiniteDouble(text));
    }

    @Override
    double roundToPrecision(FieldMapping field, double value) {
      return Math.floor(value * field.getScalingFactor() + 0.5) / field.getScalingFactor();
    }
  }
}
