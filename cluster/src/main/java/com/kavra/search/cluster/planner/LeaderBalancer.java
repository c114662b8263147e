package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Spreads shard leaders evenly over the nodes. */
public final class LeaderBalancer {
  private LeaderBalancer() {}

  /**
   * Returns the shards whose leader should change, with the new leader of each. Shards that are
   * moving partitions or changing voters are left alone, unless their leader is degraded.
   *
   * @param getActiveReplicas returns the voters of a shard that are up to date
   * @param isDegraded accepts the nodes that should lead nothing while another voter can
   */
  public static SortedMap<ShardId, NodeId> planTransfers(
      ClusterMap map,
      Function<ShardInfo, List<NodeId>> getActiveReplicas,
      Predicate<NodeId> isDegraded) {
    Map<NodeId, Integer> leaderCounts = countLeaders(map);
    Comparator<NodeId> byLeaderCount =
        Comparator.comparingInt(nodeId -> leaderCounts.getOrDefault(nodeId, 0));
    Set<ShardId> movingShards = new HashSet<>();
    map.getMoves().forEach(move -> movingShards.addAll(List.of(move.source(), move.target())));
    SortedMap<ShardId, NodeId> transfers = new TreeMap<>();
    for (ShardInfo shard : map.getShards()) {
      NodeId leader = shard.getLeader();
      if (leader == null) {
        continue;
      }
      NodeId target =
          getActiveReplicas.apply(shard).stream()
              .filter(isDegraded.negate())
              .min(byLeaderCount)
              .orElse(leader);
      boolean improvesBalance =
          shard.state() == ShardState.ACTIVE
              && shard.hasPlannedVoters()
              && !movingShards.contains(shard.id())
              && leaderCounts.getOrDefault(leader, 0) - leaderCounts.getOrDefault(target, 0) >= 2;
      if (improvesBalance || (isDegraded.test(leader) && !target.equals(leader))) {
        leaderCounts.merge(leader, -1, Integer::sum);
        leaderCounts.merge(target, 1, Integer::sum);
        transfers.put(shard.id(), target);
      }
    }
    return transfers;
  }

  /** Returns the number of shards that each node leads. */
  static Map<NodeId, Integer> countLeaders(ClusterMap map) {
    Map<NodeId, Integer> leaderCounts = new HashMap<>();
    map.getShards().stream()
        .map(ShardInfo::getLeader)
        .filter(Objects::nonNull)
        .forEach(leader -> leaderCounts.merge(leader, 1, Integer::sum));
    return leaderCounts;
  }
}
