package com.kavra.search.benchmark.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.kavra.search.benchmark.check.ResponseChecker;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies the checks of a REST response to one shard's part of a page. Thread-safe. */
record ReplyChecker(ResponseChecker checker) {
  /** {@code documents} are those of the first hits of {@code result}. */
  Optional<ResponseChecker.CheckedResponse> checkReply(
      Search search, QueryResult result, List<FetchedDocument> documents) {
    ObjectNode response = Json.MAPPER.createObjectNode().put("timed_out", false);
    response.putObject("_shards").put("failed", 0);
    ObjectNode page = response.putObject("hits");
    page.putObject("total").put("value", result.hitCount());
    ArrayNode hits = page.putArray("hits");
    Streams.forEachPair(
        result.hits().stream(),
        documents.stream(),
        (hit, document) -> {
          ObjectNode json = hits.addObject().put("_id", document.id()).put("_score", hit.score());
          json.set("_source", Json.MAPPER.readTree(requireNonNull(document.source())));
          ArrayNode sortValues = json.putArray("sort");
          hit.sortValues().forEach(value -> sortValues.add(value.toDouble()));
        });
    Search part =
        new Search(
            search.query(),
            search.filters(),
            search.sort(),
            /* from= */ 0,
            documents.size(),
            search.hitCount(),
            /* hasFacets= */ false);
    return checker.checkResponse(part, Json.MAPPER.writeValueAsBytes(response));
  }
}
