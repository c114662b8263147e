package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the joiner and the leaving voter of a group's next step towards its planned voters. */
record VoterStep(
    ClusterMap map,
    GroupMembership membership,
    List<NodeId> plannedVoters,
    List<NodeId> plannedSearchReplicas,
    GroupId groupId,
    ReplicaStates states) {

  /**
   * Returns the next voters with the first of {@code joiners} that gives the most zones, or else
   * with none. Empty if no step is possible without fewer zones or usable copies.
   */
  Optional<List<NodeId>> selectNextVoters(List<NodeId> joiners) {
    List<NodeId> voters = membership.voters();
    return joiners.stream()
        .map(this::addJoiner)
        .flatMap(Optional::stream)
        .min(Comparator.comparingInt(next -> -ZoneCoverage.compute(map, next).zoneCount()))
        .or(() -> removeSpareVoter(voters))
        .filter(next -> !next.equals(voters));
  }

  /**
   * A substitute must add a voter on an active node. If it replaced another substitute, for example
   * because only that keeps the zones, the two would replace each other indefinitely.
   */
  private Optional<List<NodeId>> addJoiner(NodeId joiner) {
    List<NodeId> voters = membership.voters();
    return removeSpareVoter(Stream.concat(voters.stream(), Stream.of(joiner)).toList())
        .filter(
            next ->
                plannedVoters.contains(joiner)
                    || countLastingVoters(next) > countLastingVoters(voters));
  }

  private long countLastingVoters(List<NodeId> voters) {
    return voters.stream()
        .filter(
            voter ->
                plannedVoters.contains(voter)
                    || (VoterPlanner.isActive(map, voter) && canVote(voter)))
        .count();
  }

  /** Gives up a zone only for a voter that stops writes, and not for one that only delays moves. */
  Optional<List<NodeId>> replaceFullVoter(NodeId leaver, NodeId substitute) {
    List<NodeId> next = new ArrayList<>(membership.voters());
    Collections.replaceAll(next, leaver, substitute);
    ZoneCoverage current = ZoneCoverage.compute(map, membership.voters());
    return states.hasReachedColumnLimit(leaver)
            || states.hasLastingFullDisk(leaver)
            || !ZoneCoverage.compute(map, next).isWorseThan(current, current)
        ? Optional.of(next)
        : Optional.empty();
  }

  /** A joiner counts, because it votes only once it has caught up. */
  boolean canVote(NodeId nodeId) {
    return !membership.voters().contains(nodeId)
        || (map.isReachable(nodeId) && states.isUsable(nodeId, groupId));
  }

  /**
   * Returns {@code voters}, less one unplanned voter if it is spare. Empty if each unplanned voter
   * is needed for its zone and {@code voters} are more than planned.
   */
  private Optional<List<NodeId>> removeSpareVoter(List<NodeId> voters) {
    ZoneCoverage current = ZoneCoverage.compute(map, membership.voters());
    ZoneCoverage planned = ZoneCoverage.compute(map, plannedVoters);
    List<NodeId> unplannedVoters =
        membership.voters().stream().filter(voter -> !plannedVoters.contains(voter)).toList();
    Optional<NodeId> leaver =
        unplannedVoters.stream()
            .filter(
                voter ->
                    !ZoneCoverage.compute(map, omitVoter(voters, voter))
                        .isWorseThan(current, planned))
            .min(
                Comparator.comparing(this::canVote)
                    .thenComparing(voter -> VoterPlanner.isActive(map, voter))
                    .thenComparing(voter -> voter.equals(membership.leader())));
    if (leaver.isEmpty() && !unplannedVoters.isEmpty() && voters.size() > plannedVoters.size()) {
      return Optional.empty();
    }
    return Optional.of(
        leaver
            .filter(voter -> isSpare(voters, voter))
            .map(voter -> omitVoter(voters, voter))
            .orElse(voters));
  }

  private boolean isSpare(List<NodeId> voters, NodeId leaver) {
    if (!canVote(leaver)) {
      return voters.size() > plannedVoters.size();
    }
    long spareVoterCount = voters.stream().filter(this::canVote).count() - plannedVoters.size();
    long missingSearchReplicaCount =
        plannedSearchReplicas.stream().filter(host -> !membership.voters().contains(host)).count()
            - membership.searchReplicas().serving().stream()
                .filter(host -> !voters.contains(host) && states.isUsable(host, groupId))
                .count();
    return spareVoterCount
        > (plannedSearchReplicas.contains(leaver) ? 0 : Math.max(0, missingSearchReplicaCount));
  }

  private static List<NodeId> omitVoter(List<NodeId> voters, NodeId leaver) {
    return voters.stream().filter(voter -> !voter.equals(leaver)).toList();
  }
}
