package com.kavra.search.model.query;

/** A JSON string, number or boolean of a request. The field's type decides how it is converted. */
public sealed interface Scalar {
  /** Returns the value as a text or keyword field reads it. */
  String asText();

  /** A JSON string. */
  record Text(String value) implements Scalar {
    @Override
    public String asText() {
      return value;
    }
  }

  /** A JSON number without fraction or exponent that fits a {@code long}. */
  record Integral(long value) implements Scalar {
    @Override
    public String asText() {
      return Long.toString(value);
    }
  }

  /** Any other JSON number. */
  record Decimal(double value) implements Scalar {
    @Override
    public String asText() {
      return Double.toString(value);
    }
  }

  /** A JSON boolean. */
  record Bool(boolean value) implements Scalar {
    @Override
    public String asText() {
      return Boolean.toString(value);
    }
  }
}
