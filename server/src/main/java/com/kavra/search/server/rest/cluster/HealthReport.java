package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.ClusterStatus.ShardStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import java.io.StringWriter;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/**
 * The health of some indices, in OpenSearch's terms: a shard's leader is its primary.
 *
 * @param isIndexMissing whether the request names an index that does not exist, which is red
 * @param coversCluster whether it names no index, and so includes the metadata group and indices
 *     that are not open yet
 */
record HealthReport(
    ClusterStatus status,
    ClusterMap map,
    List<IndexMetadata> indices,
    boolean isIndexMissing,
    boolean coversCluster) {

  static String formatHealth(Health health) {
    return health.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the nodes that the controller hears from. */
  static List<NodeInfo> getLiveNodes(ClusterMap map) {
    return map.getNodes().stream()
        .filter(node -> node.reachable() && node.state() != NodeState.SUPERSEDED)
        .toList();
  }

  Health getHealth() {
    if (coversCluster) {
      return status.health();
    }
    return indices.stream()
        .map(index -> status.getIndexHealth(index.id()))
        .reduce(isIndexMissing ? Health.RED : Health.GREEN, Health::getWorse);
  }

  int getNodeCount() {
    return getLiveNodes(map).size();
  }

  /** Returns the running moves, and at least 1 while the planner has work of any kind. */
  int getRelocationCount() {
    return Math.max(status.moves().size(), status.rebalancing() ? 1 : 0);
  }

  /** Returns the replicas that are reachable but not yet up to date. */
  int getInitializingCount() {
    return getShards().stream().mapToInt(this::countInitializing).sum();
  }

  /** Returns the response of {@code _cluster/health} as a tree. */
  JsonNode toJson() {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      writeTo(json, /* timedOut= */ false, /* listsIndices= */ false);
    }
    return Json.MAPPER.readTree(text.toString());
  }

  void writeTo(JsonGenerator json, boolean timedOut, boolean listsIndices) {
    List<ShardStatus> shards = getShards();
    int activeCount = shards.stream().mapToInt(shard -> shard.activeReplicas().size()).sum();
    int expectedCount = shards.stream().mapToInt(ShardStatus::expectedReplicaCount).sum();
    json.writeStartObject()
        .writeStringProperty("cluster_name", InfoEndpoint.CLUSTER_NAME)
        .writeStringProperty("status", formatHealth(getHealth()))
        .writeBooleanProperty("timed_out", timedOut)
        .writeNumberProperty("number_of_nodes", getNodeCount())
        .writeNumberProperty("number_of_data_nodes", getNodeCount())
        .writeBooleanProperty("discovered_master", true)
        .writeBooleanProperty("discovered_cluster_manager", true);
    writeShardCounts(json, shards, getRelocationCount());
    json.writeNumberProperty("delayed_unassigned_shards", 0)
        .writeNumberProperty("number_of_pending_tasks", map.getSchemaChanges().size())
        .writeNumberProperty("number_of_in_flight_fetch", 0)
        .writeNumberProperty("task_max_waiting_in_queue_millis", 0)
        .writeNumberProperty(
            "active_shards_percent_as_number",
            activeCount >= expectedCount ? 100.0 : 100.0 * activeCount / expectedCount);
    if (listsIndices) {
      json.writeObjectPropertyStart("indices");
      indices.forEach(index -> writeIndex(json, index));
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void writeIndex(JsonGenerator json, IndexMetadata index) {
    List<ShardStatus> shards = status.getShards(index.id());
    json.writeObjectPropertyStart(index.name())
        .writeStringProperty("status", formatHealth(status.getIndexHealth(index.id())))
        .writeNumberProperty("number_of_shards", shards.size())
        .writeNumberProperty("number_of_replicas", index.getCopyCount() - 1);
    long moveCount =
        map.getMoves().stream().filter(move -> move.indexId().equals(index.id())).count();
    writeShardCounts(json, shards, moveCount);
    json.writeEndObject();
  }

  private void writeShardCounts(JsonGenerator json, List<ShardStatus> shards, long moveCount) {
    int primaryCount = 0;
    int activeCount = 0;
    int initializingCount = 0;
    int unassignedCount = 0;
    for (ShardStatus shard : shards) {
      int assignedCount = shard.activeReplicas().size() + countInitializing(shard);
      primaryCount += shard.leader() == null ? 0 : 1;
      activeCount += shard.activeReplicas().size();
      initializingCount += countInitializing(shard);
      unassignedCount += Math.max(0, shard.expectedReplicaCount() - assignedCount);
    }
    json.writeNumberProperty("active_primary_shards", primaryCount)
        .writeNumberProperty("active_shards", activeCount)
        .writeNumberProperty("relocating_shards", moveCount)
        .writeNumberProperty("initializing_shards", initializingCount)
        .writeNumberProperty("unassigned_shards", unassignedCount);
  }

  private int countInitializing(ShardStatus shard) {
    ShardInfo info = map.findShard(shard.id());
    return info == null
        ? 0
        : (int)
            info.membership().getHosts().stream()
                .filter(host -> map.isReachable(host) && !shard.activeReplicas().contains(host))
                .count();
  }

  private List<ShardStatus> getShards() {
    return indices.stream().flatMap(index -> status.getShards(index.id()).stream()).toList();
  }
}
