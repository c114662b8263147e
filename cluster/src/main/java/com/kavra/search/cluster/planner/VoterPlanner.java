package com.kavra.search.cluster.planner;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Plans voter changes for shards and for the metadata group, one voter at a time. */
public final class VoterPlanner {
  private static final int SMALL_METADATA_GROUP_SIZE = 3;
  private static final int LARGE_METADATA_GROUP_SIZE = 5;
  private static final int MIN_NODES_FOR_LARGE_METADATA_GROUP = 9;
  static final int MAX_INCOMING_COPIES_PER_NODE = 2;

  private VoterPlanner() {}

  /**
   * Returns the changes that start the next voter change of each group that needs one.
   *
   * @param needsReplacement whether a node's replica of a group is unusable. The node is removed
   *     from the group, and added again when it has deleted the replica.
   */
  public static List<MapChange> startVoterChanges(
      ClusterMap map, BiPredicate<NodeId, GroupId> needsReplacement) {
    List<MapChange> changes = new ArrayList<>();
    planNextVoters(
            map,
            map.getMetadataGroup(),
            planMetadataVoters(map),
            nodeId -> needsReplacement.test(nodeId, MetadataReplica.GROUP_ID),
            _ -> true)
        .ifPresent(membership -> changes.add(new MapChange.PutMetadataGroup(membership)));
    Map<NodeId, Integer> incomingCopyCounts = new HashMap<>();
    map.getShards().forEach(shard -> countIncomingCopies(shard.membership(), incomingCopyCounts));
    for (ShardInfo shard : map.getShards()) {
      planNextVoters(
              map,
              shard.membership(),
              planShardVoters(map, shard),
              nodeId -> needsReplacement.test(nodeId, ShardService.toGroupId(shard.id())),
              nodeId -> incomingCopyCounts.getOrDefault(nodeId, 0) < MAX_INCOMING_COPIES_PER_NODE)
          .ifPresent(
              membership -> {
                countIncomingCopies(membership, incomingCopyCounts);
                changes.add(new MapChange.PutShard(shard.withMembership(membership)));
              });
    }
    return changes;
  }

  /** Returns the voters that the metadata group should have, in id order. */
  public static List<NodeId> planMetadataVoters(ClusterMap map) {
    List<NodeId> voters = map.getMetadataGroup().voters();
    List<NodeInfo> candidates = CandidateNodes.selectCandidates(map, SMALL_METADATA_GROUP_SIZE);
    if (candidates.isEmpty()) {
      return voters;
    }
    int voterCount =
        candidates.size() >= MIN_NODES_FOR_LARGE_METADATA_GROUP
            ? LARGE_METADATA_GROUP_SIZE
            : Math.min(SMALL_METADATA_GROUP_SIZE, candidates.size());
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

  private static boolean isMajority(List<NodeId> voters, Predicate<NodeId> isCounted) {
    return voters.stream().filter(isCounted).count() > voters.size() / 2;
  }

  /** The layout no longer covers a draining shard, whose partitions still need their copies. */
  private static List<NodeId> planShardVoters(ClusterMap map, ShardInfo shard) {
    if (shard.state() != ShardState.DRAINING
        || !map.getRouting(shard.indexId()).getPartitionsByShard().containsKey(shard.id())) {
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
    List<NodeId> repaired =
        Stream.concat(
                survivors.stream(),
                map.getNodes().stream()
                    .filter(node -> node.state() == NodeState.ACTIVE && node.reachable())
                    .map(NodeInfo::id))
            .distinct()
            .limit(voterCount)
            .sorted()
            .toList();
    return repaired.size() == voterCount ? repaired : shard.plannedVoters();
  }

  /** Adds one planned voter, removes one unplanned voter, or swaps the two. */
  private static Optional<GroupMembership> planNextVoters(
      ClusterMap map,
      GroupMembership membership,
      List<NodeId> plannedHosts,
      Predicate<NodeId> needsReplacement,
      Predicate<NodeId> canReceiveCopy) {
    List<NodeId> voters = membership.voters();
    List<NodeId> plannedVoters = plannedHosts.stream().filter(needsReplacement.negate()).toList();
    Predicate<NodeId> canVote = needsReplacement.negate().and(map::isReachable);
    if (membership.isChanging() || voters.equals(plannedVoters) || !isMajority(voters, canVote)) {
      return Optional.empty();
    }
    List<NodeId> nextVoters = new ArrayList<>(voters);
    plannedVoters.stream()
        .filter(
            nodeId ->
                !voters.contains(nodeId) && map.isReachable(nodeId) && canReceiveCopy.test(nodeId))
        .findFirst()
        .ifPresent(nextVoters::add);
    if (nextVoters.size() > plannedVoters.size()) {
      voters.stream()
          .filter(nodeId -> !plannedVoters.contains(nodeId))
          .min(
              Comparator.comparing(canVote::test)
                  .thenComparing(nodeId -> nodeId.equals(membership.leader())))
          .ifPresent(nextVoters::remove);
    }
    return !nextVoters.equals(voters) && isMajority(nextVoters, canVote)
        ? Optional.of(membership.withNextVoters(nextVoters))
        : Optional.empty();
  }

  private static void countIncomingCopies(GroupMembership membership, Map<NodeId, Integer> counts) {
    membership.nextVoters().stream()
        .filter(nodeId -> !membership.voters().contains(nodeId))
        .forEach(nodeId -> counts.merge(nodeId, 1, Integer::sum));
  }
}
