package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.RecoveredGroup;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.recovery.RecoveryMessages.ForceRequest;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.cluster.recovery.RecoveryPlan.LostGroup;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a confirmed plan. After an interruption, a new plan lists what is left to do.
 *
 * <ol>
 *   <li>Every remaining node stores the expelled ids, and stops talking to them.
 *   <li>The metadata group, if it is lost, continues from its best replica or from the newest map.
 *   <li>Each lost shard continues from its best replica, repaired to match that map.
 * </ol>
 *
 * The planner then adds voters as after any failure. Confined to the control executor.
 */
record RecoveryRun(
    NodeEnvironment environment,
    MapExchange mapSource,
    ClusterAdmin admin,
    ShardClient shardClient,
    RecoveryPlan plan,
    Map<NodeId, Survey> surveys) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryRun.class);

  /** Long, because a replica may first verify its files and replay its log. */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private static final LogPosition NO_POSITION = new LogPosition(-1, -1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * Runs the first two steps if the plan has the metadata group, and otherwise the first and the
   * last.
   */
  CompletableFuture<Void> start() {
    MapChange.ExpelNodes expulsion = new MapChange.ExpelNodes(plan.expelledNodes());
    Optional<LostGroup> metadataGroup = plan.findMetadataGroup();
    LOGGER.warn("Expelling the nodes {}", plan.map().getSortedNodeNames(plan.expelledNodes()));
    return Futures.collectAll(
            surveys.keySet().stream()
                .map(nodeId -> sendRequest(nodeId, RecoveryMessages.EXPEL, expulsion))
                .toList())
        .thenCompose(
            _ -> metadataGroup.map(this::recoverMetadataGroup).orElseGet(this::recoverShards));
  }

  private CompletableFuture<Void> cancelDrainsIfNoNodeIsActive() {
    Collection<NodeInfo> nodes = mapSource.getMap().getNodes();
    return nodes.stream().anyMatch(node -> node.state() == NodeState.ACTIVE)
        ? completedFuture(null)
        : admin.cancelDrain(
            nodes.stream()
                .filter(node -> node.state() == NodeState.DRAINING)
                .map(NodeInfo::name)
                .toList());
  }

  private CompletableFuture<Void> recoverMetadataGroup(LostGroup group) {
    if (!group.candidates().isEmpty()) {
      return continueGroup(group, List.of());
    }
    NodeId founder =
        surveys.keySet().stream()
            .filter(nodeId -> !group.membership().isHostedBy(nodeId))
            .findFirst()
            .orElseThrow(
                () ->
                    ErrorType.UNAVAILABLE.createException(
                        "every remaining node has an unusable replica of the metadata group"));
    return sendRequest(founder, RecoveryMessages.BOOTSTRAP_METADATA_GROUP, true)
        .thenCompose(_ -> mapSource.fetchFromPeer(founder))
        .thenCompose(_ -> admin.recordRecovery(plan.expelledNodes(), null));
  }

  /** The targets of moves come last, because they ask their sources how far each move got. */
  private CompletableFuture<Void> recoverShards() {
    return admin
        .recordRecovery(plan.expelledNodes(), null)
        .thenComposeAsync(
            _ ->
                recoverMatchingShards(
                    shard ->
                        mapSource.getMap().getMoves().stream()
                            .noneMatch(move -> move.target().equals(shard.id()))),
            environment.executor())
        .thenComposeAsync(_ -> recoverMatchingShards(_ -> true), environment.executor())
        .thenCompose(_ -> cancelDrainsIfNoNodeIsActive());
  }

  private CompletableFuture<Void> recoverMatchingShards(Predicate<ShardInfo> filter) {
    ClusterMap map = mapSource.getMap();
    List<CompletableFuture<Void>> recoveries = new ArrayList<>();
    for (LostGroup group : RecoveryPlan.findLostGroups(map, plan.expelledNodes(), surveys)) {
      ShardInfo shard = group.shard();
      if (shard != null && !group.survivors().isEmpty() && filter.test(shard)) {
        recoveries.add(
            ShardRepair.settleIncomingMoves(map, shard, shardClient)
                .thenCompose(
                    settled -> continueGroup(group, ShardRepair.createCommands(settled, shard))));
      }
    }
    return CompletableFuture.allOf(recoveries.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> continueGroup(LostGroup group, List<byte[]> commands) {
    long deadlineNanos = environment.executor().getMonotonicNanos() + STEP_TIMEOUT.toNanos();
    return Futures.collectAll(
            group.candidates().stream()
                .map(nodeId -> fetchPosition(nodeId, group.getId(), deadlineNanos))
                .toList())
        .thenCompose(
            positions -> {
              LogPosition newest = Collections.max(positions);
              if (newest.equals(NO_POSITION)) {
                return completedFuture(null);
              }
              NodeId survivor = group.candidates().get(positions.indexOf(newest));
              GroupMembership membership = group.membership().withSoleVoter(survivor);
              LOGGER.warn(
                  "Continuing {} from entry {} of node [{}]",
                  group.getId(),
                  newest.index(),
                  plan.map().getNodeName(survivor));
              RecoveredGroup recovered =
                  new RecoveredGroup(group.shard() == null ? null : group.shard().id(), membership);
              return sendRequest(
                      survivor,
                      RecoveryMessages.FORCE_SOLE_VOTER,
                      new ForceRequest(group.getId(), membership.changeNumber(), commands))
                  .thenCompose(_ -> admin.recordRecovery(plan.expelledNodes(), recovered));
            });
  }

  /** A restarted node opens its replicas only once the expelled nodes need not confirm its disk. */
  private CompletableFuture<LogPosition> fetchPosition(
      NodeId nodeId, GroupId groupId, long deadlineNanos) {
    CompletableFuture<LogPosition> result = new CompletableFuture<>();
    requestPosition(nodeId, groupId, deadlineNanos, result);
    return result;
  }

  private void requestPosition(
      NodeId nodeId, GroupId groupId, long deadlineNanos, CompletableFuture<LogPosition> result) {
    sendRequest(nodeId, RecoveryMessages.GET_POSITION, groupId)
        .whenComplete(
            (position, failure) -> {
              if (failure == null) {
                result.complete(position);
              } else if (!isHosted(groupId, nodeId)) {
                result.complete(NO_POSITION);
              } else if (KavraException.from(failure).getType() == ErrorType.UNAVAILABLE
                  && environment.executor().getMonotonicNanos() - deadlineNanos < 0) {
                environment
                    .executor()
                    .schedule(
                        RETRY_DELAY, () -> requestPosition(nodeId, groupId, deadlineNanos, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  /** The planner may remove an empty shard, or an unfinished copy, during the recovery. */
  private boolean isHosted(GroupId groupId, NodeId nodeId) {
    GroupMembership membership = RecoveryPlan.findMembership(mapSource.getMap(), groupId);
    return membership != null && membership.isHostedBy(nodeId);
  }

  private <Q, R> CompletableFuture<R> sendRequest(
      NodeId nodeId, MessageType<Q, R> type, Q request) {
    return environment.askNode(mapSource.getMap(), nodeId, type, request, STEP_TIMEOUT);
  }
}
