package com.kavra.search.model.script;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestStrings;
import com.kavra.search.model.document.DocumentParser;
import java.util.LinkedHashMap;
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

  /** Returns the JSON of a document, or throws a 400 or 413. */
  public static byte[] encodeObject(Map<String, @Nullable Object> object, WorkMeter meter) {
    ScriptJsonWriter writer = new ScriptJsonWriter(meter, DocumentParser.MAX_DOCUMENT_BYTES);
    writer.writeObject(object);
    if (writer.getByteCount() > DocumentParser.MAX_DOCUMENT_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "a document must be at most %d bytes, but the script would make it %d",
          DocumentParser.MAX_DOCUMENT_BYTES, writer.getByteCount());
    }
    return writer.toByteArray();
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
}
