package com.kavra.search.server.rest.search;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.document.WriteEndpoints;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** {@code _delete_by_query}. Like any write, it continues after a disconnect. */
public final class DeleteByQueryEndpoint {
  private static final int DEFAULT_BATCH_SIZE = 1000;

  private final SearchCoordinator searches;
  private final WriteEndpoints.Coordinator writes;

  public DeleteByQueryEndpoint(SearchCoordinator searches, WriteEndpoints.Coordinator writes) {

    this.searches = searches;
    this.writes = writes;
  }

  public void register(Router router) {
    router.register(
        Route.of(Role.WRITE, "POST", "/{index}/_delete_by_query")
            .withParameters(IndexSelector.PARAMETERS)
            .withParameters(
                "conflicts",
                "max_docs",
                "scroll_size",
                "timeout",
                "wait_for_completion",
                "requests_per_second")
            .withParameters("refresh", "scroll", "slices", Parameters.ROUTING)
            .withParameters(
                "size",
                "preference",
                "request_cache",
                "search_type",
                "stats",
                "version",
                "wait_for_active_shards")
            .withParameters(Parameters.SOURCE_FILTER)
            .withBody(),
        this::deleteMatches);
  }

  private CompletableFuture<RestResponse> deleteMatches(RestRequest request) {
    searches.checkAdmission();

    Parameters.checkChoice(request, "wait_for_completion", "true", "");
    Parameters.checkChoice(request, "requests_per_second", "-1", "-1.0");
    Parameters.checkPreference(request);
    Parameters.checkChoice(request, "wait_for_active_shards", "1");
    Parameters.checkChoice(request, "conflicts", "abort", "proceed");
    SearchRequestParser.checkBodySize(request.getRequiredBody().length);
    QueryDeletion.Options options =
        JsonCursor.parse(request.getBody(), cursor -> readOptions(request, cursor));
    return new QueryDeletion(
            searches, writes, options, request.getMemoryAccount(), IndexSelector.of(request))
        .start();
  }

  private static QueryDeletion.Options readOptions(RestRequest request, JsonCursor cursor) {
    boolean proceedsAfterConflicts = "proceed".equals(request.findParameter("conflicts"));
    long maxDocumentCount =
        Math.min(
            requireNonNullElse(request.findLong("max_docs"), Long.MAX_VALUE),
            requireNonNullElse(request.findLong("size"), Long.MAX_VALUE));
    byte[] query = null;
    long batchSize = DEFAULT_BATCH_SIZE;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "query" -> query = cursor.readRawObject();
        case "conflicts" -> proceedsAfterConflicts = cursor.readChoice("abort", "proceed");
        case "_source" -> cursor.skipValue();
        case "size" -> batchSize = cursor.readLong();
        case "max_docs" -> maxDocumentCount = Math.min(maxDocumentCount, cursor.readLong());
        default -> throw JsonCursor.rejectField("delete_by_query", key);
      }
    }
    if (maxDocumentCount < 1) {
      throw ErrorType.VALIDATION.createException(
          "[max_docs] must be positive, got [%d]", maxDocumentCount);
    }
    ObjectNode search =
        Json.MAPPER
            .createObjectNode()
            .put(
                "size",
                Math.min(
                    maxDocumentCount,
                    requireNonNullElse(request.findLong("scroll_size"), batchSize)))
            .put("sort", "_doc")
            .put("_source", false)
            .put("seq_no_primary_term", true)
            .set(
                "query",
                RequestTrees.parseObject(JsonCursor.require(query, "delete_by_query", "query")));
    return new QueryDeletion.Options(
        ParsedSearch.parse(Json.MAPPER.writeValueAsBytes(search)),
        maxDocumentCount,
        proceedsAfterConflicts,
        request.getDuration("timeout", WriteCoordinator.DEFAULT_TIMEOUT));
  }
}
