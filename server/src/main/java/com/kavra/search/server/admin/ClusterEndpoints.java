package com.kavra.search.server.admin;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.cluster.DocumentCounter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Handles the requests that show the cluster, move partitions, roll over indices and drain nodes.
 */
public final class ClusterEndpoints {
  private static final String MOVE_CONTEXT = "move";
  private static final Map<String, Boolean> ACKNOWLEDGED = Map.of("acknowledged", true);

  /** Short, because operators read the cluster's state while searches fail. */
  private static final Duration COUNT_TIMEOUT = Duration.ofMillis(500);

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private final DocumentCounter counter;

  private record MoveRequest(PartitionId partition, ShardId target) {}

  private ClusterEndpoints(
      ClusterMapSource mapSource, ClusterAdmin admin, DocumentCounter counter) {
    this.mapSource = mapSource;
    this.admin = admin;
    this.counter = counter;
  }

  public static void register(
      Router router, ClusterMapSource mapSource, ClusterAdmin admin, DocumentCounter counter) {
    ClusterEndpoints endpoints = new ClusterEndpoints(mapSource, admin, counter);
    router.register(Route.of(Role.SEARCH, "GET", "/_kavra/cluster"), endpoints::describeCluster);
    router.register(Route.of(Role.SEARCH, "GET", "/_kavra/moves"), _ -> endpoints.describeMoves());
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/{index}/move").withBody(), endpoints::startMove);
    router.register(Route.of(Role.ADMIN, "DELETE", "/_kavra/moves/{id}"), endpoints::abortMove);
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/{index}/rollover"), endpoints::rollOverIndex);
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/nodes/{names}/drain"),
        request -> changeNodes(request, admin::drainNodes));
    router.register(
        Route.of(Role.ADMIN, "DELETE", "/_kavra/nodes/{names}/drain"),
        request -> changeNodes(request, admin::cancelDrain));
  }

  private CompletableFuture<RestResponse> describeCluster(RestRequest request) {
    return request
        .applyInPart(
            admin.fetchStatus(),
            status -> {
              ClusterMap map = mapSource.getMap();
              ClusterRenderer renderer = new ClusterRenderer(map, status, Instant.now());
              return counter
                  .countDocuments(
                      request,
                      status,
                      map.getIndices().stream().filter(IndexMetadata::open).toList(),
                      COUNT_TIMEOUT)
                  .thenApply(
                      counts ->
                          RestResponse.ofJson(
                                  200, json -> json.writeTree(renderer.renderCluster(counts)))
                              .asSlow());
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<RestResponse> describeMoves() {
    return admin
        .fetchStatus()
        .thenApply(
            status ->
                RestResponse.ofValue(
                    new ClusterRenderer(mapSource.getMap(), status, Instant.now()).renderMoves()));
  }

  private CompletableFuture<RestResponse> startMove(RestRequest request) {
    MoveRequest move = JsonCursor.parse(request.getRequiredBody(), ClusterEndpoints::parseMove);
    return admin
        .startMove(request.getPathVariable("index"), move.partition(), move.target())
        .thenApply(moveId -> RestResponse.ofValue(Map.of("id", moveId)));
  }

  private CompletableFuture<RestResponse> abortMove(RestRequest request) {
    Long moveId = Longs.tryParse(request.getPathVariable("id"));
    if (moveId == null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a move id is an integer, got [%s]", request.getPathVariable("id"));
    }
    return admin.abortMove(moveId).thenApply(_ -> RestResponse.ofValue(ACKNOWLEDGED));
  }

  private CompletableFuture<RestResponse> rollOverIndex(RestRequest request) {
    return admin
        .rollOverIndex(request.getPathVariable("index"))
        .thenApply(generation -> RestResponse.ofValue(Map.of("generation", generation)));
  }

  private static CompletableFuture<RestResponse> changeNodes(
      RestRequest request, Function<List<String>, CompletableFuture<Void>> change) {
    return change
        .apply(Splitter.on(',').splitToList(request.getPathVariable("names")))
        .thenApply(_ -> RestResponse.ofValue(ACKNOWLEDGED));
  }

  private static MoveRequest parseMove(JsonCursor json) {
    Integer generation = null;
    Integer slot = null;
    Integer targetShard = null;
    for (String field = json.firstField(); field != null; field = json.nextField()) {
      switch (field) {
        case "generation" -> generation = json.readInt(0, PartitionId.MAX_GENERATION_COUNT - 1);
        case "slot" -> slot = json.readInt(0, PartitionId.MAX_SLOT_COUNT - 1);
        case "target_shard" -> targetShard = json.readInt(0, Integer.MAX_VALUE);
        default -> throw JsonCursor.rejectField(MOVE_CONTEXT, field);
      }
    }
    return new MoveRequest(
        new PartitionId(
            JsonCursor.require(generation, MOVE_CONTEXT, "generation"),
            JsonCursor.require(slot, MOVE_CONTEXT, "slot")),
        new ShardId(JsonCursor.require(targetShard, MOVE_CONTEXT, "target_shard")));
  }
}
