package com.kavra.search.model.query;

import com.kavra.search.model.codec.JsonCursor;

/** A JSON string, number or boolean of a request. The field's type decides how it is converted. */
public sealed interface Scalar {
  /** Returns the value as a text or keyword field reads it. */
  String asText();

  /** Reads the string, number or boolean on which {@code cursor} stands. */
  static Scalar read(JsonCursor cursor) {
    return switch (cursor.getToken()) {
      case VALUE_STRING -> new Text(cursor.readString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          cursor.isLong()
              ? new Integral(cursor.readLong())
              : new Decimal(cursor.readDouble(), cursor.readString());
      case VALUE_TRUE, VALUE_FALSE -> new Bool(cursor.readBoolean());
      default -> throw cursor.rejectValue("a string, number or boolean");
    };
  }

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

  /** Any other JSON number, with the {@code text} that the request has for it. */
  record Decimal(double value, String text) implements Scalar {
    public Decimal(double value) {
      this(value, Double.toString(value));
    }

    @Override
    public String asText() {
      return text;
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
