package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import java.util.List;

/** Partitions cannot move to {@code target}, because its {@code voter} lacks the column memory. */
public record BlockedMove(ShardId target, NodeId voter) {
  /** Returns what blocks {@code plannedMoves}, unless running moves may still free memory. */
  public static List<BlockedMove> findAll(
      ClusterMap map, List<PlannedMove> plannedMoves, ReplicaStates states, GenerationSizes sizes) {
    if (plannedMoves.isEmpty()
        || map.getMoves().stream().anyMatch(move -> move.failure() == null)) {
      return List.of();
    }
    MoveMemory memory = new MoveMemory(map, states.getColumnUsage(), sizes, plannedMoves);
    return plannedMoves.stream()
        .flatMap(
            move ->
                memory.listBlockingVoters(move).stream()
                    .map(voter -> new BlockedMove(move.target(), voter)))
        .distinct()
        .toList();
  }
}
