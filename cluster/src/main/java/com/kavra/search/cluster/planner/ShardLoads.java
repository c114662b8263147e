package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The load of an index's shards and of the nodes planned for them, as partitions are reassigned.
 * Shards are addressed by their position in the list given. Mutable and not thread-safe.
 *
 * <p>The objective is the sum of the squared node loads. Shard loads enter it with a small weight,
 * which decides between shards on the same nodes.
 */
final class ShardLoads {
  private static final double SHARD_LOAD_WEIGHT = 0.001;

  private final int[][] nodesByShard;
  private final double[] nodeLoads;
  private final double[] shardLoads;

  ShardLoads(List<ShardInfo> shards) {
    Map<NodeId, Integer> nodePositions = new HashMap<>();
    nodesByShard = new int[shards.size()][];
    for (int shard = 0; shard < shards.size(); shard++) {
      nodesByShard[shard] =
          shards.get(shard).plannedVoters().stream()
              .mapToInt(nodeId -> nodePositions.computeIfAbsent(nodeId, _ -> nodePositions.size()))
              .toArray();
    }
    nodeLoads = new double[nodePositions.size()];
    shardLoads = new double[shards.size()];
  }

  void addLoad(int shard, double weight) {
    shardLoads[shard] += weight;
    for (int node : nodesByShard[shard]) {
      nodeLoads[node] += weight;
    }
  }

  double getMeanShardLoad() {
    return Arrays.stream(shardLoads).average().orElse(0);
  }

  /** Returns half the rate at which the objective grows with the load of {@code shard}. */
  double getMarginalCost(int shard) {
    double cost = SHARD_LOAD_WEIGHT * shardLoads[shard];
    for (int node : nodesByShard[shard]) {
      cost += nodeLoads[node];
    }
    return cost;
  }

  int findCheapestShard() {
    int cheapestShard = 0;
    double lowestCost = Double.POSITIVE_INFINITY;
    for (int shard = 0; shard < shardLoads.length; shard++) {
      double cost = getMarginalCost(shard);
      if (cost < lowestCost) {
        cheapestShard = shard;
        lowestCost = cost;
      }
    }
    return cheapestShard;
  }

  /**
   * Returns by how much the nodes that only {@code source} uses are fuller than those that only
   * {@code target} uses. Moving less than this weight lowers the objective.
   */
  double computeGap(int source, int target) {
    double distinctNodeCount = nodesByShard[source].length;
    for (int sourceNode : nodesByShard[source]) {
      for (int targetNode : nodesByShard[target]) {
        distinctNodeCount -= sourceNode == targetNode ? 1 : 0;
      }
    }
    return (getMarginalCost(source) - getMarginalCost(target))
        / (distinctNodeCount + SHARD_LOAD_WEIGHT);
  }
}
