package com.kavra.search.model.query;

import com.google.common.collect.Lists;
import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import tools.jackson.core.JsonToken;

/** Stores scalars as {@link PackedStrings}: one character for the type, and then the text. */
final class PackedScalars {
  private static final char TEXT_TYPE = 't';
  private static final char INTEGRAL_TYPE = 'i';
  private static final char DECIMAL_TYPE = 'd';
  private static final char BOOL_TYPE = 'b';

  private PackedScalars() {}

  /** Returns the result of {@link Scalar#read} for each element of a list. */
  static List<Scalar> readScalars(JsonCursor cursor) {
    return Lists.transform(
        PackedStrings.readStrings(cursor, target -> appendScalar(cursor, target)),
        PackedScalars::decodeScalar);
  }

  private static void appendScalar(JsonCursor cursor, StringBuilder target) {
    if (cursor.getToken() == JsonToken.VALUE_STRING) {
      cursor.appendString(target.append(TEXT_TYPE));
      return;
    }
    Scalar scalar = Scalar.read(cursor);
    char type =
        switch (scalar) {
          case Scalar.Text _ -> TEXT_TYPE;
          case Scalar.Integral _ -> INTEGRAL_TYPE;
          case Scalar.Decimal _ -> DECIMAL_TYPE;
          case Scalar.Bool _ -> BOOL_TYPE;
        };
    target.append(type).append(scalar.asText());
  }

  private static Scalar decodeScalar(String packed) {
    String text = packed.substring(1);
    return switch (packed.charAt(0)) {
      case INTEGRAL_TYPE -> new Scalar.Integral(Long.parseLong(text));
      case DECIMAL_TYPE -> new Scalar.Decimal(Double.parseDouble(text), text);
      case BOOL_TYPE -> new Scalar.Bool(Boolean.parseBoolean(text));
      default -> new Scalar.Text(text);
    };
  }
}
