package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Picks the planned moves that can start now. */
public final class MoveScheduler {
  private MoveScheduler() {}

  /**
   * Returns the changes that start those of {@code plannedMoves} whose shards are ready and whose
   * nodes are in fewer than {@code maxMovesPerNode} moves. The partitions of one planned move start
   * together, even past that limit.
   */
  public static List<MapChange> startMoves(
      ClusterMap map, List<PlannedMove> plannedMoves, int maxMovesPerNode, long epochMillis) {
    Map<NodeId, Integer> moveCounts = new HashMap<>();
    for (MoveInfo move : map.getMoves()) {
      getNodes(map, move.source(), move.target())
          .forEach(nodeId -> moveCounts.merge(nodeId, 1, Integer::sum));
    }
    List<MapChange> changes = new ArrayList<>();
    for (PlannedMove move : plannedMoves) {
      ShardInfo source = map.getShard(move.source());
      ShardInfo target = map.getShard(move.target());
      if (target.state() != ShardState.ACTIVE || !isReady(map, source) || !isReady(map, target)) {
        continue;
      }
      List<NodeId> nodes = getNodes(map, move.source(), move.target());
      if (nodes.stream().allMatch(nodeId -> moveCounts.getOrDefault(nodeId, 0) < maxMovesPerNode)) {
        nodes.forEach(nodeId -> moveCounts.merge(nodeId, move.partitions().size(), Integer::sum));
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
