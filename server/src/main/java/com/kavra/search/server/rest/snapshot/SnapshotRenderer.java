package com.kavra.search.server.rest.snapshot;

import com.kavra.search.cluster.snapshot.ShardProgress;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.cluster.snapshot.repository.SnapshotSummary;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Describes snapshots in the shapes of OpenSearch's API. */
final class SnapshotRenderer {
  private SnapshotRenderer() {}

  static ObjectNode renderSnapshot(SnapshotInfo snapshot) {
    SnapshotSummary summary = snapshot.summary();
    ObjectNode node = renderHeader(snapshot).put("state", snapshot.state().name());
    summary.indexNames().forEach(node.putArray("indices")::add);
    node.putArray("data_streams");
    if (summary.metadata() != null) {
      node.set("metadata", Json.MAPPER.readTree(summary.metadata()));
    }
    if (snapshot.failure() != null) {
      node.put("reason", snapshot.failure());
    }
    node.put("start_time", Instant.ofEpochMilli(summary.startEpochMillis()).toString())
        .put("start_time_in_millis", summary.startEpochMillis())
        .put("end_time", Instant.ofEpochMilli(summary.endEpochMillis()).toString())
        .put("end_time_in_millis", summary.endEpochMillis())
        .put("duration_in_millis", computeDurationMillis(snapshot))
        .putArray("failures");
    return node.set("shards", renderShardCounts(summary.shardCount()));
  }

  static ObjectNode renderRestore(String snapshotName, SnapshotJob.Restore restore) {
    ObjectNode node = Json.MAPPER.createObjectNode().put("snapshot", snapshotName);
    restore.indices().stream()
        .map(index -> index.definition().name())
        .forEach(node.putArray("indices")::add);
    return node.set(
        "shards",
        renderShardCounts(
            restore.indices().stream().mapToInt(index -> index.partitionsByShard().size()).sum()));
  }

  static ObjectNode renderStatus(SnapshotInfo snapshot, List<ShardProgress> shards) {
    ObjectNode node =
        renderHeader(snapshot)
            .put("repository", snapshot.repository().name())
            .put(
                "state",
                snapshot.state() == SnapshotInfo.State.IN_PROGRESS
                    ? "STARTED"
                    : snapshot.state().name());
    putTotals(node, snapshot, shards);
    ObjectNode indices = node.putObject("indices");
    for (String indexName : snapshot.summary().indexNames()) {
      List<ShardProgress> indexShards =
          shards.stream().filter(shard -> shard.indexName().equals(indexName)).toList();
      ObjectNode index = indices.putObject(indexName);
      putTotals(index, snapshot, indexShards);
      ObjectNode shardNodes = index.putObject("shards");
      for (ShardProgress shard : indexShards) {
        shardNodes
            .putObject(Integer.toString(shardNodes.size()))
            .put("stage", shard.isDone() ? "DONE" : "STARTED")
            .set("stats", renderSizes(snapshot, List.of(shard)));
      }
    }
    return node;
  }

  private static ObjectNode renderHeader(SnapshotInfo snapshot) {
    return Json.MAPPER
        .createObjectNode()
        .put("snapshot", snapshot.summary().name())
        .put("uuid", snapshot.summary().id())
        .put("include_global_state", false);
  }

  private static ObjectNode renderShardCounts(int shardCount) {
    return Json.MAPPER
        .createObjectNode()
        .put("total", shardCount)
        .put("failed", 0)
        .put("successful", shardCount);
  }

  private static void putTotals(
      ObjectNode node, SnapshotInfo snapshot, List<ShardProgress> shards) {
    long doneCount = shards.stream().filter(ShardProgress::isDone).count();
    node.putObject("shards_stats")
        .put("initializing", 0)
        .put("started", shards.size() - doneCount)
        .put("finalizing", 0)
        .put("done", doneCount)
        .put("failed", 0)
        .put("total", shards.size());
    node.set("stats", renderSizes(snapshot, shards));
  }

  private static ObjectNode renderSizes(SnapshotInfo snapshot, List<ShardProgress> shards) {
    ObjectNode node = Json.MAPPER.createObjectNode();
    node.putObject("incremental")
        .put("file_count", shards.stream().mapToLong(ShardProgress::copiedFileCount).sum())
        .put("size_in_bytes", shards.stream().mapToLong(ShardProgress::copiedBytes).sum());
    node.putObject("total")
        .put("file_count", shards.stream().mapToLong(ShardProgress::fileCount).sum())
        .put("size_in_bytes", shards.stream().mapToLong(ShardProgress::totalBytes).sum());
    return node.put("start_time_in_millis", snapshot.summary().startEpochMillis())
        .put("time_in_millis", computeDurationMillis(snapshot));
  }

  private static long computeDurationMillis(SnapshotInfo snapshot) {
    long endEpochMillis =
        snapshot.state() == SnapshotInfo.State.IN_PROGRESS
            ? System.currentTimeMillis()
            : snapshot.summary().endEpochMillis();
    return Math.max(0, endEpochMillis - snapshot.summary().startEpochMillis());
  }
}
