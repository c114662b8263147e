package com.kavra.search.server.rest.search;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.pointintime.PointInTimeService;
import com.kavra.search.cluster.search.pointintime.PointInTimeSummary;
import com.kavra.search.cluster.search.pointintime.PointInTimeTarget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Creates, lists and deletes points in time. */
public final class PointInTimeEndpoints {
  private static final String PATH = "/_search/point_in_time";
  private static final int MAX_DELETED_ID_COUNT = 1000;
  private static final Set<String> REPEATED_PARAMETERS =
      ImmutableSet.<String>builder()
          .add(
              "indices",
              "keep_alive",
              "allow_partial_pit_creation",
              "preference",
              Parameters.ROUTING)
          .addAll(IndexSelector.PARAMETERS)
          .build();

  private final PointInTimeService service;

  public PointInTimeEndpoints(PointInTimeService service) {
    this.service = service;
  }

  public void register(Router router) {
    router.registerScoped(
        Route.of(Role.SEARCH, "POST", "/{index}" + PATH)
            .withParameters(IndexSelector.PARAMETERS)
            .withParameters(
                "keep_alive", "allow_partial_pit_creation", "preference", Parameters.ROUTING)
            .withBody(),
        this::createPointInTime);
    router.registerScoped(
        Route.of(Role.SEARCH, "DELETE", PATH).withBody(),
        request ->
            deletePointsInTime(
                JsonCursor.parse(request.getRequiredBody(), PointInTimeEndpoints::readIds)));
    // Whoever knows an id can delete it, so only an administrator learns those of other clients.
    router.register(Route.of(Role.ADMIN, "GET", PATH + "/_all"), _ -> listPointsInTime());
    router.register(
        Route.of(Role.ADMIN, "DELETE", PATH + "/_all"),
        _ ->
            service
                .listPointsInTime()
                .thenCompose(
                    summaries ->
                        deletePointsInTime(
                            summaries.stream().map(PointInTimeSummary::id).toList())));
  }

  /**
   * Returns what {@code search} reads: its point in time, or else the indices of {@code selector}.
   */
  static IndexTarget selectTarget(IndexSelector selector, ParsedSearch search) {
    PointInTimeReference pointInTime = search.pointInTime();
    if (pointInTime == null) {
      return selector;
    } else if (!selector.expression().equals("_all")) {
      throw ErrorType.VALIDATION.createException(
          "[indices] cannot be used with point in time, got [%.200s]", selector.expression());
    }
    return new PointInTimeTarget(pointInTime, selector.indexScope());
  }

  private CompletableFuture<RestResponse> createPointInTime(RestRequest request) {
    Parameters.checkPreference(request);
    if (request.getBody().length > 0) {
      JsonCursor.parse(request.getBody(), PointInTimeEndpoints::skipRepeatedParameters);
    }
    String keepAlive = request.findParameter("keep_alive");
    if (keepAlive == null) {
      throw ErrorType.VALIDATION.createException("[keep_alive] is missing");
    }
    return request
        .cancelOnDisconnect(
            service.createPointInTime(
                IndexSelector.of(request),
                PointInTimeReference.parseKeepAliveMillis(keepAlive),
                request.findKeyName()))
        .thenApply(
            summary ->
                RestResponse.ofJson(
                    200,
                    json -> {
                      json.writeStartObject()
                          .writeStringProperty("pit_id", summary.id().toString());
                      Responses.writeShards(json, summary.snapshotCount());
                      json.writeNumberProperty("creation_time", summary.creationEpochMillis())
                          .writeEndObject();
                    }));
  }

  /** The Java high-level client repeats the URL in a body. As in OpenSearch, the URL decides. */
  private static JsonCursor skipRepeatedParameters(JsonCursor cursor) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!REPEATED_PARAMETERS.contains(key)) {
        throw JsonCursor.rejectField("create_pit", key);
      }
      cursor.skipValue();
    }
    return cursor;
  }

  private CompletableFuture<RestResponse> listPointsInTime() {
    return service
        .listPointsInTime()
        .thenApply(
            summaries ->
                renderEntries(
                    summaries.stream()
                        .map(
                            summary ->
                                ImmutableMap.of(
                                    "pit_id",
                                    summary.id().toString(),
                                    "creation_time",
                                    summary.creationEpochMillis(),
                                    "keep_alive",
                                    summary.keepAliveMillis()))));
  }

  private CompletableFuture<RestResponse> deletePointsInTime(List<PointInTimeId> ids) {
    return service
        .deletePointsInTime(ids)
        .thenApply(
            outcomes ->
                renderEntries(
                    Streams.zip(
                        ids.stream(),
                        outcomes.stream(),
                        (id, isDeleted) ->
                            ImmutableMap.of("successful", isDeleted, "pit_id", id.toString()))));
  }

  private static RestResponse renderEntries(Stream<?> entries) {
    return RestResponse.ofValue(Map.of("pits", entries.toList()));
  }

  private static List<PointInTimeId> readIds(JsonCursor cursor) {
    List<PointInTimeId> ids = new ArrayList<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!key.equals("pit_id")) {
        throw JsonCursor.rejectField("delete_pit", key);
      }
      cursor.readList(
          () -> {
            if (ids.size() == MAX_DELETED_ID_COUNT) {
              throw ErrorType.VALIDATION.createException(
                  "[pit_id] may have at most %d ids", MAX_DELETED_ID_COUNT);
            }
            return ids.add(PointInTimeId.parse(cursor.readString()));
          });
    }
    if (ids.isEmpty()) {
      throw ErrorType.VALIDATION.createException("[pit_id] is missing or empty");
    }
    return ids;
  }
}
