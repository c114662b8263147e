package com.kavra.search.cluster.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Picks the planned moves that can start now. */
public final class MoveScheduler {
  /** The most moves in which one node, and all nodes of one host, take part at a time. */
  public record Limits(int maxMovesPerNode, int maxMovesPerHost) {}

  private final ClusterMap map;
  private final Multiset<NodeId> movesByNode = HashMultiset.create();
  private final Multiset<String> movesByHost = HashMultiset.create();

  private MoveScheduler(ClusterMap map) {
    this.map = map;
    map.getMoves().forEach(move -> countMoves(getNodes(map, move.source(), move.target()), 1));
  }

  /**
   * Returns the changes that start those of {@code plannedMoves} whose shards are ready and whose
   * nodes and hosts are below {@code limits}. The partitions of one planned move start together,
   * even past the limits.
   */
  public static List<MapChange> startMoves(
      ClusterMap map, List<PlannedMove> plannedMoves, Limits limits, long epochMillis) {
    MoveScheduler scheduler = new MoveScheduler(map);
    List<MapChange> changes = new ArrayList<>();
    for (PlannedMove move : plannedMoves) {
      ShardInfo source = map.getShard(move.source());
      ShardInfo target = map.getShard(move.target());
      if (target.state() != ShardState.ACTIVE || !isReady(map, source) || !isReady(map, target)) {
        continue;
      }
      List<NodeId> nodes = getNodes(map, move.source(), move.target());
      if (nodes.stream().allMatch(nodeId -> scheduler.hasCapacity(nodeId, limits))) {
        scheduler.countMoves(nodes, move.partitions().size());
        for (PartitionId partition : move.partitions()) {
          long moveId = map.getNextOperationId() + changes.size();
          changes.add(
              new MapChange.PutMove(
                  new MoveInfo(
                      moveId,
                      source.indexId(),
                      partition,
                      source.id(),
                      target.id(),
                      epochMillis,
                      false)));
        }
      }
    }
    return changes;
  }

  private boolean hasCapacity(NodeId nodeId, Limits limits) {
    return movesByNode.count(nodeId) < limits.maxMovesPerNode()
        && movesByHost.count(getHost(nodeId)) < limits.maxMovesPerHost();
  }

  private void countMoves(List<NodeId> nodes, int moveCount) {
    nodes.forEach(nodeId -> movesByNode.add(nodeId, moveCount));
    nodes.stream().map(this::getHost).distinct().forEach(host -> movesByHost.add(host, moveCount));
  }

  private String getHost(NodeId nodeId) {
    return map.getNode(nodeId).host();
  }

  /** Voter changes go first, because they restore redundancy. */
  private static boolean isReady(ClusterMap map, ShardInfo shard) {
    return shard.hasPlannedVoters() && VoterPlanner.hasReachableMajority(map, shard.getVoters());
  }

  private static List<NodeId> getNodes(ClusterMap map, ShardId source, ShardId target) {
    return Stream.of(source, target)
        .flatMap(shardId -> map.getShard(shardId).getVoters().stream())
        .distinct()
        .toList();
  }
}
