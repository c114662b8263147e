package com.kavra.search.cluster.health;

import com.google.common.collect.Streams;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * This node's report beside those of its peers.
 *
 * @param peerReports lacks the peers that did not answer
 */
record PeerComparison(
    ClusterMap map,
    NodeId localNode,
    ConditionReport localReport,
    Map<NodeId, ConditionReport> peerReports) {

  private static final int MIN_PEER_COUNT = 2;
  private static final double MIN_RATIO_TO_PEERS = 2;

  /** One in this many nodes of a group may be out of service, and at least one. */
  private static final int NODES_PER_EXCLUSION = 3;

  /** Returns {@code node}, the nodes that share a shard with it, and the metadata voters. */
  static List<NodeId> listComparedNodes(ClusterMap map, NodeId node) {
    return Streams.concat(
            Stream.of(node),
            listShardPeers(map, node).stream(),
            map.getMetadataGroup().voters().stream())
        .distinct()
        .toList();
  }

  /** Returns the other nodes that serve a shard of {@code node}. */
  static List<NodeId> listShardPeers(ClusterMap map, NodeId node) {
    return streamShards(map, node)
        .flatMap(shard -> shard.getServingReplicas().stream())
        .filter(peer -> !peer.equals(node))
        .distinct()
        .toList();
  }

  /**
   * Returns whether some resource has reached {@code threshold} here, and is faster on most peers.
   */
  boolean isOutlier(double threshold) {
    return isOutlier(ConditionReport::cpuLoss, threshold)
        || isOutlier(ConditionReport::syncTime, threshold);
  }

  /** Returns whether this node has reached the limit of CPU loss, and most peers lose less. */
  boolean isCpuOutlier() {
    return isOutlier(ConditionReport::cpuLoss, 1);
  }

  /** Like {@link #isCpuOutlier}, for the lost share of the time that each node has asked for. */
  boolean isRequestedCpuOutlier() {
    return isOutlier(ConditionReport::getRequestedCpuLoss, 1);
  }

  /** Returns whether enough of its peers, and of each shard's copies, serve without this node. */
  boolean allowsExclusion() {
    return allowsExclusionFrom(listComparedNodes(map, localNode))
        && streamShards(map, localNode)
            .allMatch(
                shard ->
                    allowsExclusionFrom(shard.getVoters())
                        && allowsExclusionFrom(shard.getServingReplicas()));
  }

  private boolean isOutlier(
      Function<ConditionReport, ConditionReport.Range> getRange, double threshold) {
    double lowest = getRange.apply(localReport).lowest();
    long fasterCount =
        peerReports.values().stream()
            .filter(peer -> MIN_RATIO_TO_PEERS * getRange.apply(peer).highest() <= lowest)
            .count();
    return peerReports.size() >= MIN_PEER_COUNT
        && lowest >= threshold
        && fasterCount > peerReports.size() / 2;
  }

  private boolean allowsExclusionFrom(List<NodeId> group) {
    return !group.contains(localNode)
        || group.stream().filter(node -> !node.equals(localNode) && hasPrecedence(node)).count()
            < Math.max(1, group.size() / NODES_PER_EXCLUSION);
  }

  /**
   * Returns whether {@code peer} counts against the limit before this node. Of two nodes that
   * become slow together, the one with the higher id stays in service, or returns at its next
   * check.
   */
  private boolean hasPrecedence(NodeId peer) {
    boolean isExcluded = localReport.condition() == NodeCondition.SLOW;
    ConditionReport report = peerReports.get(peer);
    if (report == null) {
      // A stall of this node can be the cause of the timeout.
      return !isExcluded || !map.isReachable(peer);
    }
    boolean hasLowerId = peer.compareTo(localNode) < 0;
    return switch (report.condition()) {
      case COLD, STOPPING -> true;
      case SLOW -> !isExcluded || hasLowerId;
      case HEALTHY -> !isExcluded && hasLowerId && isAsSlowAsThisNode(report);
    };
  }

  private boolean isAsSlowAsThisNode(ConditionReport report) {
    return report.computeSlowness()
        >= Math.max(1, localReport.computeSlowness() / MIN_RATIO_TO_PEERS);
  }

  private static Stream<ShardInfo> streamShards(ClusterMap map, NodeId node) {
    return map.getShards().stream().filter(shard -> shard.getServingReplicas().contains(node));
  }
}
