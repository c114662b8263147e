package com.kavra.search.model.cluster;

import com.kavra.search.model.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a replication group: a shard, or the metadata group. The group's own log decides
 * who votes; this record tells each node which replicas to host.
 *
 * @param foundingVoters the voters at the start of the log, with the preferred leader first
 * @param removedFounders founding voters that have since been removed, even if added again
 * @param voters the voters after the last completed change, in id order
 * @param nextVoters the voters after the change in progress; equal to {@code voters} if there is
 *     none
 * @param changeNumber how many changes have begun, which identifies the one in progress
 * @param leader the last reported leader; only a hint
 * @param searchReplicas includes a node that is being added as a voter, until it is one
 */
public record GroupMembership(
    List<NodeId> foundingVoters,
    List<NodeId> removedFounders,
    List<NodeId> voters,
    List<NodeId> nextVoters,
    long changeNumber,
    @Nullable NodeId leader,
    SearchReplicas searchReplicas) {

  public GroupMembership {
    foundingVoters = List.copyOf(foundingVoters);
    removedFounders = List.copyOf(removedFounders);
    voters = voters.stream().sorted().toList();
    nextVoters = nextVoters.stream().sorted().toList();
    // Absent from a map of format version 1.
    searchReplicas = Objects.requireNonNullElse(searchReplicas, SearchReplicas.NONE);
  }

  /** Returns the membership of a new group, whose first voter is expected to lead. */
  public static GroupMembership create(List<NodeId> voters) {
    return new GroupMembership(
        voters,
        List.of(),
        voters,
        voters,
        0,
        voters.isEmpty() ? null : voters.getFirst(),
        SearchReplicas.NONE);
  }

  public boolean isChanging() {
    return !voters.equals(nextVoters);
  }

  /** Returns whether {@code nodeId} is one of {@link #getHosts}. */
  public boolean isHostedBy(NodeId nodeId) {
    return voters.contains(nodeId)
        || nextVoters.contains(nodeId)
        || searchReplicas.hosts().contains(nodeId);
  }

  /** Returns the voters, followed by the nodes that are being added. */
  public List<NodeId> getVotersAndJoiners() {
    return Stream.concat(voters.stream(), nextVoters.stream()).distinct().toList();
  }

  /** Returns the voters, the nodes that are being added, and the search replicas. */
  public List<NodeId> getHosts() {
    return Stream.of(voters, nextVoters, searchReplicas.hosts())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the hosts, with the last reported leader first. */
  public List<NodeId> getHostsLeaderFirst() {
    return Stream.concat(Stream.ofNullable(leader), getHosts().stream()).distinct().toList();
  }

  /** Returns the founding voters if {@code nodeId} has been a voter from the start, else none. */
  public List<NodeId> getFoundingVotersFor(NodeId nodeId) {
    return foundingVoters.contains(nodeId) && !removedFounders.contains(nodeId)
        ? foundingVoters
        : List.of();
  }

  public GroupMembership withNextVoters(List<NodeId> newNextVoters) {
    return new GroupMembership(
        foundingVoters,
        removedFounders,
        voters,
        newNextVoters,
        changeNumber + 1,
        leader,
        searchReplicas);
  }

  /** Returns the membership with {@code newVoters} and no change in progress. */
  public GroupMembership withVoters(List<NodeId> newVoters) {
    List<NodeId> newRemovedFounders =
        foundingVoters.stream()
            .filter(founder -> removedFounders.contains(founder) || !newVoters.contains(founder))
            .toList();
    NodeId remainingLeader = leader != null && newVoters.contains(leader) ? leader : null;
    return new GroupMembership(
        foundingVoters,
        newRemovedFounders,
        newVoters,
        newVoters,
        changeNumber,
        remainingLeader,
        searchReplicas.retainHosts(host -> !newVoters.contains(host)));
  }

  /** Returns how often the group was recovered: the upper half of {@code changeNumber}. */
  public long getRecoveryCount() {
    return changeNumber >>> Integer.SIZE;
  }

  /** Returns the change number of the next recovery. */
  public long computeForcedChangeNumber() {
    return (getRecoveryCount() + 1) << Integer.SIZE;
  }

  /**
   * Returns the membership after a recovery. Its change number exceeds any in the survivor's log.
   */
  public GroupMembership withSoleVoter(NodeId survivor) {
    GroupMembership shrunk = withVoters(List.of(survivor));
    return new GroupMembership(
        foundingVoters,
        shrunk.removedFounders,
        shrunk.voters,
        shrunk.voters,
        computeForcedChangeNumber(),
        survivor,
        SearchReplicas.NONE);
  }

  public GroupMembership withLeader(@Nullable NodeId newLeader) {
    return new GroupMembership(
        foundingVoters,
        removedFounders,
        voters,
        nextVoters,
        changeNumber,
        newLeader,
        searchReplicas);
  }

  public GroupMembership withSearchReplicas(SearchReplicas newSearchReplicas) {
    return new GroupMembership(
        foundingVoters,
        removedFounders,
        voters,
        nextVoters,
        changeNumber,
        leader,
        newSearchReplicas);
  }
}
