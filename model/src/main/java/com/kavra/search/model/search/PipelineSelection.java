package com.kavra.search.model.search;

import com.kavra.search.model.codec.JsonCursor;

/** The {@code search_pipeline} of a search. */
public sealed interface PipelineSelection {
  /** The name that selects no pipeline, not even the default of an index. */
  String NO_PIPELINE = "_none";

  /** A {@code hybrid} query without a {@code search_pipeline}. */
  record IndexDefault() implements PipelineSelection {}

  /** A pipeline of the cluster map, or {@link #NO_PIPELINE}. */
  record Stored(String name) implements PipelineSelection {}

  /** A pipeline that the search defines. */
  record Inline(ScoreFusion fusion) implements PipelineSelection {}

  static PipelineSelection read(JsonCursor cursor) {
    return cursor.isObject()
        ? new Inline(SearchPipelineParser.readPipeline(cursor))
        : new Stored(cursor.readString());
  }
}
