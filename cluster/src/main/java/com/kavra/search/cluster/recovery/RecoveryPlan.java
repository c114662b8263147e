package com.kavra.search.cluster.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery would do.
 *
 * @param expelledNodes every member that does not answer
 */
public record RecoveryPlan(
    ClusterMap map,
    List<NodeId> expelledNodes,
    List<LostGroup> groups,
    List<ClosedCopy> closedCopies) {

  /**
   * A replica on {@code host} that an interrupted recovery has closed in favour of {@code
   * survivor}.
   */
  public record ClosedCopy(GroupId groupId, NodeId host, NodeId survivor) {}

  /**
   * A group without a majority, or one whose recovery is unfinished.
   *
   * @param shard null for the metadata group
   * @param survivors the nodes that answer and have a complete copy, even if the map lists a joiner
   * @param candidates those, and the ones that were still copying
   */
  public record LostGroup(
      @Nullable ShardInfo shard,
      GroupMembership membership,
      List<NodeId> survivors,
      List<NodeId> candidates) {
    GroupId getId() {
      return getGroupId(shard);
    }
  }

  static RecoveryPlan create(ClusterMap map, Map<NodeId, Survey> surveys) {
    List<NodeId> silentNodes =
        map.getNodes().stream()
            .map(NodeInfo::id)
            .filter(nodeId -> !surveys.containsKey(nodeId))
            .toList();
    return new RecoveryPlan(
        map,
        silentNodes,
        findLostGroups(map, silentNodes, surveys),
        surveys.values().stream().flatMap(survey -> survey.closedCopies().stream()).toList());
  }

  /**
   * Returns the groups that have no majority without {@code lostNodes}, the metadata group first.
   */
  static List<LostGroup> findLostGroups(
      ClusterMap map, List<NodeId> lostNodes, Map<NodeId, Survey> surveys) {
    BiPredicate<NodeId, GroupId> isUsable =
        (nodeId, groupId) -> {
          Survey survey = surveys.get(nodeId);
          return !lostNodes.contains(nodeId)
              && (survey == null || !survey.unusableReplicas().contains(groupId));
        };
    List<LostGroup> groups = new ArrayList<>();
    checkGroup(map, null, map.getMetadataGroup(), isUsable, surveys).ifPresent(groups::add);
    map.getShards()
        .forEach(
            shard ->
                checkGroup(map, shard, shard.membership(), isUsable, surveys)
                    .ifPresent(groups::add));
    return groups;
  }

  /** Returns whether there is nothing to recover, and no interrupted recovery to finish. */
  public boolean isEmpty() {
    return groups.isEmpty() && !map.hasUnfinishedRecovery();
  }

  public List<ClosedCopy> listClosedCopies(LostGroup group) {
    return closedCopies.stream()
        .filter(
            copy ->
                copy.groupId().equals(group.getId()) && group.membership().isHostedBy(copy.host()))
        .toList();
  }

  Optional<LostGroup> findMetadataGroup() {
    return groups.stream().filter(group -> group.shard() == null).findFirst();
  }

  /**
   * Throws a 409 if this plan would delete a copy on a remaining node, unless {@code confirmed}
   * showed that copy as unusable.
   */
  void checkDeletionsConfirmed(RecoveryPlan confirmed) {
    for (LostGroup group : groups) {
      for (NodeId host : group.membership().getHosts()) {
        if (!group.candidates().isEmpty()
            && !group.candidates().contains(host)
            && !expelledNodes.contains(host)
            && confirmed.groups.stream()
                .noneMatch(
                    earlier ->
                        earlier.getId().equals(group.getId())
                            && !earlier.survivors().contains(host))) {
          throw ErrorType.VERSION_CONFLICT.createException(
              "the copy of %s on node [%s] is unusable, and the recovery would delete it; request the plan again",
              group.getId(), map.getNodeName(host));
        }
      }
    }
  }

  /** Returns a code that changes with anything that the operator is asked to accept. */
  public String computeConfirmationCode() {
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher().putLong(map.getClusterId());
    expelledNodes.forEach(nodeId -> hasher.putLong(nodeId.value()));
    groups.forEach(group -> hasher.putString(group.getId().name() + group.survivors(), UTF_8));
    return hasher.hash().toString();
  }

  private static Optional<LostGroup> checkGroup(
      ClusterMap map,
      @Nullable ShardInfo shard,
      GroupMembership membership,
      BiPredicate<NodeId, GroupId> isUsable,
      Map<NodeId, Survey> surveys) {
    List<NodeId> candidates =
        membership.getHosts().stream()
            .filter(host -> isUsable.test(host, getGroupId(shard)))
            .toList();
    List<NodeId> completeCopies = shard == null ? membership.voters() : shard.getServingReplicas();
    if (shard != null && map.isShardAbandoned(shard.id())) {
      return Optional.of(new LostGroup(shard, membership, List.of(), List.of()));
    }

    GroupId groupId = getGroupId(shard);
    Set<NodeId> damagedNodes =
        Maps.filterValues(surveys, survey -> survey.damagedCheckpoints().contains(groupId))
            .keySet();
    Set<NodeId> caughtUpNodes =
        Maps.filterValues(surveys, survey -> survey.caughtUpGroups().contains(groupId)).keySet();
    List<NodeId> listedCopies = candidates.stream().filter(completeCopies::contains).toList();
    List<NodeId> running =
        candidates.stream().filter(node -> !damagedNodes.contains(node)).toList();
    if (damagedNodes.containsAll(listedCopies.isEmpty() ? candidates : listedCopies)) {
      List<NodeId> joiners = candidates.stream().filter(caughtUpNodes::contains).toList();
      return Optional.of(
          new LostGroup(
              shard, membership, joiners, shard != null && joiners.isEmpty() ? running : joiners));
    }
    List<NodeId> survivors =
        candidates.stream()
            .filter(node -> listedCopies.contains(node) || caughtUpNodes.contains(node))
            .toList();
    Set<NodeId> blockedNodes =
        Maps.filterValues(surveys, survey -> survey.blockedGroups().contains(groupId)).keySet();
    // Each replica waits for a checkpoint or for entries that no other can supply.
    boolean isDeadlocked =
        !survivors.isEmpty() && Sets.union(blockedNodes, damagedNodes).containsAll(survivors);
    boolean isBeingDeleted = shard != null && map.isBeingDeleted(shard.indexId());
    if (isDeadlocked
        || running.stream()
            .map(surveys::get)
            .anyMatch(
                survey ->
                    survey != null
                        && (isForced(survey, groupId, membership)
                            || (!isBeingDeleted && survey.suspendedGroups().contains(groupId))))) {
      return Optional.of(
          new LostGroup(
              shard, membership, running.stream().filter(survivors::contains).toList(), running));
    }

    // During a change, the log may count the joiners beside the old voters, or the reverse.
    boolean mayBeBetweenVoterSets =
        membership.isChanging()
            && surveys.values().stream()
                .noneMatch(survey -> survey.ledGroups().contains(getGroupId(shard)));
    List<NodeId> votingNodes = omitAbstainingNodes(groupId, membership, candidates, surveys);
    long lostMemberCount =
        membership.getVotersAndJoiners().stream()
            .filter(node -> !votingNodes.contains(node))
            .count();
    if (Stream.of(membership.voters(), membership.nextVoters())
        .allMatch(
            voters -> {
              long remainingCount = voters.stream().filter(votingNodes::contains).count();
              return remainingCount > (mayBeBetweenVoterSets ? lostMemberCount : voters.size() / 2);
            })) {
      return Optional.empty();
    }
    return Optional.of(new LostGroup(shard, membership, survivors, candidates));
  }

  /** An abstention ends by itself if every voter remains, or if the group has a leader. */
  private static List<NodeId> omitAbstainingNodes(
      GroupId groupId,
      GroupMembership membership,
      List<NodeId> candidates,
      Map<NodeId, Survey> surveys) {
    if (candidates.containsAll(membership.getVotersAndJoiners())
        || surveys.values().stream().anyMatch(survey -> survey.ledGroups().contains(groupId))) {
      return candidates;
    }

    Set<NodeId> abstainingNodes =
        Maps.filterValues(surveys, survey -> survey.abstainingGroups().contains(groupId)).keySet();
    return candidates.stream().filter(node -> !abstainingNodes.contains(node)).toList();
  }

  /** Returns whether a replica was forced in a recovery that the map lacks. */
  private static boolean isForced(Survey survey, GroupId groupId, GroupMembership membership) {
    return survey.soleVoterGroups().stream()
        .anyMatch(
            group ->
                group.groupId().equals(groupId)
                    && group.changeNumber() >= membership.computeForcedChangeNumber());
  }

  static @Nullable GroupMembership findMembership(ClusterMap map, GroupId groupId) {
    if (groupId.equals(MetadataReplica.GROUP_ID)) {
      return map.getMetadataGroup();
    }
    ShardInfo shard = map.findShard(ShardService.toShardId(groupId));
    return shard == null ? null : shard.membership();
  }

  private static GroupId getGroupId(@Nullable ShardInfo shard) {
    return shard == null ? MetadataReplica.GROUP_ID : ShardService.toGroupId(shard.id());
  }
}
