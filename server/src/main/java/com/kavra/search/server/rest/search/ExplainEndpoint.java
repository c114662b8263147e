package com.kavra.search.server.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.Explanation;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code _explain}: how the score of one document is computed, or which clause it fails. */
record ExplainEndpoint(SearchCoordinator coordinator) {
  void register(Router router) {
    router.registerScoped(
        Route.of(Role.SEARCH, "GET POST", "/{index}/_explain/{id}")
            .withParameters(Parameters.ROUTING, "preference")
            .withParameters(SearchBodies.QUERY_PARAMETERS)
            .withBody()
            .asSearch(),
        this::explainDocument);
  }

  private CompletableFuture<RestResponse> explainDocument(RestRequest request) {
    coordinator.checkAdmission(/* indexExpression= */ null);
    Parameters.checkPreference(request);
    byte[] requestBody =
        request.findParameter("q") == null ? request.getRequiredBody() : request.getBody();
    JsonNode query =
        RequestTrees.parseObject(SearchBodies.parseCount(requestBody, request).json()).get("query");
    ParsedSearch search = ParsedSearch.parseDerived(createBody(request, query));
    return runSearch(request, IndexSelector.of(request), search)
        .thenCompose(
            response -> {
              if (!isMismatch(response)) {
                return finishExplanation(request, search, response, _ -> Explanation.NO_MATCH);
              }
              return request.startPart(() -> explainMismatch(request, query, search, response));
            });
  }

  /** The answer comes from the second search alone, since the document may have changed. */
  private CompletableFuture<RestResponse> explainMismatch(
      RestRequest request, JsonNode query, ParsedSearch search, SearchResponse first) {
    MismatchExplainer explainer = MismatchExplainer.forQuery(query);
    ObjectNode body = createBody(request, query);
    explainer.addNamedClauses(body);
    return completedFuture(body)
        .thenCompose(
            _ -> {
              ParsedSearch detailed = ParsedSearch.parseDerived(body);
              request.getMemoryAccount().reserve(Json.estimateParsedBytes(detailed.json()));
              return runSearch(request, IndexSelector.of(request), detailed);
            })
        .thenCompose(
            response -> finishExplanation(request, search, response, explainer::explainMismatch))
        .exceptionallyCompose(
            failure -> {
              // The clauses together can exceed a limit, and a function can fail outside the
              // filters around it.
              int status = KavraException.from(failure).getType().getHttpStatus();
              return status == 400 || status == 413
                  ? finishExplanation(
                      request, search, first, explainer.withoutClauses()::explainMismatch)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<RestResponse> finishExplanation(
      RestRequest request,
      ParsedSearch search,
      SearchResponse response,
      Function<List<String>, Explanation> mismatchExplainer) {
    if (response.indices().size() > 1) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[%.200s] has more than one index associated with it, can't execute a single index op",
          request.getPathVariable("index"));
    }
    if (!response.hits().isEmpty() || response.aliasFilters().isEmpty()) {
      return renderResult(
              request,
              response.hits(),
              isMismatch(response)
                  ? mismatchExplainer.apply(response.hits().getFirst().document().matchedQueries())
                  : null)
          .toFuture();
    }
    // A document outside the alias filter exists, and does not match.
    return runSearch(
            request,
            PinnedIndices.fromMetadata(response.indices()).withIndexScope(request.getIndexScope()),
            search)
        .thenApply(
            unfiltered ->
                renderResult(
                    request,
                    unfiltered.hits(),
                    Explanation.of(0, "no match on the filter of the alias")));
  }

  private static ObjectNode createBody(RestRequest request, JsonNode query) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("explain", true).put("_source", false);
    // As an optional clause, the query is explained for a document that it does not match too.
    body.withObject("/query/bool").set("should", query);
    body.withArray("/query/bool/filter/ids/values").add(request.getPathVariable("id"));
    return body;
  }

  private static boolean isMismatch(SearchResponse response) {
    return !response.hits().isEmpty() && listMatches(response.hits().getFirst()).isEmpty();
  }

  private static List<Explanation> listMatches(SearchResponse.Hit hit) {
    return hit.document().explanations().getFirst().details();
  }

  private CompletableFuture<SearchResponse> runSearch(
      RestRequest request, IndexTarget target, ParsedSearch search) {
    return request.startPart(
        () ->
            request.cancelOnDisconnect(
                coordinator.search(
                    target, search, request.getMemoryAccount(), request.getOrigin())));
  }

  /** {@code mismatch} is null if the document matches, or does not exist. */
  private static RestResponse renderResult(
      RestRequest request, List<SearchResponse.Hit> hits, @Nullable Explanation mismatch) {
    ObjectNode result =
        Json.MAPPER
            .createObjectNode()
            .put(
                "_index",
                hits.isEmpty() ? request.getPathVariable("index") : hits.getFirst().index())
            .put("_id", request.getPathVariable("id"))
            .put("matched", !hits.isEmpty() && mismatch == null);
    if (!hits.isEmpty()) {
      result.putPOJO(
          "explanation", mismatch != null ? mismatch : listMatches(hits.getFirst()).getFirst());
    }
    return RestResponse.ofJson(hits.isEmpty() ? 404 : 200, json -> json.writeTree(result));
  }
}
