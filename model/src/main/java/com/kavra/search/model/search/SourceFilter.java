package com.kavra.search.model.search;

import java.util.List;

/**
 * Which part of {@code _source} a response carries. The REST layer applies the patterns; the engine
 * only needs {@code fetch}.
 *
 * @param fetch false if the response has no {@code _source}
 * @param includes dotted paths with {@code *} wildcards; empty means every field
 * @param excludes likewise; they take precedence over {@code includes}
 */
public record SourceFilter(boolean fetch, List<String> includes, List<String> excludes) {
  public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  public static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  /** Returns whether the stored bytes are returned unchanged. */
  public boolean isIdentity() {
    return fetch && includes.isEmpty() && excludes.isEmpty();
  }
}
