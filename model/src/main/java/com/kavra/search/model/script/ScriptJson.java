package com.kavra.search.model.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestStrings;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts between JSON and a script's values. Members keep their order, and numbers their text.
 */
public final class ScriptJson {
  private ScriptJson() {}

  public static Map<String, @Nullable Object> parseObject(byte[] json) {
    return JsonCursor.parse(json, cursor -> readObject(cursor, /* checksSurrogates= */ false));
  }

  /** Parses a valid JSON string, number or boolean, for use as a value of a map. */
  public static Object parseScalar(String literal) {
    return switch (literal.charAt(0)) {
      case '"' -> Json.MAPPER.readValue(literal, String.class);
      case 't' -> true;
      case 'f' -> false;
      default -> NumberLiteral.parseNumber(literal);
    };
  }

  /** Writes without a library, because the bytes are part of what a log entry does. */
  public static byte[] encodeObject(Map<String, @Nullable Object> object, WorkMeter meter) {
    StringBuilder json = new StringBuilder();
    appendValue(json, object, meter, 0);
    return json.toString().getBytes(UTF_8);
  }

  static Map<String, @Nullable Object> readObject(JsonCursor cursor, boolean checksSurrogates) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (checksSurrogates) {
        RequestStrings.checkSurrogates("params", key);
      }
      object.put(key, readValue(cursor, checksSurrogates));
    }
    return object;
  }

  private static @Nullable Object readValue(JsonCursor cursor, boolean checksSurrogates) {
    return switch (cursor.getToken()) {
      case START_OBJECT -> readObject(cursor, checksSurrogates);
      case START_ARRAY ->
          cursor.<@Nullable Object>readArray(() -> readValue(cursor, checksSurrogates));
      case VALUE_NULL -> null;
      case VALUE_TRUE, VALUE_FALSE -> cursor.readBoolean();
      case VALUE_STRING -> checksSurrogates ? cursor.readString() : cursor.readUncheckedString();
      default -> NumberLiteral.parseNumber(cursor.readUncheckedString());
    };
  }

  private static void appendValue(
      StringBuilder json, @Nullable Object value, WorkMeter meter, int depth) {
    meter.chargeVisit(depth);
    String separator = "";
    switch (value) {
      case Map<?, ?> map -> {
        json.append('{');
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          appendString(json.append(separator), ScriptValues.asString(entry.getKey()), meter);
          appendValue(json.append(':'), entry.getValue(), meter, depth + 1);
          separator = ",";
        }
        json.append('}');
      }
      case List<?> list -> {
        json.append('[');
        for (Object element : list) {
          appendValue(json.append(separator), element, meter, depth + 1);
          separator = ",";
        }
        json.append(']');
      }
      case String text -> appendString(json, text, meter);
      case Number number when !Double.isFinite(number.doubleValue()) ->
          throw new ScriptException(
              "the script stores [" + number + "], which is not a JSON number");
      case null, default -> {
        String literal = value instanceof NumberLiteral(String text) ? text : String.valueOf(value);
        meter.chargeUnits(literal.length());
        json.append(literal);
      }
    }
  }

  private static void appendString(StringBuilder json, String text, WorkMeter meter) {
    meter.chargeUnits(text.length());
    json.append('"');
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      if (codePoint == '"' || codePoint == '\\') {
        json.append('\\').appendCodePoint(codePoint);
      } else if (codePoint == '\n') {
        json.append("\\n");
      } else if (codePoint < ' '
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        String digits = HexFormat.of().toHexDigits((char) codePoint);
        meter.chargeUnits(digits.length());
        json.append("\\u").append(digits);
      } else {
        json.appendCodePoint(codePoint);
      }
    }
    json.append('"');
  }
}
