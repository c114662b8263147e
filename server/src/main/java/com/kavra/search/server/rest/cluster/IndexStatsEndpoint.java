package com.kavra.search.server.rest.cluster;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.ClusterStatus.ShardStatus;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** {@code _stats}, with the metrics {@code docs} and {@code store}. */
public final class IndexStatsEndpoint {
  private static final List<String> METRICS = List.of("docs", "store");

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private final DocumentCounter counter;

  public IndexStatsEndpoint(
      ClusterMapSource mapSource, ClusterAdmin admin, DocumentCounter counter) {
    this.mapSource = mapSource;
    this.admin = admin;
    this.counter = counter;
  }

  public void register(Router router) {
    router.register(
        Route.of(
                Role.SEARCH,
                "GET",
                "/_stats",
                "/_stats/{metric}",
                "/{index}/_stats",
                "/{index}/_stats/{metric}")
            .withParameters(IndexSelector.PARAMETERS)
            .withParameters("forbid_closed_indices", "include_unloaded_segments"),
        this::fetchStats);
  }

  private CompletableFuture<RestResponse> fetchStats(RestRequest request) {
    String names = requireNonNullElse(request.findPathVariable("metric"), "_all");
    List<String> metrics = names.equals("_all") ? METRICS : Splitter.on(',').splitToList(names);
    if (!METRICS.containsAll(metrics)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[_stats] supports the metrics %s, got [%s]", METRICS, names);
    }
    IndexSelector selector = IndexSelector.of(request);
    return request
        .applyInPart(
            admin.fetchStatus(),
            status -> {
              List<IndexMetadata> indices = selector.resolve(mapSource.getMap());
              return counter
                  .countDocuments(request, status, indices)
                  .thenApply(
                      counts ->
                          RestResponse.ofValue(renderStats(status, indices, counts, metrics)));
            })
        .thenCompose(Function.identity());
  }

  private static ObjectNode renderStats(
      ClusterStatus status,
      List<IndexMetadata> indices,
      Map<IndexId, Long> counts,
      List<String> metrics) {
    List<ShardStatus> shards =
        indices.stream().flatMap(index -> status.getShards(index.id()).stream()).toList();
    long failedCount =
        shards.stream()
            .filter(
                shard ->
                    !counts.containsKey(shard.indexId())
                        && (!shard.isReported() || shard.mayBeMoving()))
            .count();
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.putObject("_shards")
        .put("total", shards.size())
        .put("successful", shards.size() - failedCount)
        .put("failed", failedCount);
    addTotals(body.putObject("_all"), shards, counts, metrics);
    ObjectNode statsByIndex = body.putObject("indices");
    for (IndexMetadata index : indices) {
      addTotals(
          statsByIndex.putObject(index.name()).put("uuid", index.id().toString()),
          status.getShards(index.id()),
          counts,
          metrics);
    }
    return body;
  }

  private static void addTotals(
      ObjectNode target,
      List<ShardStatus> shards,
      Map<IndexId, Long> counts,
      List<String> metrics) {
    target.set("primaries", sumCopies(shards, counts, _ -> 1).retain(metrics));
    target.set(
        "total", sumCopies(shards, counts, shard -> shard.activeReplicas().size()).retain(metrics));
  }

  private static ObjectNode sumCopies(
      List<ShardStatus> shards, Map<IndexId, Long> counts, ToIntFunction<ShardStatus> copyCounter) {
    ObjectNode sums = Json.MAPPER.createObjectNode();
    sums.putObject("docs").put("count", sumDocuments(shards, counts, copyCounter));
    sums.putObject("store")
        .put("reserved_in_bytes", 0)
        .put(
            "size_in_bytes",
            shards.stream()
                .mapToLong(shard -> shard.sizeBytes() * copyCounter.applyAsInt(shard))
                .sum());
    return sums;
  }

  /** Sums the shards' reports, and corrects each index by its difference from {@code counts}. */
  private static long sumDocuments(
      List<ShardStatus> shards, Map<IndexId, Long> counts, ToIntFunction<ShardStatus> copyCounter) {
    long sum =
        shards.stream()
            .mapToLong(shard -> shard.documentCount() * copyCounter.applyAsInt(shard))
            .sum();
    for (List<ShardStatus> indexShards :
        shards.stream().collect(Collectors.groupingBy(ShardStatus::indexId)).values()) {
      long reportedCount = indexShards.stream().mapToLong(ShardStatus::documentCount).sum();
      long exactCount = counts.getOrDefault(indexShards.getFirst().indexId(), reportedCount);
      sum +=
          (exactCount - reportedCount)
              * indexShards.stream().mapToInt(copyCounter).max().orElseThrow();
    }
    return sum;
  }
}
