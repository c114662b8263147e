package com.kavra.search.cluster;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.ShardState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A group that continues with one voter.
 *
 * @param shardId null for the metadata group
 */
public record RecoveredGroup(@Nullable ShardId shardId, GroupMembership membership) {

  /** Returns the change that records this in {@code map}, unless the map has it. */
  public Optional<MapChange> planChange(ClusterMap map) {
    if (shardId == null) {
      return Optional.of(map.getMetadataGroup())
          .filter(this::isNewerThan)
          .map(_ -> new MapChange.PutMetadataGroup(membership));
    }
    return Optional.ofNullable(map.findShard(shardId))
        .filter(shard -> isNewerThan(shard.membership()))
        .map(
            shard ->
                shard.state() == ShardState.DRAINING
                    ? shard.withPlannedVoters(membership.voters())
                    : shard)
        .map(shard -> new MapChange.PutShard(shard.withMembership(membership)));
  }

  private boolean isNewerThan(GroupMembership other) {
    return membership.changeNumber() > other.changeNumber();
  }
}
