package com.kavra.search.server.rest.search;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.TimeValues;
import com.kavra.search.model.search.ParsedSearch;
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
  private static final long EXPECTED_BYTES_PER_LISTED_HIT = 16;
  private static final String[] PATHS = {"/_search/scroll", "/_search/scroll/{scroll_id}"};

  private final ClusterMapSource mapSource;
  private final SearchCoordinator coordinator;

  ScrollEndpoints(ClusterMapSource mapSource, SearchCoordinator coordinator) {
    this.mapSource = mapSource;
    this.coordinator = coordinator;
  }

  void register(Router router) {
    router.registerScoped(
        Route.of(Role.SEARCH, "GET POST", PATHS)
            .withParameters("scroll", "scroll_id")
            .withParameters(ResponseFormat.PARAMETERS)
            .withBody()
            .asSearch(),
        this::continueScroll);
    // A scroll holds nothing that could be freed.
    router.registerScoped(
        Route.of(Role.SEARCH, "DELETE", PATHS).withParameters("scroll_id").withBody(),
        _ -> RestResponse.ofValue(ImmutableMap.of("succeeded", true, "num_freed", 0)).toFuture());
  }

  CompletableFuture<RestResponse> startScroll(RestRequest request, ParsedSearch search) {
    request.getDuration("scroll", Duration.ZERO);
    long startNanos = System.nanoTime();
    return SearchSequence.runWithRestarts(
            SearchSequence.createSearcher(coordinator, request),
            IndexSelector.of(request),
            ScrollCursor.create(search)::fetchPage)
        .thenApply(page -> renderPage(request, page, /* isFirstPage= */ true, startNanos));
  }

  private CompletableFuture<RestResponse> continueScroll(RestRequest request) {
    coordinator.checkAdmission();
    long startNanos = System.nanoTime();
    ScrollCursor cursor = ScrollIds.decodeCursor(readScrollId(request), request.getMemoryAccount());
    return cursor
        .fetchPage(
            new SearchSequence(
                SearchSequence.createSearcher(coordinator, request),
                cursor.indices().withIndexScope(request.getIndexScope())))
        .thenApply(page -> renderPage(request, page, /* isFirstPage= */ false, startNanos));
  }

  private RestResponse renderPage(
      RestRequest request, ScrollCursor.Page page, boolean isFirstPage, long startNanos) {
    SearchResponseWriter writer =
        new SearchResponseWriter(
            page.search(),
            ResponseFormat.read(request),
            page.response(),
            Responses.computeTookMillis(startNanos),
            mapSource.getMap());
    long idBytes =
        page.search().json().length
            + EXPECTED_BYTES_PER_LISTED_HIT * page.next().remainingHits().size();
    return RestResponse.ofJson(
            200,
            json -> {
              String scrollId = ScrollIds.encodeCursor(page.next(), isFirstPage);
              writer.writeFields(
                  json.writeStartObject().writeStringProperty("_scroll_id", scrollId));
              json.writeEndObject();
            })
        .withExpectedBytes(writer.estimateBytes() + idBytes);
  }

  private static String readScrollId(RestRequest request) {
    if (request.getBody().length > ScrollIds.MAX_BODY_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "the body of a scroll request may have at most %d bytes, got %d",
          ScrollIds.MAX_BODY_BYTES, request.getBody().length);
    }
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
