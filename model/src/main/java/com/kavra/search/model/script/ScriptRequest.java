package com.kavra.search.model.script;

import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.JsonCursor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code script} member of a request.
 *
 * @param encodedParams the {@code params} object in the form that the log stores
 */
@SuppressWarnings("ArrayRecordComponent") // Compared by content.
public record ScriptRequest(String source, byte[] encodedParams) {
  /** Reads a string, or an object with {@code source}, {@code params} and {@code lang}. */
  public static ScriptRequest read(JsonCursor cursor) {
    if (!cursor.isObject()) {
      return create(cursor.readString(), new HashMap<>());
    }
    String source = null;
    Map<String, @Nullable Object> params = new HashMap<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "source", "inline" -> source = cursor.readString();
        case "params" -> params = ScriptJson.readObject(cursor, /* checksSurrogates= */ true);
        case "lang" -> cursor.readConstant("painless");
        case "id" ->
            throw JsonCursor.createError(
                "stored scripts are not supported; send [source] instead of [id]");
        default -> throw JsonCursor.rejectField("script", key);
      }
    }
    return create(JsonCursor.require(source, "script", "source"), params);
  }

  /** Creates a request whose {@code params} hold strings and results of {@link ScriptJson}. */
  public static ScriptRequest create(String source, Map<String, @Nullable Object> params) {
    BinaryWriter writer = new BinaryWriter(32);
    ValueCodec.writeValue(writer, params);
    return new ScriptRequest(source, writer.toByteArray());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ScriptRequest request
        && source.equals(request.source)
        && Arrays.equals(encodedParams, request.encodedParams);
  }

  @Override
  public int hashCode() {
    return 31 * source.hashCode() + Arrays.hashCode(encodedParams);
  }
}
