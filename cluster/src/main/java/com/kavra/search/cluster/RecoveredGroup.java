package com.kavra.search.cluster;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group that continues with one voter.
 *
 * @param shardId null for the metadata group
 */
public record RecoveredGroup(@Nullable ShardId shardId, GroupMembership membership) {

  /** Returns the changes that record this in {@code map}; none if the map has it. */
  public List<MapChange> planChanges(ClusterMap map) {
    if (shardId == null) {
      return isNewerThan(map.getMetadataGroup())
          ? List.of(map.planNewLineage(), new MapChange.PutMetadataGroup(membership))
          : List.of();
    }
    ShardInfo shard = map.findShard(shardId);
    if (shard == null || !isNewerThan(shard.membership())) {
      return List.of();
    }
    ShardInfo recovered = shard.withMembership(membership);
    return List.of(
        new MapChange.PutShard(
            shard.state() == ShardState.DRAINING
                ? recovered.withPlannedVoters(membership.voters())
                : recovered));
  }

  private boolean isNewerThan(GroupMembership other) {
    return membership.changeNumber() > other.changeNumber();
  }
}
