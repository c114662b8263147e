package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;

/**
 * Decides when a planned shard's replicas open. A node compiles much of its code when it opens its
 * first replica, so a layout that started all its shards at once would saturate a host with many
 * nodes. The controller and the nodes apply this one rule to the map.
 */
public final class CreationPacing {
  private static final int MAX_CREATIONS_PER_HOST = 2;

  private CreationPacing() {}

  /**
   * Returns whether {@code shard} waits for earlier shards on the host of its first voter. The
   * shards of a new index never wait, because a client does.
   */
  public static boolean isDeferred(ClusterMap map, ShardInfo shard) {
    if (shard.state() != ShardState.CREATING || !map.getIndex(shard.indexId()).open()) {
      return false;
    }
    NodeId firstVoter = shard.getVoters().getFirst();
    long earlierCount =
        map.getShards(shard.indexId()).stream()
            .filter(other -> other.state() == ShardState.CREATING)
            .filter(other -> other.id().compareTo(shard.id()) < 0)
            .filter(other -> map.isSameHost(other.getVoters().getFirst(), firstVoter))
            .count();
    return earlierCount >= MAX_CREATIONS_PER_HOST;
  }
}
