package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One physical shard of one index.
 *
 * @param plannedVoters where the planner expects the replicas to be, after any number of voter
 *     changes
 */
public record ShardInfo(
    ShardId id,
    IndexId indexId,
    ShardState state,
    GroupMembership membership,
    List<NodeId> plannedVoters) {

  public ShardInfo {
    plannedVoters = plannedVoters.stream().sorted().toList();
  }

  /** Returns the nodes that hold a voting replica, in id order. */
  public List<NodeId> getVoters() {
    return membership.voters();
  }

  /** Returns the last reported leader, which may be out of date. */
  public @Nullable NodeId getLeader() {
    return membership.leader();
  }

  /** Returns whether the replicas are where the planner expects them. */
  public boolean hasPlannedVoters() {
    return !membership.isChanging() && membership.voters().equals(plannedVoters);
  }

  public ShardInfo withState(ShardState newState) {
    return new ShardInfo(id, indexId, newState, membership, plannedVoters);
  }

  public ShardInfo withMembership(GroupMembership newMembership) {
    return new ShardInfo(id, indexId, state, newMembership, plannedVoters);
  }

  public ShardInfo withPlannedVoters(List<NodeId> newPlannedVoters) {
    return new ShardInfo(id, indexId, state, membership, newPlannedVoters);
  }
}
