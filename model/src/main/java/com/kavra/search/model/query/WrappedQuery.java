package com.kavra.search.model.query;

import com.google.common.base.CharMatcher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.model.codec.JsonCursor;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * A {@code wrapper} query, which the coordinator replaces in the JSON of its search. Every limit
 * then counts the decoded query, and other nodes never see a wrapper.
 *
 * @param startOffset where the query's object starts in the search
 * @param endOffset where it ends, exclusive
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record WrappedQuery(int startOffset, int endOffset, byte[] json) {
  /** Reads the body of a wrapper, and returns the one JSON object that it encodes. */
  static byte[] decodeBody(JsonCursor cursor) {
    String encoded = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!key.equals("query")) {
        throw JsonCursor.rejectField("wrapper", key);
      }
      encoded = cursor.readString();
    }
    // The MIME decoder would also skip characters that are not white space.
    String base64 =
        CharMatcher.whitespace().removeFrom(JsonCursor.require(encoded, "wrapper", "query"));

    try {
      return JsonCursor.parse(Base64.getDecoder().decode(base64), JsonCursor::readRawObject);
    } catch (IllegalArgumentException e) {
      throw JsonCursor.createError("[query] of [wrapper] must be Base64: %s", e.getMessage());
    }
  }

  /** Returns the wrappers in the sort filters of the {@code inner_hits} options {@code json}. */
  public static List<WrappedQuery> listInSortFilters(byte[] json) {
    return JsonCursor.parse(
        json,
        cursor -> {
          List<WrappedQuery> wrappers = new ArrayList<>();
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            if (key.equals("sort")) {
              collectWrappers(cursor, key, wrappers);
            } else {
              cursor.skipValue();
            }
          }
          return wrappers;
        });
  }

  @CanIgnoreReturnValue
  private static List<WrappedQuery> collectWrappers(
      JsonCursor cursor, String parentKey, List<WrappedQuery> wrappers) {
    if (cursor.isArray()) {
      cursor.readArray(() -> collectWrappers(cursor, parentKey, wrappers));
    } else if (cursor.isObject()) {
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        if (parentKey.equals("_script") && key.equals("script")) {
          cursor.skipValue();
        } else if (key.equals(parentKey.equals("nested") ? "filter" : "nested_filter")
            && !parentKey.equals("sort")
            && cursor.isObject()) {
          var _ = new QueryParser(cursor, wrappers::add).readQuery();
        } else {
          collectWrappers(cursor, key, wrappers);
        }
      }
    }
    return wrappers;
  }

  /** Returns {@code search} with the decoded form of {@code queries}, which are in order. */
  public static byte[] unwrapQueries(byte[] search, List<WrappedQuery> queries) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(search.length);
    int offset = 0;
    for (WrappedQuery query : queries) {
      output.write(search, offset, query.startOffset - offset);
      output.writeBytes(query.json);
      offset = query.endOffset;
    }
    output.write(search, offset, search.length - offset);
    return output.toByteArray();
  }
}
