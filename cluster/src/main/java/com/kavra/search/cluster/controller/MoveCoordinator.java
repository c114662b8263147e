package com.kavra.search.cluster.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the moves that the map lists, follows them, and records each outcome. The source shard
 * drives a move, so it continues while there is no controller (I10). Confined to the control
 * executor.
 */
final class MoveCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveCoordinator.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Keeps the planner from repeating at once a move whose source lacks the partition. */
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  private final ControllerContext context;
  private final Map<Long, MoveStatus> statuses = new HashMap<>();

  MoveCoordinator(ControllerContext context) {
    this.context = context;
  }

  /** Returns the changes that record an operator's move, under the next operation id. */
  List<MapChange> planManualMove(
      ClusterMap map, IndexId indexId, PartitionId partition, ShardId target) {
    ShardId source = validateMove(map, indexId, partition, target);
    new DivergenceGuard(context).checkCopiesAgree(map.getShard(source));
    return List.of(
        new MapChange.PutMove(
            new MoveInfo(
                map.getNextOperationId(),
                indexId,
                partition,
                source,
                target,
                context.getExecutor().getEpochMillis(),
                false)),
        planManualPlacement(map, indexId));
  }

  List<MapChange> planAbort(ClusterMap map, long moveId) {
    MoveInfo move = map.findMove(moveId);
    if (move == null) {
      throw ErrorType.NOT_FOUND.createException("no move with id [%d] is in progress", moveId);
    }
    return List.of(
        new MapChange.PutMove(move.withAbortRequested()), planManualPlacement(map, move.indexId()));
  }

  MoveStatus getStatus(MoveInfo move) {
    return statuses.getOrDefault(
        move.id(), MoveStatus.of(MovePhase.EXPORTING).withFailure(move.failure()));
  }

  boolean hasFailingMove(ClusterMap map, ShardId source) {
    return map.getMoves().stream()
        .anyMatch(move -> move.source().equals(source) && getStatus(move).failure() != null);
  }

  void reconcile(ClusterMap map) {
    statuses.keySet().removeIf(moveId -> map.findMove(moveId) == null);
    map.getMoves()
        .forEach(
            move -> context.tasks().startTask("move " + move.id(), () -> followMove(move.id())));
    context.commitIfNeeded("record move failures", this::planFailureRecords);
    context.commitIfNeeded("abort obsolete moves", this::planObsoleteAborts);
  }

  /**
   * A move to a shard that has left the layout keeps that shard, and capacity that others need. A
   * move from a shard whose replicas differ would keep only the leader's content.
   */
  private List<MapChange.PutMove> planObsoleteAborts(ClusterMap map) {
    return map.getMoves().stream()
        .filter(
            move ->
                !move.abortRequested()
                    && (map.getShard(move.target()).state() == ShardState.DRAINING
                        || context.reports().isDivergent(map.getShard(move.source()))))
        .map(move -> new MapChange.PutMove(move.withAbortRequested()))
        .toList();
  }

  /** Records only that a failure starts or ends, because its text may change with each retry. */
  private List<MapChange.PutMove> planFailureRecords(ClusterMap map) {
    return map.getMoves().stream()
        .filter(move -> (move.failure() == null) != (getStatus(move).failure() == null))
        .map(move -> new MapChange.PutMove(move.withFailure(getStatus(move).failure())))
        .toList();
  }

  private CompletableFuture<Void> followMove(long moveId) {
    ClusterMap map = context.getMap();
    MoveInfo move = map.findMove(moveId);
    if (move == null || !context.metadataGroup().getStatus().isLeader()) {
      return completedFuture(null);
    }
    ShardInfo source = map.getShard(move.source());
    MoveId id = new MoveId(move.partition(), move.id());
    CompletableFuture<MoveStatus> reply =
        move.abortRequested()
            ? context.shardClient().abortMove(source, id)
            : context.shardClient().startMove(source, id, map.getShard(move.target()));
    return reply.thenComposeAsync(
        status -> {
          // A new leader of the source has not tried to export, or polled the target, yet.
          boolean keepsFailure =
              status.failure() == null
                  && (status.phase() == MovePhase.EXPORTING
                      || (status.phase() == MovePhase.COPYING && status.copiedBytes() == 0));
          statuses.put(
              moveId, keepsFailure ? status.withFailure(getStatus(move).failure()) : status);
          if (!status.phase().isFinal()) {
            return context.awaitDelay(POLL_INTERVAL);
          }
          LOGGER.info(
              "Move {} of partition {} from shard {} to shard {}: {}",
              moveId,
              move.partition(),
              move.source(),
              move.target(),
              status.phase());
          CompletableFuture<Void> delay =
              status.phase() == MovePhase.ABORTED && !move.abortRequested()
                  ? context.awaitDelay(REFUSAL_DELAY)
                  : completedFuture(null);
          return delay
              .thenCompose(
                  _ ->
                      context
                          .committer()
                          .commitChanges(current -> planOutcome(current, move, status.phase())))
              .thenAccept(_ -> {});
        },
        context.getExecutor());
  }

  private static List<MapChange> planOutcome(ClusterMap map, MoveInfo move, MovePhase phase) {
    if (map.findMove(move.id()) == null) {
      return List.of();
    }
    MapChange removal = new MapChange.RemoveMove(move.id());
    return phase == MovePhase.COMPLETED
        ? List.of(
            new MapChange.AssignPartition(move.indexId(), move.partition(), move.target()), removal)
        : List.of(removal);
  }

  private static MapChange planManualPlacement(ClusterMap map, IndexId indexId) {
    return new MapChange.PutPlacement(indexId, map.getPlacement(indexId).asManual());
  }

  /** Returns the partition's owner, or throws a 4xx if it cannot move to {@code target} now. */
  private static ShardId validateMove(
      ClusterMap map, IndexId indexId, PartitionId partition, ShardId target) {
    Generation generation = map.getRouting(indexId).findGeneration(partition.generation());
    if (generation == null || partition.slot() >= generation.shardsBySlot().size()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the index has no partition with generation [%d] and slot [%d]",
          partition.generation(), partition.slot());
    }
    if (generation.state() == GenerationState.OPENING
        || generation.state() == GenerationState.RETIRING) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "generation [%d] is %s", generation.number(), generation.state());
    }
    ShardInfo targetShard = map.findShard(target);
    if (targetShard == null
        || !targetShard.indexId().equals(indexId)
        || targetShard.state() != ShardState.ACTIVE) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "target_shard [%s] is not an active shard of the index", target);
    }
    ShardId source = generation.getShard(partition.slot());
    if (source.equals(target)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "partition [%s] is already on target_shard [%s]", partition, target);
    }
    if (map.getMoves().stream()
        .anyMatch(move -> move.indexId().equals(indexId) && move.partition().equals(partition))) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "partition [%s] is already moving", partition);
    }
    return source;
  }
}
