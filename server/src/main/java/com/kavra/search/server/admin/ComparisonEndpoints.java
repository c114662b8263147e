package com.kavra.search.server.admin;

import com.kavra.search.cluster.comparison.ComparisonAdmin;
import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.codec.Json;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Requests and shows the comparisons of each shard's replicas. */
public record ComparisonEndpoints(ComparisonAdmin admin) {
  private static final String PATH = "/_kavra/comparisons";

  public void register(Router router) {
    router.register(
        Route.of(Role.SEARCH, "GET", PATH),
        _ -> admin.getComparisons().thenApply(ComparisonEndpoints::renderReport));
    router.register(
        Route.of(Role.ADMIN, "POST", PATH),
        _ -> admin.requestComparisons().thenApply(ComparisonEndpoints::renderReport));
  }

  private static RestResponse renderReport(ComparisonAdmin.ComparisonReport report) {
    ClusterMap map = report.map();
    ObjectNode json = Json.MAPPER.createObjectNode();
    json.put(
        "completed",
        report.shards().stream()
            .map(ComparisonAdmin.ShardComparison::state)
            .allMatch(state -> state != null && state.phase() == ComparisonState.Phase.IDLE));
    ArrayNode shards = json.putArray("shards");
    for (ComparisonAdmin.ShardComparison comparison : report.shards()) {
      ObjectNode entry =
          shards
              .addObject()
              .put("index", map.getIndex(comparison.shard().indexId()).name())
              .put("shard", comparison.shard().id().value());
      ComparisonState state = comparison.state();
      if (state == null) {
        entry.put("failure", comparison.failure());
        continue;
      }
      entry.put("phase", state.phase().name().toLowerCase(Locale.ROOT));
      if (state.lastResult() != null) {
        entry.set("last_result", renderResult(map, state.lastResult()));
      }
    }
    return RestResponse.ofValue(json);
  }

  private static ObjectNode renderResult(ClusterMap map, ComparisonResult result) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("outcome", result.outcome().name().toLowerCase(Locale.ROOT))
            .put("end_time", Instant.ofEpochMilli(result.endEpochMillis()).toString())
            .put("duration_in_millis", result.durationMillis());
    ArrayNode replicas = json.putArray("replicas");
    for (ComparisonResult.ReplicaDigest replica : result.replicas()) {
      ObjectNode entry = replicas.addObject().put("node", map.getNodeName(replica.node()));
      ContentDigest digest = replica.digest();
      if (digest != null) {
        entry
            .put("documents", digest.documentCount())
            .put("tombstones", digest.tombstoneCount())
            .put("digest", HexFormat.of().toHexDigits(digest.hash()));
      }
    }
    return json;
  }
}
