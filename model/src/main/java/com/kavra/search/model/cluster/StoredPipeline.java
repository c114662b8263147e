package com.kavra.search.model.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.PipelineSelection;
import com.kavra.search.model.search.ScoreFusion;
import com.kavra.search.model.search.SearchPipelineParser;

/**
 * A search pipeline in the cluster map. Needs feature version 6.
 *
 * @param json the definition, without white space
 */
public record StoredPipeline(String name, String json) {
  public static final int MAX_COUNT = 500;
  private static final int MAX_NAME_BYTES = 512;
  private static final int MAX_DEFINITION_BYTES = 8192;

  /** Returns the pipeline that {@code body} defines, or throws a 4xx. */
  public static StoredPipeline parse(String name, byte[] body) {
    if (name.getBytes(UTF_8).length > MAX_NAME_BYTES
        || name.equals(PipelineSelection.NO_PIPELINE)
        || CharMatcher.anyOf("*,").matchesAnyOf(name)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the name of a search pipeline must have at most %d bytes, no [*] and no [,], and must not be [%s], got [%.100s]",
          MAX_NAME_BYTES, PipelineSelection.NO_PIPELINE, name);
    }
    if (body.length > MAX_DEFINITION_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "a search pipeline may have at most %d bytes, got %d", MAX_DEFINITION_BYTES, body.length);
    }
    var _ = JsonCursor.parse(body, SearchPipelineParser::readPipeline);
    return new StoredPipeline(name, Json.MAPPER.writeValueAsString(RequestTrees.parseObject(body)));
  }

  public ScoreFusion parseFusion() {
    return JsonCursor.parse(json.getBytes(UTF_8), SearchPipelineParser::readPipeline);
  }
}
