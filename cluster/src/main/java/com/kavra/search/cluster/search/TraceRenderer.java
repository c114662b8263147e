package com.kavra.search.cluster.search;

import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import java.util.Locale;
import java.util.Objects;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Describes a {@link SearchTrace} as JSON, for the slow log and for {@code profile}. */
public final class TraceRenderer {
  private TraceRenderer() {}

  /** Returns the time in each phase, and the slowest shard if any has answered. */
  public static ObjectNode renderSummary(SearchTrace trace, ClusterMap map) {
    ObjectNode summary = Json.MAPPER.createObjectNode();
    ObjectNode phases = summary.putObject("phase_time_in_nanos");
    for (SearchTrace.Phase phase : SearchTrace.Phase.values()) {
      phases.put(phase.name().toLowerCase(Locale.ROOT), trace.phaseNanos().getOrDefault(phase, 0L));
    }
    summary
        .put("sub_requests", trace.subRequestCount())
        .put("repeated_requests", trace.repeatedRequestCount());
    if (!trace.queries().isEmpty()) {
      summary.set("slowest_shard", renderQuery(trace.queries().getFirst(), map));
    }
    return summary;
  }

  /** Returns the summary and every sub-request, with the empty lists that typed clients require. */
  public static ObjectNode renderProfile(SearchTrace trace, ClusterMap map) {
    ObjectNode profile = renderSummary(trace, map);
    ArrayNode shards = profile.putArray("shards");
    for (SearchTrace.NodeQuery query : trace.queries()) {
      ObjectNode shard = renderQuery(query, map);
      shard.putArray("searches");
      shard.putArray("aggregations");
      shards.add(shard);
    }
    return profile;
  }

  private static ObjectNode renderQuery(SearchTrace.NodeQuery query, ClusterMap map) {
    ReadTiming timing = query.timing();
    ShardId shardId =
        Objects.requireNonNullElse(timing.slowestShard(), query.shardIds().getFirst());
    ShardInfo shard = map.findShard(shardId);
    String indexName = shard == null ? "" : map.getIndex(shard.indexId()).name();
    ObjectNode node =
        Json.MAPPER
            .createObjectNode()
            .put(
                "id",
                "[%s][%s][%s]".formatted(map.getNodeName(query.nodeId()), indexName, shardId));
    query.shardIds().stream().map(ShardId::value).forEach(node.putArray("shards_in_request")::add);
    return node.put("round_trip_in_nanos", query.roundTripNanos())
        .put("barrier_in_nanos", timing.barrierNanos())
        .put("queue_in_nanos", timing.queueNanos())
        .put("execution_in_nanos", timing.executionNanos());
  }
}
