package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.RecoveredGroup;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.recovery.RecoveryMessages.ForceRequest;
import com.kavra.search.cluster.recovery.RecoveryMessages.ReplicaPosition;
import com.kavra.search.cluster.recovery.RecoveryPlan.LostGroup;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Continues lost groups from their best replicas. Its futures complete on the control executor. */
record GroupRecovery(
    NodeEnvironment environment, MapExchange mapSource, ClusterAdmin admin, RecoveryPlan plan) {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRecovery.class);

  /** Long, because a replica may first verify its files and replay its log. */
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The replica from which {@code group} continues, and the others that remain. */
  record Survivor(LostGroup group, ReplicaPosition position, List<ReplicaPosition> peers) {
    NodeId nodeId() {
      return position.nodeId();
    }

    long computeLastIndexOfPeers() {
      return peers.stream().mapToLong(peer -> peer.computeSuppliedIndex(position)).max().orElse(0);
    }

    /** Returns whether the log has an import whose files neither this replica nor a peer has. */
    boolean lacksFiles() {
      long lastIndexOfPeers = computeLastIndexOfPeers();
      return position.pendingImports().stream()
          .anyMatch(
              pending -> !pending.hasFiles() && pending.position().index() > lastIndexOfPeers);
    }

    GroupMembership createMembership() {
      return group.membership().withSoleVoter(nodeId());
    }
  }

  /**
   * Returns the replica with the newest log, or nothing if no complete copy is left. The survivor
   * of an interrupted recovery comes first: its restarted peers may have elected a leader in a
   * higher term.
   */
  CompletableFuture<Optional<Survivor>> selectSurvivor(LostGroup group) {
    return Futures.collectAll(
            group.candidates().stream().map(nodeId -> awaitPosition(nodeId, group)).toList())
        .thenCompose(
            answers -> {
              List<ReplicaPosition> positions =
                  answers.stream()
                      .flatMap(Optional::stream)
                      .sorted(
                          Comparator.comparing(ReplicaPosition::lastEntry)
                              .thenComparingInt(ReplicaPosition::preparedImportCount)
                              .thenComparing(position -> !isDraining(position.nodeId()))
                              .thenComparingLong(ReplicaPosition::appliedIndex)
                              .reversed())
                      .toList();
              if (positions.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              return confirmSurvivor(
                  new Survivor(
                      group, positions.getFirst(), positions.subList(1, positions.size())));
            });
  }

  /** An operator drains the node whose replica is wrong, if the replicas differ. */
  private boolean isDraining(NodeId nodeId) {
    NodeInfo node = mapSource.getMap().findNode(nodeId);
    return node != null && node.state() == NodeState.DRAINING;
  }

  /** Returns nothing if {@code survivor} lacks files that an unreadable replica may have. */
  private CompletableFuture<Optional<Survivor>> confirmSurvivor(Survivor survivor) {
    GroupId groupId = survivor.group().getId();
    String nodeName = mapSource.getMap().getNodeName(survivor.nodeId());
    Stream<NodeId> hosts =
        survivor.lacksFiles()
            ? findOmittedHosts(survivor.group(), survivor.group().candidates())
            : Stream.empty();
    return Futures.collectAll(
            hosts.map(host -> sendRequest(host, RecoveryMessages.SURVEY, true)).toList())
        .thenApply(
            surveys -> {
              if (surveys.stream().anyMatch(survey -> mayReopenReplica(survey, groupId))) {
                LOGGER.warn(
                    "Not continuing {} from node [{}], which lacks files that an unreadable replica may have",
                    groupId,
                    nodeName);
                return Optional.empty();
              }
              LOGGER.warn(
                  "Continuing {} from entry {} of node [{}]",
                  groupId,
                  survivor.position().lastEntry().index(),
                  nodeName);
              return Optional.of(survivor);
            });
  }

  private static boolean mayReopenReplica(RecoveryMessages.Survey survey, GroupId groupId) {
    return !survey.damagedCheckpoints().contains(groupId)
        && survey.closedCopies().stream().noneMatch(copy -> copy.groupId().equals(groupId));
  }

  /** If the peers could elect a second leader, closes all but the best source of a checkpoint. */
  CompletableFuture<Survivor> closeMajorityOfPeers(Survivor survivor) {
    GroupMembership membership = survivor.group().membership();
    if (Stream.of(membership.voters(), membership.nextVoters())
        .noneMatch(
            voters ->
                survivor.peers().stream().filter(peer -> voters.contains(peer.nodeId())).count()
                    > voters.size() / 2)) {
      return completedFuture(survivor);
    }

    ReplicaPosition source =
        Collections.max(
            survivor.peers(),
            Comparator.comparingLong(peer -> peer.computeSuppliedIndex(survivor.position())));
    return closeReplicas(
            survivor,
            survivor.peers().stream()
                .filter(peer -> !peer.equals(source))
                .map(ReplicaPosition::nodeId))
        .thenApply(_ -> new Survivor(survivor.group(), survivor.position(), List.of(source)));
  }

  /**
   * Makes {@code survivor} the only voter, with {@code commands} as its next entries. Repeatable.
   */
  CompletableFuture<Boolean> forceCommands(Survivor survivor, List<ShardCommand> commands) {
    return sendRequest(
        survivor.nodeId(),
        RecoveryMessages.FORCE_SOLE_VOTER,
        new ForceRequest(
            survivor.group().getId(),
            survivor.createMembership().changeNumber(),
            commands.stream()
                .map(
                    command -> ShardEntry.Command.create(command, FeatureVersion.IMPLICIT).encode())
                .toList(),
            survivor.peers().stream().map(ReplicaPosition::nodeId).toList(),
            survivor.computeLastIndexOfPeers()));
  }

  /** Calls {@link #forceCommands} for the last time, and records the new voter in the map. */
  CompletableFuture<Void> continueGroup(Survivor survivor, List<ShardCommand> commands) {
    ShardInfo shard = survivor.group().shard();
    RecoveredGroup recovered =
        new RecoveredGroup(shard == null ? null : shard.id(), survivor.createMembership());
    return forceCommands(survivor, commands)
        .thenCompose(_ -> admin.recordRecovery(plan.expelledNodes(), recovered))
        .thenRunAsync(() -> {}, environment.executor());
  }

  /** Repeats {@code step}, on the control executor, while it fails with a 503. */
  <T> CompletableFuture<T> retryWhileUnavailable(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(step, environment.executor().getMonotonicNanos() + STEP_TIMEOUT.toNanos(), result);
    return result;
  }

  CompletableFuture<Void> awaitAll(Stream<CompletableFuture<?>> steps) {
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(() -> {}, environment.executor());
  }

  <Q, R> CompletableFuture<R> sendRequest(NodeId nodeId, MessageType<Q, R> type, Q request) {
    return environment.askNode(mapSource.getMap(), nodeId, type, request, STEP_TIMEOUT);
  }

  /**
   * Without a known survivor, a shard continues only from a new copy that caught up before a
   * restart.
   */
  private CompletableFuture<Optional<ReplicaPosition>> awaitPosition(
      NodeId nodeId, LostGroup group) {
    CompletableFuture<Optional<ReplicaPosition>> answer =
        retryWhileUnavailable(() -> fetchPosition(nodeId, group.getId()));
    return group.shard() == null || !group.survivors().isEmpty()
        ? answer
        : answer.handle(
            (position, failure) ->
                failure == null ? position.filter(ReplicaPosition::hasCaughtUp) : Optional.empty());
  }

  /**
   * Call it before the first {@link #forceCommands}. If their files became usable, those replicas
   * could elect a second leader, or rejoin with their old logs.
   */
  CompletableFuture<List<Boolean>> closeOmittedReplicas(Survivor survivor) {
    return closeReplicas(
        survivor,
        findOmittedHosts(
            survivor.group(),
            Stream.concat(Stream.of(survivor.position()), survivor.peers().stream())
                .map(ReplicaPosition::nodeId)
                .toList()));
  }

  private Stream<NodeId> findOmittedHosts(LostGroup group, List<NodeId> includedHosts) {
    return group.membership().getHosts().stream()
        .filter(host -> !includedHosts.contains(host) && !plan.expelledNodes().contains(host));
  }

  private CompletableFuture<List<Boolean>> closeReplicas(Survivor survivor, Stream<NodeId> hosts) {
    var request =
        new RecoveryMessages.CloseRequest(
            survivor.group().getId(),
            survivor.createMembership().changeNumber(),
            survivor.nodeId());
    return Futures.collectAll(
        hosts.map(host -> sendRequest(host, RecoveryMessages.CLOSE_REPLICA, request)).toList());
  }

  private <T> void runAttempt(
      Supplier<CompletableFuture<T>> step, long deadlineNanos, CompletableFuture<T> result) {
    SerialExecutor executor = environment.executor();
    CompletableFuture<?> attempt =
        executor
            .submit(step)
            .handleAsync(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else if (KavraException.from(failure).getType() == ErrorType.UNAVAILABLE
                      && executor.getMonotonicNanos() - deadlineNanos < 0) {
                    LOGGER.debug(
                        "Repeating a step of the recovery: {}",
                        KavraException.from(failure).getMessage());
                    executor.schedule(RETRY_DELAY, () -> runAttempt(step, deadlineNanos, result));
                  } else {
                    result.completeExceptionally(failure);
                  }
                  return null;
                },
                executor);
    AsyncSteps.propagateFailure(result, attempt);
  }

  /**
   * A restarted node opens its replicas only once the expelled nodes need not confirm its disk. The
   * planner may remove an empty shard, or an unfinished copy, meanwhile.
   */
  private CompletableFuture<Optional<ReplicaPosition>> fetchPosition(
      NodeId nodeId, GroupId groupId) {
    GroupMembership membership = RecoveryPlan.findMembership(mapSource.getMap(), groupId);
    return membership != null && membership.isHostedBy(nodeId)
        ? sendRequest(nodeId, RecoveryMessages.GET_POSITION, groupId).thenApply(Optional::of)
        : completedFuture(Optional.empty());
  }
}
