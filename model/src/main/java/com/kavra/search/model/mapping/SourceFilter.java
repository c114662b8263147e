package com.kavra.search.model.mapping;

import com.kavra.search.model.codec.JsonCursor;
import java.util.List;

/**
 * Which part of {@code _source} a response carries.
 *
 * @param fetch false if the response has no {@code _source}
 * @param includes dotted paths with {@code *} wildcards; empty means every field
 * @param excludes likewise; they take precedence over {@code includes}
 */
public record SourceFilter(boolean fetch, List<String> includes, List<String> excludes) {
  public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  public static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  private static final int MAX_PATTERN_COUNT = 1024;

  public SourceFilter {
    int patternCount = includes.size() + excludes.size();
    if (patternCount > MAX_PATTERN_COUNT) {
      throw JsonCursor.createError(
          "[_source] may have at most %d patterns, got %d", MAX_PATTERN_COUNT, patternCount);
    }
  }

  /** Reads a boolean, one or more patterns, or an object with includes and excludes. */
  public static SourceFilter read(JsonCursor cursor) {
    if (cursor.getToken().isBoolean()) {
      return cursor.readBoolean() ? ALL : NONE;
    }
    if (!cursor.isObject()) {
      return new SourceFilter(true, cursor.readList(cursor::readString), List.of());
    }
    List<String> includes = List.of();
    List<String> excludes = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "includes", "include" -> includes = cursor.readList(cursor::readString);
        case "excludes", "exclude" -> excludes = cursor.readList(cursor::readString);
        default -> throw JsonCursor.rejectField("_source", key);
      }
    }
    return new SourceFilter(true, includes, excludes);
  }

  /** Returns whether the stored bytes are returned unchanged. */
  public boolean isIdentity() {
    return fetch && includes.isEmpty() && excludes.isEmpty();
  }

  /**
   * Returns the selected fields of the JSON object {@code source}, with their values as written.
   *
   * @param preemptionPoll runs before each pattern is matched, and may throw
   */
  public byte[] apply(byte[] source, Runnable preemptionPoll) {
    return applyAtPath("", source, preemptionPoll);
  }

  /** Like {@link #apply}, for the object at {@code path} of a document. */
  public byte[] applyAtPath(String path, byte[] object, Runnable preemptionPoll) {
    return isIdentity() ? object : new SourceProjection(this, object, preemptionPoll).project(path);
  }
}
