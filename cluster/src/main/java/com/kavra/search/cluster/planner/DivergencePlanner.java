package com.kavra.search.cluster.planner;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.SearchReplicas;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Plans the members of a shard whose replicas differ without a majority. A new copy could spread
 * the wrong content, and a removal could delete the correct one. So the shard only loses the
 * replicas that an operator drains, and those that have no usable files.
 */
record DivergencePlanner(ClusterMap map, ShardInfo shard, ReplicaStates states) {
  /** Returns the next voter change, if one is due and leaves a usable majority. */
  Optional<GroupMembership> planNextVoters() {
    List<NodeId> voters = shard.getVoters();
    if (shard.membership().isChanging() || !hasUsableMajority(voters)) {
      return Optional.empty();
    }
    return voters.stream()
        .filter(this::lacksFiles)
        .findFirst()
        .map(this::listOtherVoters)
        .or(this::planDrain)
        .map(shard.membership()::withNextVoters);
  }

  /** Also ends the copies that have not finished. */
  SearchReplicas planSearchReplicas() {
    SearchReplicas current = shard.membership().searchReplicas();
    return current.retainHosts(
        host ->
            current.serving().contains(host)
                && !lacksFiles(host)
                && !(hasState(host, NodeState.DRAINING) && findRemainingReplica().isPresent()));
  }

  private Optional<List<NodeId>> planDrain() {
    NodeId leaver =
        shard.getVoters().stream()
            .filter(voter -> hasState(voter, NodeState.DRAINING))
            .min(Comparator.comparing(this::isUsable))
            .orElse(null);
    NodeId remainingReplica = findRemainingReplica().orElse(null);
    if (leaver == null || remainingReplica == null) {
      return Optional.empty();
    }
    // A search replica is promoted if no voter would remain. That needs no copy.
    List<NodeId> nextVoters =
        Stream.concat(listOtherVoters(leaver).stream(), Stream.of(remainingReplica))
            .distinct()
            .toList();
    return hasUsableMajority(nextVoters)
        ? Optional.of(nextVoters)
        : shard.getVoters().stream()
            .filter(voter -> hasState(voter, NodeState.LOST) && !isUsable(voter))
            .findFirst()
            .map(this::listOtherVoters);
  }

  /** Returns a usable replica that is not drained, preferably a voter. */
  private Optional<NodeId> findRemainingReplica() {
    return shard.getServingReplicas().stream()
        .filter(host -> hasState(host, NodeState.ACTIVE) && isUsable(host))
        .findFirst();
  }

  private List<NodeId> listOtherVoters(NodeId excludedVoter) {
    return shard.getVoters().stream().filter(voter -> !voter.equals(excludedVoter)).toList();
  }

  private boolean hasUsableMajority(List<NodeId> voters) {
    return VoterPlanner.isMajority(voters, this::isUsable);
  }

  private boolean isUsable(NodeId host) {
    return map.isReachable(host) && states.isUsable(host, ShardService.toGroupId(shard.id()));
  }

  private boolean lacksFiles(NodeId host) {
    return hasState(host, NodeState.SUPERSEDED)
        || states.needsReplacement(host, ShardService.toGroupId(shard.id()));
  }

  private boolean hasState(NodeId host, NodeState state) {
    return map.getNode(host).state() == state;
  }
}
