package com.kavra.search.server.rest.search;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.TimeValues;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Responses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@code _search?scroll} and {@code _search/scroll}, which read all hits of a search in pages. */
final class ScrollEndpoints {
  private static final String[] PATHS = {"/_search/scroll", "/_search/scroll/{scroll_id}"};

  private final ClusterMapSource mapSource;
  private final SearchCoordinator coordinator;

  ScrollEndpoints(ClusterMapSource mapSource, SearchCoordinator coordinator) {
    this.mapSource = mapSource;
    this.coordinator = coordinator;
  }

  void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET POST", PATHS)
            .withParameters("scroll", "scroll_id")
            .withParameters(ResponseFormat.PARAMETERS)
            .withBody(),
        this::continueScroll);
    // A scroll holds nothing that could be freed.
    router.register(
        Route.of(Role.SEARCH, "DELETE", PATHS).withParameters("scroll_id").withBody(),
        _ -> RestResponse.ofValue(ImmutableMap.of("succeeded", true, "num_freed", 0)).toFuture());
  }

  CompletableFuture<RestResponse> startScroll(RestRequest request, ParsedSearch search) {
    request.getDuration("scroll", Duration.ZERO);
    return IndexSelector.of(request)
        .fetchIndices(mapSource)
        .thenCompose(indices -> renderPage(request, ScrollCursor.create(indices, search)));
  }

  private CompletableFuture<RestResponse> continueScroll(RestRequest request) {
    coordinator.checkAdmission();
    ScrollCursor cursor = ScrollCursor.decode(readScrollId(request));
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              cursor.checkIndices(map);
              return renderPage(request, cursor);
            });
  }

  private CompletableFuture<RestResponse> renderPage(RestRequest request, ScrollCursor cursor) {
    long startNanos = System.nanoTime();
    return cursor
        .fetchPage(coordinator, request.getMemoryAccount())
        .thenApply(
            page -> {
              SearchResponseWriter writer =
                  new SearchResponseWriter(
                      page.search(),
                      ResponseFormat.read(request),
                      page.response(),
                      Responses.computeTookMillis(startNanos),
                      mapSource.getMap());
              return RestResponse.ofJson(
                      200,
                      json -> {
                        writer.writeFields(
                            json.writeStartObject()
                                .writeStringProperty("_scroll_id", page.next().encode()));
                        json.writeEndObject();
                      })
                  .withExpectedBytes(writer.estimateBytes());
            });
  }

  private static String readScrollId(RestRequest request) {
    // Base64 makes a search a third longer.
    SearchRequestParser.checkBodySize(request.getBody().length / 2);
    String bodyId =
        request.getBody().length == 0
            ? ""
            : JsonCursor.parse(request.getBody(), ScrollEndpoints::readBody);
    return Stream.of(
            bodyId, request.findPathVariable("scroll_id"), request.findParameter("scroll_id"))
        .filter(id -> !Strings.isNullOrEmpty(id))
        .findFirst()
        .orElseThrow(() -> ErrorType.VALIDATION.createException("[scroll_id] is missing"));
  }

  private static String readBody(JsonCursor cursor) {
    String scrollId = "";
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "scroll_id" -> scrollId = cursor.readString();
        case "scroll" -> TimeValues.parse(key, cursor.readString());
        default -> throw JsonCursor.rejectField("scroll", key);
      }
    }
    return scrollId;
  }
}
