package com.kavra.search.cluster.membership;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;

/** What a cluster map shows of the copies that have taken over from a removed replica. */
enum ReplicaSuccession {
  /** A voter is reachable, or the group is not a shard of the map. */
  REPLACED,

  /** No voter is reachable, so the removed replica may be the last copy. */
  UNKNOWN,

  /** A recovery has found no intact copy. */
  LOST;

  static ReplicaSuccession assessGroup(GroupId groupId, ClusterMap map) {
    for (ShardInfo shard : map.getShards()) {
      if (ShardService.toGroupId(shard.id()).equals(groupId)) {
        if (map.isShardAbandoned(shard.id())) {
          return LOST;
        }
        return shard.getVoters().stream().anyMatch(map::isReachable) ? REPLACED : UNKNOWN;
      }
    }
    return REPLACED;
  }
}
