package com.kavra.search.benchmark.scaling;

import java.util.HashMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Measures the cost and the result of one rebalancing, from successive answers to {@code GET
 * /_kavra/cluster}. A move copies its partition to every replica of the target, and a new replica
 * copies its shard. Sizes are those of the documents' JSON. Not thread-safe.
 */
final class PlacementMeter {
  private final String index;
  private final Map<String, Long> initialNodeBytes = new HashMap<>();
  private final Map<String, Integer> ownersByPartition = new HashMap<>();
  private final Map<Integer, Set<String>> replicasByShard = new HashMap<>();
  private Map<String, Long> nodeBytes = Map.of();
  private long copiedBytes;

  PlacementMeter(String index) {
    this.index = index;
  }

  void addSample(JsonNode cluster) {
    nodeBytes =
        cluster
            .required("nodes")
            .valueStream()
            .filter(node -> node.required("state").asString().equals("active"))
            .collect(
                Collectors.toMap(
                    node -> node.required("name").asString(),
                    node -> node.required("size_bytes").asLong()));
    if (initialNodeBytes.isEmpty()) {
      initialNodeBytes.putAll(nodeBytes);
    }
    for (JsonNode entry : cluster.required("indices")) {
      if (entry.required("name").asString().equals(index)) {
        entry.required("shards").forEach(this::countNewReplicas);
        entry.required("generations").forEach(this::countMovedPartitions);
      }
    }
  }

  /** Describes the rebalancing since the last call, and starts measuring the next. */
  String finishRebalancing() {
    LongSummaryStatistics sizes =
        nodeBytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    double initialTotalBytes = initialNodeBytes.values().stream().mapToLong(Long::longValue).sum();
    double minimumBytes =
        nodeBytes.keySet().stream()
            .mapToDouble(
                node ->
                    Math.max(
                        0,
                        initialTotalBytes / nodeBytes.size()
                            - initialNodeBytes.getOrDefault(node, 0L)))
            .sum();
    String description =
        String.format(
            Locale.ROOT,
            "copied %.0f MB against a minimum of %.0f MB; the fullest node holds %.3f times the mean",
            copiedBytes / 1e6,
            minimumBytes / 1e6,
            sizes.getMax() / sizes.getAverage());
    initialNodeBytes.clear();
    initialNodeBytes.putAll(nodeBytes);
    copiedBytes = 0;
    return description;
  }

  private void countNewReplicas(JsonNode shard) {
    Set<String> replicas =
        shard
            .required("replicas")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.toSet());
    Set<String> previous = replicasByShard.put(shard.required("id").asInt(), replicas);
    if (previous != null) {
      copiedBytes +=
          replicas.stream().filter(node -> !previous.contains(node)).count()
              * shard.required("size_bytes").asLong();
    }
  }

  private void countMovedPartitions(JsonNode generation) {
    JsonNode owners = generation.required("shards_by_slot");
    long partitionBytes = generation.required("size_bytes").asLong() / owners.size();
    for (int slot = 0; slot < owners.size(); slot++) {
      int owner = owners.get(slot).asInt();
      Integer previous = ownersByPartition.put(generation.required("number") + "/" + slot, owner);
      if (previous != null && previous != owner) {
        copiedBytes += partitionBytes * replicasByShard.getOrDefault(owner, Set.of()).size();
      }
    }
  }
}
