package com.kavra.search.cluster.planner;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.List;

/**
 * Explains what keeps a shard from green health, in sentences that stay the same while it lasts.
 */
public final class PlacementProblems {
  private PlacementProblems() {}

  /** Returns the problems of {@code shard}, apart from those of its moves. */
  public static List<String> describeShard(ClusterMap map, ShardInfo shard, ReplicaStates states) {
    GroupId groupId = ShardService.toGroupId(shard.id());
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
    if (shard.getVoters().stream().filter(voter -> VoterPlanner.isActive(map, voter)).count()
            < shard.plannedVoters().size()
        && !shard.membership().isChanging()) {
      for (NodeId joiner : shard.plannedVoters()) {
        if (!shard.getVoters().contains(joiner)
            && states.getColumnUsage().wouldReachLimit(joiner, groupId, shard.getVoters())) {
          problems.add(
              "%s waits for column memory on node [%s], which is planned to copy it"
                  .formatted(formatShard(map, shard), map.getNodeName(joiner)));
        }
      }
    }
    return problems;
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
