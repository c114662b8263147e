package com.kavra.search.cluster.planner;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plans voter changes for shards and for the metadata group, one voter at a time. */
public final class VoterPlanner {
  private static final int SMALL_METADATA_GROUP_SIZE = 3;
  private static final int LARGE_METADATA_GROUP_SIZE = 5;
  private static final int MIN_NODES_FOR_LARGE_METADATA_GROUP = 9;
  static final int MAX_INCOMING_COPIES_PER_NODE = 2;

  /** Lower, so that copies that keep failing cannot block all others. */
  private static final int MAX_RETRIED_COPIES_PER_NODE = 1;

  private VoterPlanner() {}

  /** Returns the changes that start the next voter change of each group that needs one. */
  public static List<MapChange> startVoterChanges(ClusterMap map, ReplicaStates states) {
    List<MapChange> changes = new ArrayList<>();
    planNextVoters(
            map,
            map.getMetadataGroup(),
            planMetadataVoters(map),
            List.of(),
            MetadataReplica.GROUP_ID,
            states,
            _ -> true)
        .ifPresent(membership -> changes.add(new MapChange.PutMetadataGroup(membership)));
    Map<NodeId, Integer> incomingCopyCounts = new HashMap<>();
    map.getShards().stream()
        .filter(shard -> canMakeProgress(map, shard))
        .forEach(shard -> countIncomingCopies(shard.membership(), incomingCopyCounts));
    // The column usage counts a copy only in the next run.
    Map<NodeId, Integer> loadingCopyCounts = new HashMap<>();
    for (ShardInfo shard : sortRetriesLast(map, states)) {
      if (states.isDivergent(shard)) {
        new DivergencePlanner(map, shard, states)
            .planNextVoters()
            .ifPresent(next -> changes.add(new MapChange.PutShard(shard.withMembership(next))));
        continue;
      }
      GroupId groupId = ShardService.toGroupId(shard.id());
      planNextVoters(
              map,
              shard.membership(),
              planShardVoters(map, shard),
              SearchReplicaPlanner.omitFullHosts(map, shard, states).plannedSearchReplicas(),
              groupId,
              states,
              nodeId ->
                  !loadingCopyCounts.containsKey(nodeId)
                      && incomingCopyCounts.getOrDefault(nodeId, 0)
                          < (states.hasFailedToJoin(nodeId, groupId)
                              ? MAX_RETRIED_COPIES_PER_NODE
                              : MAX_INCOMING_COPIES_PER_NODE))
          .ifPresent(
              membership -> {
                countIncomingCopies(membership, incomingCopyCounts);
                if (states.getColumnUsage().getGroupBytes(groupId) > 0) {
                  countIncomingCopies(membership, loadingCopyCounts);
                }
                changes.add(new MapChange.PutShard(shard.withMembership(membership)));
              });
    }
    return changes;
  }

  /**
   * Returns the voters that the metadata group should have, in id order. It survives as many
   * failures as any index does.
   */
  public static List<NodeId> planMetadataVoters(ClusterMap map) {
    List<NodeId> voters = map.getMetadataGroup().voters();
    int sizeForIndices =
        map.getIndices().stream()
            .mapToInt(IndexMetadata::getVoterCount)
            .reduce(SMALL_METADATA_GROUP_SIZE, Math::max);
    List<NodeInfo> candidates =
        CandidateNodes.selectCandidates(map, roundDownToOdd(sizeForIndices));
    if (candidates.isEmpty()) {
      return voters;
    }
    int sizeForNodes =
        candidates.size() >= MIN_NODES_FOR_LARGE_METADATA_GROUP
            ? LARGE_METADATA_GROUP_SIZE
            : Math.min(SMALL_METADATA_GROUP_SIZE, candidates.size());
    int voterCount =
        Math.max(sizeForNodes, roundDownToOdd(Math.min(sizeForIndices, candidates.size())));
    List<NodeId> reachableFirst =
        candidates.stream()
            .sorted(Comparator.comparing(node -> !node.reachable()))
            .map(NodeInfo::id)
            .toList();
    return new ZoneSpread(candidates, voterCount)
        .selectVoters(Iterables.concat(voters, reachableFirst), voterCount).stream()
            .sorted()
            .toList();
  }

  public static boolean hasReachableMajority(ClusterMap map, List<NodeId> voters) {
    return isMajority(voters, map::isReachable);
  }

  /** The copies and moves of any other shard use no capacity, and may wait indefinitely. */
  static boolean canMakeProgress(ClusterMap map, ShardInfo shard) {
    return !map.isShardAbandoned(shard.id()) && hasReachableMajority(map, shard.getVoters());
  }

  /**
   * Returns whether each planned node votes, or has failed to join and has an active substitute.
   */
  static boolean hasPlannedVotersOrSubstitutes(
      ClusterMap map, ShardInfo shard, ReplicaStates states) {
    List<NodeId> voters = shard.getVoters();
    List<NodeId> plannedVoters = shard.plannedVoters();
    return !shard.membership().isChanging()
        && voters.size() == plannedVoters.size()
        && (voters.equals(plannedVoters) || hasFailedRepair(shard, states))
        && voters.stream()
            .allMatch(nodeId -> plannedVoters.contains(nodeId) || isActive(map, nodeId));
  }

  /** Returns whether planned voters are missing, and each of them has failed to join. */
  static boolean hasFailedRepair(ShardInfo shard, ReplicaStates states) {
    GroupId groupId = ShardService.toGroupId(shard.id());
    return !shard.getVoters().containsAll(shard.plannedVoters())
        && shard.plannedVoters().stream()
            .allMatch(
                nodeId ->
                    shard.getVoters().contains(nodeId) || states.hasFailedToJoin(nodeId, groupId));
  }

  /** Shards that a planned node has failed to join take turns, after the others. */
  private static List<ShardInfo> sortRetriesLast(ClusterMap map, ReplicaStates states) {
    Predicate<ShardInfo> isRetry =
        shard ->
            shard.plannedVoters().stream()
                .anyMatch(
                    nodeId -> states.hasFailedToJoin(nodeId, ShardService.toGroupId(shard.id())));
    return map.getShards().stream()
        .sorted(
            Comparator.comparingInt(
                shard -> isRetry.test(shard) ? (int) shard.membership().changeNumber() : 0))
        .toList();
  }

  /** An even number of voters survives no more failures than one voter fewer. */
  private static int roundDownToOdd(int voterCount) {
    return voterCount % 2 == 0 ? voterCount - 1 : voterCount;
  }

  static boolean isMajority(List<NodeId> voters, Predicate<NodeId> isCounted) {
    return voters.stream().filter(isCounted).count() > voters.size() / 2;
  }

  /** The layout no longer covers a draining shard, whose partitions still need their copies. */
  private static List<NodeId> planShardVoters(ClusterMap map, ShardInfo shard) {
    if (shard.state() != ShardState.DRAINING || !map.isInUse(shard)) {
      return shard.plannedVoters();
    }
    List<NodeId> survivors =
        shard.plannedVoters().stream()
            .map(map::findNode)
            .filter(Objects::nonNull)
            .filter(node -> node.state() == NodeState.ACTIVE || node.state() == NodeState.DRAINING)
            .map(NodeInfo::id)
            .toList();
    int voterCount = Math.max(survivors.size(), map.getIndex(shard.indexId()).getVoterCount());
    List<NodeId> repaired = new ArrayList<>(survivors);
    List<NodeId> candidates =
        rotateJoiners(
                map.getNodes().stream()
                    .filter(node -> node.state() == NodeState.ACTIVE && node.reachable())
                    .map(NodeInfo::id),
                shard.membership())
            .toList();
    while (repaired.size() < voterCount) {
      Predicate<NodeId> isCandidate =
          nodeId -> candidates.contains(nodeId) && !repaired.contains(nodeId);
      Optional<NodeId> joiner =
          candidates.stream()
              .filter(
                  isCandidate.and(ZoneSpread.createSubstituteFilter(map, repaired, isCandidate)))
              .findFirst();
      if (joiner.isEmpty()) {
        return shard.plannedVoters();
      }
      repaired.add(joiner.get());
    }
    return repaired.stream().sorted().toList();
  }

  /**
   * Adds one voter, removes one unplanned voter, or swaps the two. A usable voter leaves only if as
   * many usable voters and copies remain as are planned. A swap counts its joiner, because the
   * group removes the old voter only once the joiner has caught up. No step towards the plan
   * reduces the group's zones, so the joiner and the voter that leaves are chosen as a pair.
   */
  private static Optional<GroupMembership> planNextVoters(
      ClusterMap map,
      GroupMembership membership,
      List<NodeId> plannedVoters,
      List<NodeId> plannedSearchReplicas,
      GroupId groupId,
      ReplicaStates states,
      Predicate<NodeId> canReceiveCopy) {
    List<NodeId> voters = membership.voters();
    Predicate<NodeId> needsReplacement = nodeId -> states.needsReplacement(nodeId, groupId);
    VoterStep step =
        new VoterStep(map, membership, plannedVoters, plannedSearchReplicas, groupId, states);
    Predicate<NodeId> canVote = step::canVote;
    Optional<NodeId> damagedVoter = voters.stream().filter(needsReplacement).findFirst();
    // An empty copy stays current on a full disk, but can download no partition.
    boolean isMoveBlockedByOneDisk =
        voters.stream().filter(states::hasLastingFullDisk).count() == 1
            && isMoveTarget(map, groupId);
    Optional<NodeId> fullVoter =
        voters.stream()
            .filter(
                nodeId ->
                    states.shouldFreeMemory(nodeId, groupId)
                        || (states.hasLastingFullDisk(nodeId)
                            && (!canVote.test(nodeId) || isMoveBlockedByOneDisk)))
            .findFirst();
    if (membership.isChanging()
        || (voters.equals(plannedVoters) && damagedVoter.isEmpty() && fullVoter.isEmpty())
        || !isMajority(voters, canVote)) {
      return Optional.empty();
    }
    if (damagedVoter.isPresent()) {
      List<NodeId> nextVoters = new ArrayList<>(voters);
      nextVoters.remove(damagedVoter.get());
      return Optional.of(membership.withNextVoters(nextVoters));
    }
    // With a substitute in place, a retry can wait until the node has deleted its failed copy.
    boolean lacksVoters =
        voters.stream().filter(nodeId -> isActive(map, nodeId)).count() < plannedVoters.size();
    Predicate<NodeId> isEligible =
        nodeId ->
            !voters.contains(nodeId)
                && (lacksVoters || !states.hasRecentlyFailedToJoin(nodeId, groupId))
                && map.isReachable(nodeId)
                && isActive(map, nodeId)
                && !states.hasFailingDisk(nodeId)
                && !states.getColumnUsage().wouldReachLimit(nodeId, groupId, voters)
                && !needsReplacement.test(nodeId);
    Predicate<NodeId> canJoin = isEligible.and(canReceiveCopy);
    Predicate<NodeId> hasFailedToJoin = nodeId -> states.hasFailedToJoin(nodeId, groupId);
    Predicate<NodeId> canRetry =
        nodeId ->
            plannedVoters.contains(nodeId) || !states.hasRecentlyFailedToJoin(nodeId, groupId);
    Supplier<Optional<NodeId>> findSubstitute =
        () -> {
          List<NodeId> remainingVoters =
              voters.stream()
                  .filter(nodeId -> isActive(map, nodeId) && !fullVoter.equals(Optional.of(nodeId)))
                  .toList();
          Predicate<NodeId> zoneFilter =
              ZoneSpread.createSubstituteFilter(
                  map, remainingVoters, isEligible.and(hasFailedToJoin.negate()));
          return findSubstitute(
              map, membership, canJoin.and(zoneFilter), hasFailedToJoin, canRetry);
        };
    List<NodeId> plannedJoiners =
        rotateJoiners(plannedVoters.stream().filter(canJoin), membership).toList();
    List<NodeId> joiners =
        needsSubstitute(map, voters, plannedVoters, hasFailedToJoin)
            ? findSubstitute.get().stream().toList()
            : plannedJoiners;
    // A planned node that has failed is retried if the substitute would cost a zone.
    return step.selectNextVoters(joiners)
        .or(() -> joiners.isEmpty() ? Optional.empty() : step.selectNextVoters(plannedJoiners))
        .or(
            () ->
                fullVoter.flatMap(
                    leaver ->
                        findSubstitute
                            .get()
                            // A node that is near its limit would soon have to give the copy back.
                            .filter(
                                substitute ->
                                    !states.getColumnUsage().lacksCapacityFor(substitute, groupId))
                            .flatMap(substitute -> step.replaceFullVoter(leaver, substitute))))
        .map(membership::withNextVoters);
  }

  /**
   * Returns whether each missing planned node has failed to join, and the group lacks voters on
   * active nodes. Another node then joins, and stays until a planned one succeeds.
   */
  private static boolean needsSubstitute(
      ClusterMap map,
      List<NodeId> voters,
      List<NodeId> plannedVoters,
      Predicate<NodeId> hasFailedToJoin) {
    return voters.stream()
                .filter(nodeId -> plannedVoters.contains(nodeId) || isActive(map, nodeId))
                .count()
            < plannedVoters.size()
        && plannedVoters.stream().allMatch(hasFailedToJoin.or(voters::contains));
  }

  /**
   * Prefers a node that has not failed to join, and takes search replicas last, because their
   * promotion adds no copy. If all have failed, they take turns with the planned nodes.
   */
  private static Optional<NodeId> findSubstitute(
      ClusterMap map,
      GroupMembership membership,
      Predicate<NodeId> canJoin,
      Predicate<NodeId> hasFailedToJoin,
      Predicate<NodeId> canRetry) {
    List<NodeId> nodes =
        map.getNodes().stream()
            .map(NodeInfo::id)
            .filter(nodeId -> !membership.voters().contains(nodeId))
            .toList();
    return rotateJoiners(nodes.stream().filter(canJoin.and(hasFailedToJoin.negate())), membership)
        .min(Comparator.comparing(membership::isHostedBy))
        .or(
            () ->
                rotateJoiners(nodes.stream(), membership)
                    .filter(canJoin.and(canRetry))
                    .findFirst());
  }

  private static boolean isMoveTarget(ClusterMap map, GroupId groupId) {
    return map.getMoves().stream()
        .anyMatch(move -> ShardService.toGroupId(move.target()).equals(groupId));
  }

  static boolean isActive(ClusterMap map, NodeId nodeId) {
    return map.getNode(nodeId).state() == NodeState.ACTIVE;
  }

  /** Starts with another node at each change, so that one whose copies fail blocks no other. */
  private static Stream<NodeId> rotateJoiners(Stream<NodeId> joiners, GroupMembership membership) {
    List<NodeId> rotated = new ArrayList<>(joiners.toList());
    Collections.rotate(rotated, -(int) membership.changeNumber());
    return rotated.stream();
  }

  private static void countIncomingCopies(GroupMembership membership, Map<NodeId, Integer> counts) {
    membership.nextVoters().stream()
        .filter(nodeId -> !membership.voters().contains(nodeId))
        .forEach(nodeId -> counts.merge(nodeId, 1, Integer::sum));
  }
}
