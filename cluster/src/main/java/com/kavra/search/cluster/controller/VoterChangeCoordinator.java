package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the voter changes that the map lists. Both the old and the new voters host their
 * replicas until the group reports the change final, so no replica is deleted while it counts.
 *
 * <p>If the node being added is gone, the old voters are proposed instead. The group's log decides
 * between the two proposals, and the map records the answer. Confined to the control executor.
 */
final class VoterChangeCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoterChangeCoordinator.class);

  private final ControllerContext context;
  private final NodePoller poller;

  VoterChangeCoordinator(ControllerContext context, NodePoller poller) {
    this.context = context;
    this.poller = poller;
  }

  void reconcile(ClusterMap map) {
    GroupMembership metadataGroup = map.getMetadataGroup();
    if (metadataGroup.isChanging()) {
      startChange(
          MetadataReplica.GROUP_ID,
          metadataGroup,
          context.metadataGroup()::changeVoters,
          (current, voters) ->
              isSameChange(current.getMetadataGroup(), metadataGroup)
                  ? List.of(
                      new MapChange.PutMetadataGroup(current.getMetadataGroup().withVoters(voters)))
                  : List.of());
    }
    for (ShardInfo shard : map.getShards()) {
      if (shard.membership().isChanging()) {
        startChange(
            ShardService.toGroupId(shard.id()),
            shard.membership(),
            (number, voters) -> context.shardClient().changeVoters(shard, number, voters),
            (current, voters) -> planShardVoters(current, shard, voters));
      }
    }
  }

  private void startChange(
      GroupId groupId,
      GroupMembership membership,
      BiFunction<Long, List<NodeId>, CompletableFuture<List<NodeId>>> changeVoters,
      BiFunction<ClusterMap, List<NodeId>, List<MapChange>> planCompletion) {
    List<NodeId> oldVoters = membership.voters();
    List<NodeId> newVoters = membership.nextVoters();

    boolean isAbandoned =
        newVoters.stream()
            .filter(voter -> !oldVoters.contains(voter))
            .anyMatch(voter -> isGone(voter) || context.reports().needsReplacement(voter, groupId));
    context
        .tasks()
        .startTask(
            "%s voters of %s".formatted(isAbandoned ? "restore" : "change", groupId),
            () -> {
              CompletableFuture<List<NodeId>> finalVoters =
                  changeVoters.apply(
                      membership.changeNumber(), isAbandoned ? oldVoters : newVoters);
              return finalVoters.thenComposeAsync(
                  voters -> {
                    LOGGER.info("The voters of {} are now {}", groupId, voters);
                    return context
                        .committer()
                        .commitChanges(map -> planCompletion.apply(map, voters));
                  },
                  context.getExecutor());
            });
  }

  private boolean isGone(NodeId nodeId) {
    NodeState state = context.getMap().getNode(nodeId).state();
    return state == NodeState.LOST
        || state == NodeState.SUPERSEDED
        || poller.getSilence(nodeId).compareTo(context.settings().repairDelay()) > 0;
  }

  private static List<MapChange> planShardVoters(
      ClusterMap map, ShardInfo changedShard, List<NodeId> voters) {
    ShardInfo shard = map.findShard(changedShard.id());
    if (shard == null || !isSameChange(shard.membership(), changedShard.membership())) {
      return List.of();
    }
    ShardInfo updated = shard.withMembership(shard.membership().withVoters(voters));
    return List.of(
        new MapChange.PutShard(
            shard.state() == ShardState.DRAINING ? updated.withPlannedVoters(voters) : updated));
  }

  private static boolean isSameChange(GroupMembership first, GroupMembership second) {
    return first.isChanging() && first.changeNumber() == second.changeNumber();
  }
}
