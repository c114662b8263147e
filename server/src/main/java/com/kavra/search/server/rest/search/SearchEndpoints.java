package com.kavra.search.server.rest.search;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.cluster.search.query.GroupSearch;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** {@code _search}, {@code _count} and {@code _msearch}. A disconnect cancels the searches. */
public final class SearchEndpoints {
  /**
   * Accepted without effect, except for {@link SearchType}. They tune how OpenSearch fans out; here
   * statistics are always cluster-wide and results are never partial.
   */
  static final List<String> TUNING_PARAMETERS =
      List.of(
          SearchType.PARAMETER,
          "request_cache",
          "allow_partial_search_results",
          "batched_reduce_size",
          "max_concurrent_shard_requests",
          "pre_filter_shard_size",
          "ccs_minimize_roundtrips",
          "allow_partial_results");

  private final ClusterMapSource mapSource;
  private final SearchCoordinator coordinator;
  private final ScrollEndpoints scrolls;

  public SearchEndpoints(
      ClusterMapSource mapSource, SearchCoordinator coordinator, PointInTimeService pointsInTime) {
    this.mapSource = mapSource;
    this.coordinator = coordinator;
    this.scrolls = new ScrollEndpoints(mapSource, coordinator, pointsInTime);
  }

  public void register(Router router) {
    router.registerScoped(
        createRoute("_search")
            .withParameters(SearchBodies.SCALAR_PARAMETERS)
            .withParameters(SearchBodies.LIST_PARAMETERS)
            .withParameters(SearchBodies.QUERY_PARAMETERS)
            .withParameters(Parameters.SOURCE_FILTER)
            .withParameters(ResponseFormat.PARAMETERS)
            .withParameters(TUNING_PARAMETERS)
            .withParameters("sort", "scroll", "stats", SearchBodies.PIPELINE_PARAMETER),
        this::search);
    scrolls.register(router);
    new ExplainEndpoint(coordinator).register(router);
    router.registerScoped(
        createRoute("_count").withParameters(SearchBodies.QUERY_PARAMETERS), this::count);
    router.registerScoped(
        createRoute("_msearch")
            .withParameters(ResponseFormat.PARAMETERS)
            .withParameters(TUNING_PARAMETERS)
            .withParameters("max_concurrent_searches"),
        this::searchMany);
  }

  private Route createRoute(String name) {
    return Route.of(Role.SEARCH, "GET POST", "/" + name, "/{index}/" + name)
        .withParameters(IndexSelector.PARAMETERS)
        .withParameters("preference", Parameters.ROUTING)
        .withBody()
        .asSearch()
        .withAdmissionCheck(coordinator::checkAdmission);
  }

  private CompletableFuture<RestResponse> search(RestRequest request) {
    long startNanos = System.nanoTime();
    checkParameters(request);
    ResponseFormat format = ResponseFormat.read(request);
    ParsedSearch search =
        SearchType.applySearchType(
            SearchBodies.parseSearch(request.getBody(), request, format),
            request.findParameter(SearchType.PARAMETER),
            () -> mapSource.getMap());
    if (request.findParameter("scroll") != null) {
      if (search.pointInTime() != null) {
        throw ErrorType.VALIDATION.createException(
            "using [point in time] is not allowed in a scroll context");
      }
      if (search.request().hybrid() != null) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "a scroll does not support [hybrid]; page with [from] and [pagination_depth]");
      }
      return scrolls.startScroll(request, search);
    }
    IndexTarget target = PointInTimeEndpoints.selectTarget(IndexSelector.of(request), search);
    CompletableFuture<SearchResponse> result = startSearch(request, target, search);
    if (!search.isProfiled()) {
      return result.thenApply(
          response ->
              renderResponse(
                  new SearchResponseWriter(
                      search,
                      format,
                      response,
                      Responses.computeTookMillis(startNanos),
                      mapSource.getMap())));
    }
    return result.thenCompose(
        response -> {
          long tookMillis = Responses.computeTookMillis(startNanos);
          SearchSequence searches =
              new SearchSequence(SearchSequence.createSearcher(coordinator, request), target);
          return request
              .startPart(() -> new ClauseProfiler(searches, search, response).runSearches())
              .thenApply(
                  profiler ->
                      renderResponse(
                          new SearchResponseWriter(
                              search, format, response, tookMillis, mapSource.getMap(), profiler)));
        });
  }

  private static RestResponse renderResponse(SearchResponseWriter writer) {
    return RestResponse.ofJson(
            200,
            json -> {
              writer.writeFields(json.writeStartObject());
              json.writeEndObject();
            })
        .withExpectedBytes(writer.estimateBytes());
  }

  private CompletableFuture<RestResponse> count(RestRequest request) {
    checkParameters(request);
    ParsedSearch search = SearchBodies.parseCount(request.getBody(), request);
    return startSearch(request, IndexSelector.of(request), search)
        .thenApply(
            response ->
                RestResponse.ofJson(
                    200,
                    json -> {
                      long count = Objects.requireNonNull(response.totalHits()).value();
                      json.writeStartObject().writeNumberProperty("count", count);
                      Responses.writeShards(json, response.shardCount());
                      json.writeEndObject();
                    }));
  }

  private CompletableFuture<RestResponse> searchMany(RestRequest request) {
    checkParameters(request);
    return new MultiSearch(
            request, mapSource.getMap(), (target, search) -> startSearch(request, target, search))
        .start();
  }

  private static void checkParameters(RestRequest request) {
    if (request.hasParameters()) {
      Parameters.checkPreference(request);
      Parameters.checkChoice(
          request,
          SearchType.PARAMETER,
          SearchType.SEPARATE_STATISTICS,
          SearchType.SUMMED_STATISTICS);
    }
  }

  private CompletableFuture<SearchResponse> startSearch(
      RestRequest request, IndexTarget target, ParsedSearch search) {
    return SearchSequence.runWithRestarts(
        SearchSequence.createSearcher(coordinator, request),
        target,
        searches -> {
          CompletableFuture<SearchResponse> response = searches.runSearch(() -> search);
          return search.request().hasCollapsedInnerHits()
              ? response.thenCompose(page -> expandGroupsBelowVersion6(search, page, searches))
              : response;
        });
  }

  /** From feature version 6, {@code page} already has the inner hits of its own snapshots. */
  private static CompletableFuture<SearchResponse> expandGroupsBelowVersion6(
      ParsedSearch search, SearchResponse page, SearchSequence searches) {
    if (page.hits().isEmpty() || GroupSearch.supportsVersion(page, FeatureVersion.V6)) {
      return CompletableFuture.completedFuture(page);
    }
    return searches
        .runSearch(() -> GroupSearch.createSearch(search.json(), page))
        .thenApply(
            groups ->
                GroupSearch.addInnerHits(
                    search.request(), page, groups.aggregations(), groups.aggregatedHits()));
  }
}
