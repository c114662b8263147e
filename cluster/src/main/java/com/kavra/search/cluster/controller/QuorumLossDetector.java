package com.kavra.search.cluster.controller;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.List;
import java.util.Optional;

/**
 * Tells a group that has lost its majority from one that is only out of the controller's reach.
 *
 * <p>Reads and writes need no controller (I1), so nodes that it cannot reach may be serving each
 * other, however long they have been silent and even if another node has taken their name and
 * address: a host name can move to another machine. Only an operator can declare a node gone, by a
 * recovery.
 */
final class QuorumLossDetector {
  private QuorumLossDetector() {}

  /** Returns whether {@code shard} can never again acknowledge a write or pass a read barrier. */
  static boolean isPermanentlyLost(ClusterMap map, ShardInfo shard) {
    return map.isShardAbandoned(shard.id())
        || (!canFormMajority(map, shard.getVoters())
            && !canFormMajority(map, shard.membership().nextVoters()));
  }

  /**
   * Returns whether an unopened index is left to a recovery, whose map may lack only its opening.
   */
  static boolean isAwaitingRecovery(ClusterMap map, IndexId indexId) {
    return map.hasUnfinishedRecovery()
        && map.getShards(indexId).stream().anyMatch(shard -> isPermanentlyLost(map, shard));
  }

  /**
   * Describes a shard of the unopened {@code index} that is no longer worth waiting for, if any.
   */
  static Optional<String> describeLostMajority(ClusterMap map, IndexMetadata index) {
    if (isAwaitingRecovery(map, index.id())) {
      return Optional.empty();
    }
    for (ShardInfo shard : map.getShards(index.id())) {
      List<NodeId> lostVoters =
          shard.getVoters().stream().filter(voter -> isLost(map, voter)).toList();
      if (2 * lostVoters.size() >= shard.getVoters().size()) {
        return Optional.of(
            "shard %s of index [%s] has no majority without the lost nodes %s"
                .formatted(shard.id(), index.name(), map.getSortedNodeNames(lostVoters)));
      }
    }
    return Optional.empty();
  }

  /** A draining node keeps its state however long it is unreachable. */
  private static boolean isLost(ClusterMap map, NodeId nodeId) {
    NodeState state = map.getNode(nodeId).state();
    return state == NodeState.LOST
        || state == NodeState.SUPERSEDED
        || (state == NodeState.DRAINING && !map.isReachable(nodeId))
        || map.getExpelledNodes().contains(nodeId);
  }

  private static boolean canFormMajority(ClusterMap map, List<NodeId> voters) {
    return voters.stream().filter(voter -> !map.getExpelledNodes().contains(voter)).count()
        > voters.size() / 2;
  }
}
