package com.kavra.search.cluster.planner;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Explains what keeps a shard from green health, in sentences that stay the same while it lasts.
 */
public final class PlacementProblems {
  private PlacementProblems() {}

  /** Returns the problems of {@code shard}, apart from those of its moves. */
  public static List<String> describeShard(ClusterMap map, ShardInfo shard, ReplicaStates states) {
    List<String> problems = new ArrayList<>();
    for (NodeId voter : shard.getVoters()) {
      if (states.hasReachedColumnLimit(voter)) {
        problems.add(
            "Node [%s] has reached its column limit, so its shards refuse new documents"
                .formatted(map.getNodeName(voter)));
      }
    }
    if (lacksZoneSpread(map, shard.getVoters(), shard.plannedVoters())) {
      problems.add("%s would not survive the loss of one zone".formatted(formatShard(map, shard)));
    }
    for (NodeId joiner : listMissingVoters(shard)) {
      if (isRefusedByColumnLimit(map, shard, joiner, states)) {
        problems.add(
            "%s waits for column memory on node [%s], which is planned to copy it"
                .formatted(formatShard(map, shard), map.getNodeName(joiner)));
      }
    }
    return problems;
  }

  /** Returns the planned voters whose copy {@code shard} needs, and which get none for now. */
  public static List<NodeId> listRefusedJoiners(
      ClusterMap map, ShardInfo shard, ReplicaStates states) {
    return listMissingVoters(shard).stream()
        .filter(
            joiner ->
                isRefusedByColumnLimit(map, shard, joiner, states)
                    || hasFailedToCopy(joiner, ShardService.toGroupId(shard.id()), states))
        .toList();
  }

  /**
   * Returns the planned voters without the column memory for {@code shard}, if other active nodes
   * hold all its copies. The plan ends there, and continues once those have the memory.
   */
  public static List<NodeId> listSubstitutedVoters(
      ClusterMap map, ShardInfo shard, ReplicaStates states) {
    return shard.membership().isChanging() || lacksActiveVoters(map, shard)
        ? List.of()
        : listMissingVoters(shard).stream()
            .filter(joiner -> states.lacksMemoryFor(joiner, ShardService.toGroupId(shard.id())))
            .toList();
  }

  /** Explains the planned voters that {@code shard} lacks. Other nodes may hold those copies. */
  public static List<String> describeMissingVoters(
      ClusterMap map, ShardInfo shard, ReplicaStates states) {
    return Stream.concat(
            listMissingVoters(shard).stream()
                .filter(
                    joiner -> hasFailedToCopy(joiner, ShardService.toGroupId(shard.id()), states))
                .map(
                    joiner ->
                        "%s waits for node [%s], which lacks the disk space or has failed to copy it; see that node's log"
                            .formatted(formatShard(map, shard), map.getNodeName(joiner))),
            listSubstitutedVoters(map, shard, states).stream()
                .map(
                    joiner ->
                        "%s is planned on node [%s], which lacks the column memory, so another node keeps that copy"
                            .formatted(formatShard(map, shard), map.getNodeName(joiner))))
        .toList();
  }

  public static String describeFailingMove(ClusterMap map, MoveInfo move) {
    return "%s waits to move partitions to shard %s: %s"
        .formatted(formatShard(map, map.getShard(move.source())), move.target(), move.failure());
  }

  public static String describeFullDisk(ClusterMap map, NodeId nodeId) {
    return "Node [%s] lacks its disk reserve, without which on most voters a shard refuses writes"
        .formatted(map.getNodeName(nodeId));
  }

  private static List<NodeId> listMissingVoters(ShardInfo shard) {
    return shard.plannedVoters().stream()
        .filter(node -> !shard.getVoters().contains(node))
        .toList();
  }

  private static boolean lacksActiveVoters(ClusterMap map, ShardInfo shard) {
    return shard.getVoters().stream().filter(voter -> VoterPlanner.isActive(map, voter)).count()
        < shard.plannedVoters().size();
  }

  private static boolean isRefusedByColumnLimit(
      ClusterMap map, ShardInfo shard, NodeId joiner, ReplicaStates states) {
    return lacksActiveVoters(map, shard)
        && !shard.membership().isChanging()
        && states
            .getColumnUsage()
            .wouldReachLimit(joiner, ShardService.toGroupId(shard.id()), shard.getVoters());
  }

  private static boolean hasFailedToCopy(NodeId joiner, GroupId groupId, ReplicaStates states) {
    return states.hasFailedToJoin(joiner, groupId) && !states.lacksMemoryFor(joiner, groupId);
  }

  public static String describeMove(ClusterMap map, BlockedMove move) {
    return "%s waits for column memory on node [%s] to receive partitions"
        .formatted(formatShard(map, map.getShard(move.target())), map.getNodeName(move.voter()));
  }

  /**
   * Returns whether {@code plannedVoters} survive the loss of any zone, and {@code voters} do not.
   */
  public static boolean lacksZoneSpread(
      ClusterMap map, List<NodeId> voters, List<NodeId> plannedVoters) {
    return !voters.equals(plannedVoters)
        && ZoneCoverage.compute(map, plannedVoters).survivesZoneLoss()
        && !ZoneCoverage.compute(map, voters).survivesZoneLoss();
  }

  private static String formatShard(ClusterMap map, ShardInfo shard) {
    return "Shard %s of index [%s]".formatted(shard.id(), map.getIndex(shard.indexId()).name());
  }
}
