package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One physical shard of one index.
 *
 * @param plannedVoters where the planner expects the replicas to be, after any number of voter
 *     changes
 * @param plannedSearchReplicas where it expects the copies that do not vote
 */
public record ShardInfo(
    ShardId id,
    IndexId indexId,
    ShardState state,
    GroupMembership membership,
    List<NodeId> plannedVoters,
    List<NodeId> plannedSearchReplicas) {

  public ShardInfo {
    plannedVoters = plannedVoters.stream().sorted().toList();
    // Absent from a map of format version 1.
    plannedSearchReplicas =
        Stream.ofNullable(plannedSearchReplicas).flatMap(List::stream).sorted().toList();
  }

  /** Creates a shard for which no search replica is planned. */
  public ShardInfo(
      ShardId id,
      IndexId indexId,
      ShardState state,
      GroupMembership membership,
      List<NodeId> plannedVoters) {
    this(id, indexId, state, membership, plannedVoters, List.of());
  }

  /** Returns the nodes to which reads are sent: the voters, then the search replicas that serve. */
  public List<NodeId> getServingReplicas() {
    return concatenate(getVoters(), membership.searchReplicas().serving());
  }

  /** Returns the planned voters, then the planned search replicas. */
  public List<NodeId> getPlannedHosts() {
    return concatenate(plannedVoters, plannedSearchReplicas);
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

  /** Returns whether the planned search replicas serve, and no others exist. */
  public boolean hasPlannedSearchReplicas() {
    return membership
        .searchReplicas()
        .equals(new SearchReplicas(plannedSearchReplicas, plannedSearchReplicas));
  }

  public ShardInfo withState(ShardState newState) {
    return new ShardInfo(id, indexId, newState, membership, plannedVoters, plannedSearchReplicas);
  }

  public ShardInfo withMembership(GroupMembership newMembership) {
    return new ShardInfo(id, indexId, state, newMembership, plannedVoters, plannedSearchReplicas);
  }

  public ShardInfo withPlannedVoters(List<NodeId> newPlannedVoters) {
    return withPlannedHosts(newPlannedVoters, plannedSearchReplicas);
  }

  /** Plans a search replica on each of {@code hosts} that is not one of {@code voters}. */
  public ShardInfo withPlannedHosts(List<NodeId> voters, List<NodeId> hosts) {
    return new ShardInfo(
        id,
        indexId,
        state,
        membership,
        voters,
        hosts.stream().filter(host -> !voters.contains(host)).toList());
  }

  private static List<NodeId> concatenate(List<NodeId> first, List<NodeId> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
