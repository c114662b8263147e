package com.kavra.search.cluster.controller.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multimaps;
import com.kavra.search.cluster.controller.context.ControllerContext;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
public final class MoveCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveCoordinator.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Keeps the planner from repeating at once a move whose source lacks the partition. */
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  private final ControllerContext context;
  private final Map<Long, MoveStatus> statuses = new HashMap<>();

  public MoveCoordinator(ControllerContext context) {
    this.context = context;
  }

  /** Returns the changes that record an operator's move, under the next operation id. */
  public List<MapChange> planManualMove(
      ClusterMap map, IndexId indexId, PartitionId partition, ShardId target) {
    ShardId source = validateMove(map, indexId, partition, target);
    context.checkCopiesAgree(map.getShard(source));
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

  public List<MapChange> planAbort(ClusterMap map, long moveId) {
    MoveInfo move = map.findMove(moveId);
    if (move == null) {
      throw ErrorType.NOT_FOUND.createException("no move with id [%d] is in progress", moveId);
    }
    return List.of(
        new MapChange.PutMove(move.withAbortRequested()), planManualPlacement(map, move.indexId()));
  }

  public MoveStatus getStatus(MoveInfo move) {
    return statuses.getOrDefault(
        move.id(), MoveStatus.of(MovePhase.EXPORTING).withFailure(move.failure()));
  }

  public boolean hasFailingMove(ClusterMap map, ShardId source) {
    return map.getMoves().stream()
        .anyMatch(move -> move.source().equals(source) && getStatus(move).failure() != null);
  }

  public void reconcile(ClusterMap map) {
    statuses.keySet().removeIf(moveId -> map.findMove(moveId) == null);
    Map<Object, List<MoveInfo>> groups = new LinkedHashMap<>();
    for (MoveInfo move : map.getMoves()) {
      groups
          .computeIfAbsent(
              combinesMoves(map) ? List.of(move.source(), move.target()) : move.id(),
              _ -> new ArrayList<>())
          .add(move);
    }
    groups.forEach(
        (key, moves) -> context.tasks().startTask("moves " + key, () -> followMoves(map, moves)));
    context.commitIfNeeded("record move failures", this::planFailureRecords);
    context.commitIfNeeded("abort obsolete moves", this::planObsoleteAborts);
  }

  /**
   * A move to a shard that has left the layout keeps that shard, and capacity that others need. A
   * move from a shard whose replicas differ would keep only the leader's content.
   */
  private List<MapChange.PutMove> planObsoleteAborts(ClusterMap map) {
    Map<ShardId, Boolean> isDivergentBySource = new HashMap<>();
    return map.getMoves().stream()
        .filter(
            move ->
                !move.abortRequested()
                    && (map.getShard(move.target()).state() == ShardState.DRAINING
                        || isDivergentBySource.computeIfAbsent(
                            move.source(),
                            source -> context.reports().isDivergent(map.getShard(source)))))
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

  private static boolean combinesMoves(ClusterMap map) {
    return map.getFeatureVersion().isAtLeast(FeatureVersion.V6);
  }

  /**
   * Polls moves with one source and target once, and records those that have ended in one change.
   */
  private CompletableFuture<Void> followMoves(ClusterMap map, List<MoveInfo> group) {
    if (!context.metadataGroup().getStatus().isLeader()) {
      return completedFuture(null);
    }
    List<MoveInfo> moves =
        group.stream().sorted(Comparator.comparing(MoveInfo::abortRequested)).toList();
    // The source may hold the answer for longer than this, until a move ends.
    CompletableFuture<Void> pollInterval = context.awaitDelay(POLL_INTERVAL);
    return pollSource(map, moves)
        .thenComposeAsync(
            answers -> {
              Map<MoveInfo, MovePhase> outcomes = new LinkedHashMap<>();
              for (int index = 0; index < moves.size(); index++) {
                recordStatus(moves.get(index), answers.get(index));
                if (answers.get(index).phase().isFinal()) {
                  outcomes.put(moves.get(index), answers.get(index).phase());
                }
              }
              return outcomes.isEmpty() ? pollInterval : recordOutcomes(outcomes);
            },
            context.getExecutor());
  }

  /** {@code moves} has those with a requested abort last. */
  private CompletableFuture<List<MoveStatus>> pollSource(ClusterMap map, List<MoveInfo> moves) {
    MoveInfo first = moves.getFirst();
    ShardInfo source = map.getShard(first.source());
    ShardInfo target = map.getShard(first.target());
    List<MoveId> ids = moves.stream().map(move -> new MoveId(move.partition(), move.id())).toList();
    if (!combinesMoves(map)) {
      return (first.abortRequested()
              ? context.shardClient().abortMove(source, ids.getFirst())
              : context.shardClient().startMove(source, ids.getFirst(), target))
          .thenApply(List::of);
    }
    int startedCount = (int) moves.stream().filter(move -> !move.abortRequested()).count();
    return context
        .shardClient()
        .controlMoves(
            source, target, ids.subList(0, startedCount), ids.subList(startedCount, ids.size()));
  }

  private void recordStatus(MoveInfo move, MoveStatus status) {
    // A new leader of the source has not tried to export, or polled the target, yet.
    boolean keepsFailure =
        status.failure() == null
            && (status.phase() == MovePhase.EXPORTING
                || (status.phase() == MovePhase.COPYING && status.copiedBytes() == 0));
    statuses.put(move.id(), keepsFailure ? status.withFailure(getStatus(move).failure()) : status);
  }

  private CompletableFuture<Void> recordOutcomes(Map<MoveInfo, MovePhase> outcomes) {
    Multimaps.index(outcomes.keySet(), move -> requireNonNull(outcomes.get(move)))
        .asMap()
        .forEach(
            (phase, moves) -> {
              MoveInfo first = moves.iterator().next();
              LOGGER.info(
                  "Move {} of partition {}{} from shard {} to shard {}: {}",
                  first.id(),
                  first.partition(),
                  moves.size() == 1 ? "" : ", and %d more,".formatted(moves.size() - 1),
                  first.source(),
                  first.target(),
                  phase);
            });
    boolean areAllRefused =
        outcomes.entrySet().stream()
            .allMatch(it -> it.getValue() == MovePhase.ABORTED && !it.getKey().abortRequested());
    return (areAllRefused
            ? context.awaitDelay(REFUSAL_DELAY)
            : CompletableFuture.<Void>completedFuture(null))
        .thenCompose(_ -> context.committer().commitChanges(map -> planOutcomes(map, outcomes)))
        .thenAccept(_ -> {});
  }

  private static List<MapChange> planOutcomes(ClusterMap map, Map<MoveInfo, MovePhase> outcomes) {
    List<MapChange> changes = new ArrayList<>();
    List<Long> completedIds = new ArrayList<>();
    outcomes.forEach(
        (move, phase) -> {
          if (map.findMove(move.id()) == null) {
            return;
          }
          if (phase == MovePhase.COMPLETED && combinesMoves(map)) {
            completedIds.add(move.id());
            return;
          }
          if (phase == MovePhase.COMPLETED) {
            changes.add(
                new MapChange.AssignPartition(move.indexId(), move.partition(), move.target()));
          }
          changes.add(new MapChange.RemoveMove(move.id()));
        });
    if (!completedIds.isEmpty()) {
      changes.add(new MapChange.CompleteMoves(completedIds));
    }
    return changes;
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
