package com.kavra.search.cluster.health;

import com.google.common.collect.EvictingQueue;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a shard's leadership to a voter that loses far less CPU time than this node. Every write
 * waits for the leader, but only for the faster follower. This also acts on a loss that is too
 * small, or too common, for {@link SlowNodeDetector} to take the node out of service. See
 * journal/write-latency.md. Confined to the control executor.
 */
final class LeaderRelocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderRelocator.class);

  /** 15% of the time, in the unit of {@link ConditionReport#cpuLoss}. */
  private static final double MIN_MEAN_LOSS = 0.375;

  /** 20 s of samples. A transfer delays writes, so a short loss is not worth one. */
  private static final int SAMPLE_COUNT = 40;

  private static final int SAMPLES_PER_COMPARISON = 4;
  private static final int MIN_COMPARISON_COUNT = 3;
  private static final double MIN_RATIO_TO_SUCCESSOR = 2;

  /** A smaller or busier machine may lose no CPU time, and still be the slower leader. */
  private static final double MIN_SPARE_CORES = 0.5;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final ShardClient shardClient;
  private final Queue<Double> losses = EvictingQueue.create(SAMPLE_COUNT);

  /** The reports of the last consecutive comparisons. */
  private final Queue<Map<NodeId, ConditionReport>> comparisons =
      EvictingQueue.create(MIN_COMPARISON_COUNT);

  private long sampleCount;

  LeaderRelocator(
      NodeEnvironment environment, ClusterMapSource mapSource, ShardClient shardClient) {
    this.environment = environment;
    this.mapSource = mapSource;
    this.shardClient = shardClient;
  }

  /** Records a sample in the unit of {@link ConditionReport#cpuLoss}. */
  void recordCpuLoss(double loss) {
    losses.add(loss);
    if (++sampleCount % SAMPLES_PER_COMPARISON != 0) {
      return;
    }
    ClusterMap map = mapSource.getMap();
    List<NodeInfo> peers =
        listLedShards(map, environment.getLocalNodeId()).stream()
            .flatMap(shard -> shard.getVoters().stream())
            .distinct()
            .filter(voter -> !voter.equals(environment.getLocalNodeId()) && map.isReachable(voter))
            .map(map::getNode)
            .toList();
    if (peers.isEmpty() || computeMeanLoss() < MIN_MEAN_LOSS) {
      comparisons.clear();
      return;
    }
    var _ =
        environment
            .askNodes(peers, ConditionReport.REQUEST, true, REQUEST_TIMEOUT)
            .thenAccept(this::recordComparison);
  }

  private void recordComparison(Map<NodeId, ConditionReport> reports) {
    comparisons.add(reports);
    if (comparisons.size() < MIN_COMPARISON_COUNT) {
      return;
    }
    ClusterMap map = mapSource.getMap();
    List<ShardInfo> ledShards = listLedShards(map, environment.getLocalNodeId());
    for (ShardInfo shard : ledShards) {
      // The controller would undo a transfer to a node that leads as many shards.
      Optional<NodeId> successor =
          shard.getVoters().stream()
              .filter(voter -> MIN_RATIO_TO_SUCCESSOR * findHighestLoss(voter) <= computeMeanLoss())
              .filter(voter -> listLedShards(map, voter).size() < ledShards.size())
              .min(Comparator.comparingDouble(this::findHighestLoss));
      if (successor.isPresent()) {
        transferIfNotBusy(shard, map.getNode(successor.get()));
        return;
      }
    }
  }

  private void transferIfNotBusy(ShardInfo shard, NodeInfo successor) {
    losses.clear();
    comparisons.clear();
    var _ =
        environment
            .askNodes(List.of(successor), PeerCapacity.REQUEST, true, REQUEST_TIMEOUT)
            .thenAccept(
                reports -> {
                  if (reports.values().stream()
                      .anyMatch(report -> report.spareCores() >= MIN_SPARE_CORES)) {
                    transferLeadership(shard, successor.id());
                  }
                });
  }

  private void transferLeadership(ShardInfo shard, NodeId successor) {
    LOGGER.info(
        "Passing the leadership of shard {} to node {}, which loses less CPU time",
        shard.id(),
        successor);
    var _ =
        shardClient
            .transferLeadership(shard, successor)
            .exceptionally(
                failure -> {
                  LOGGER.debug(
                      "Node {} did not take over shard {}", successor, shard.id(), failure);
                  return null;
                });
  }

  /** Missing samples count as no loss. */
  private double computeMeanLoss() {
    return losses.stream().mapToDouble(Double::doubleValue).sum() / SAMPLE_COUNT;
  }

  /** Returns infinity for a node that was silent or not healthy in any comparison. */
  private double findHighestLoss(NodeId node) {
    return comparisons.stream()
        .map(reports -> reports.get(node))
        .mapToDouble(
            report ->
                report == null || report.condition() != NodeCondition.HEALTHY
                    ? Double.POSITIVE_INFINITY
                    : report.cpuLoss().highest())
        .max()
        .orElseThrow();
  }

  private static List<ShardInfo> listLedShards(ClusterMap map, NodeId node) {
    return map.getShards().stream().filter(shard -> node.equals(shard.getLeader())).toList();
  }
}
