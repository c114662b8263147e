package com.kavra.search.benchmark.scaling;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The history of the cluster map, built from answers to {@code GET /_kavra/cluster}. Thread-safe.
 */
public final class ClusterTimeline {
  /**
   * The cluster at one time.
   *
   * @param movedPartitionCount the changes of a partition's shard since the first sample
   */
  public record Sample(
      double seconds,
      int nodeCount,
      int nodesWithDataCount,
      int generationCount,
      int movedPartitionCount,
      boolean isRebalancing) {}

  private final String index;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, JsonNode> ownersByPartition = new HashMap<>();
  private int movedPartitionCount;

  ClusterTimeline(String index) {
    this.index = index;
  }

  synchronized Sample addSample(double seconds, JsonNode cluster) {
    List<JsonNode> nodes =
        cluster
            .required("nodes")
            .valueStream()
            .filter(
                node ->
                    node.required("reachable").asBoolean() && !node.required("drained").asBoolean())
            .toList();
    long nodesWithDataCount =
        nodes.stream().filter(node -> node.required("replica_count").asInt() > 0).count();
    JsonNode generations =
        cluster
            .required("indices")
            .valueStream()
            .filter(entry -> entry.required("name").asString().equals(index))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("the cluster map has no index " + index))
            .required("generations");
    generations.forEach(this::countMoves);
    Sample sample =
        new Sample(
            seconds,
            nodes.size(),
            (int) nodesWithDataCount,
            generations.size(),
            movedPartitionCount,
            cluster.required("rebalancing").asBoolean());
    samples.add(sample);
    return sample;
  }

  synchronized List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  private void countMoves(JsonNode generation) {
    JsonNode owners = generation.required("shards_by_slot");
    for (int slot = 0; slot < owners.size(); slot++) {
      JsonNode previous =
          ownersByPartition.put(generation.required("number") + "/" + slot, owners.get(slot));
      if (previous != null && !previous.equals(owners.get(slot))) {
        movedPartitionCount++;
      }
    }
  }
}
