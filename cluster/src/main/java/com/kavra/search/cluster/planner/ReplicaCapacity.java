package com.kavra.search.cluster.planner;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;

/**
 * Keeps the replicas of each node within the number that its memory holds, which only Ratis limits.
 */
public final class ReplicaCapacity {
  private ReplicaCapacity() {}

  /** Throws a 400 if {@code newMap} has a new shard on a node that has no memory for it. */
  public static void checkNewShards(ClusterMap oldMap, ClusterMap newMap, ReplicaStates states) {
    if (newMap.getNextShardId().equals(oldMap.getNextShardId())) {
      return;
    }
    Multiset<NodeId> oldCounts = countReplicas(oldMap);
    countReplicas(newMap)
        .forEachEntry(
            (nodeId, count) -> {
              if (count > oldCounts.count(nodeId) && count > states.getMaxReplicaCount(nodeId)) {
                throw ErrorType.VALIDATION.createException(
                    "node [%s] would hold %d replicas, but its direct memory holds the logs of %d; raise its heap size or -XX:MaxDirectMemorySize",
                    newMap.getNodeName(nodeId), count, states.getMaxReplicaCount(nodeId));
              }
            });
  }

  /** Counts the replicas of each node, with those that it is still copying. */
  static Multiset<NodeId> countReplicas(ClusterMap map) {
    Multiset<NodeId> counts = LinkedHashMultiset.create(map.getMetadataGroup().getHosts());
    map.getShards().forEach(shard -> counts.addAll(shard.membership().getHosts()));
    return counts;
  }
}
