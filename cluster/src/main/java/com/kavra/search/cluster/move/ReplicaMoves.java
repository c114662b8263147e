package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages.MoveRequest;
import com.kavra.search.cluster.shard.protocol.ShardMessages.MoveStatuses;
import com.kavra.search.cluster.shard.state.OutgoingMove;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The moves that involve one replica. While it leads, it runs a {@link MoveDriver} for each move
 * that its log has begun. Confined to the replica's writer thread.
 */
final class ReplicaMoves {
  /** The longest wait of a poll for the end of a move, for each {@link #MOVES_PER_POLL_DELAY}. */
  private static final Duration POLL_DELAY = Duration.ofMillis(200);

  private static final int MOVES_PER_POLL_DELAY = 512;

  /** Keeps the wait well below the timeout of a poll. */
  private static final int MAX_POLL_DELAY_COUNT = 4;

  /**
   * In this time the controller aborts the moves whose target now has fewer zones than the source.
   */
  private static final long VOTER_CHANGE_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final ShardReplica replica;
  private final MoveContext context;
  private final ImportDownloader downloader;
  private final ExportBatcher batcher;
  private final TargetLinkMonitor linkMonitor;
  private final StepBatcher singleSteps;
  private final StepBatcher combinedSteps;
  private final Map<ShardId, TargetChannel> channelsByTarget = new HashMap<>();

  /** Those of {@link #drivers}. */
  private Set<TargetChannel> channels = new HashSet<>();

  private final Map<MoveId, MoveDriver> drivers = new LinkedHashMap<>();
  private final Map<RepeatedExport.Request, CompletableFuture<Void>> repeatedExports =
      new HashMap<>();

  private Set<NodeId> lastVoters = Set.of();
  private long earliestFenceNanos;

  /** Completes when the next move ends. */
  private CompletableFuture<Void> nextMoveEnd = new CompletableFuture<>();

  ReplicaMoves(ShardReplica replica, MoveContext context) {
    this.replica = replica;
    this.context = context;
    earliestFenceNanos = replica.getWriterExecutor().getMonotonicNanos();
    downloader = new ImportDownloader(replica, context.fileTransfer());
    batcher = new ExportBatcher(replica, context);
    singleSteps =
        new StepBatcher(
            replica.getWriterExecutor(), replica::appendCommand, /* isEnabled= */ false);
    combinedSteps =
        new StepBatcher(replica.getWriterExecutor(), replica::appendCommand, /* isEnabled= */ true);
    linkMonitor = new TargetLinkMonitor(replica, context.transport(), drivers.values());
    replica.setWriteThrottle(this::shouldDelayWrites);
  }

  ImportDownloader getDownloader() {
    return downloader;
  }

  /** Answers {@link RepeatedExport#TYPE}. Each outcome is reported once. */
  CompletableFuture<Boolean> pollRepeatedExport(RepeatedExport.Request request) {
    CompletableFuture<Void> copy =
        repeatedExports.computeIfAbsent(
            request, _ -> new RepeatedExport(replica, context, request).copyFiles());
    if (!copy.isDone()) {
      return completedFuture(false);
    }
    repeatedExports.remove(request);
    return copy.thenApply(_ -> true);
  }

  /** Starts and stops drivers and downloads to match the log and the leadership. */
  void reconcileMoves() {
    downloader.cancelObsoleteStagings();
    for (MoveId move : List.copyOf(drivers.keySet())) {
      MoveDriver driver = requireNonNull(drivers.get(move));
      if (driver.isCurrent()) {
        driver.checkAbort();
      } else {
        drivers.remove(move);
        driver.stop();
        nextMoveEnd.complete(null);
      }
    }
    nextMoveEnd = nextMoveEnd.isDone() ? new CompletableFuture<>() : nextMoveEnd;
    channels =
        drivers.values().stream()
            .map(MoveDriver::getChannel)
            .collect(Collectors.toCollection(HashSet::new));
    channelsByTarget.values().retainAll(channels);
    if (drivers.isEmpty()) {
      batcher.resetGroupLimit();
    }
    GroupStatus status = replica.getGroup().getStatus();
    recordVoters(Set.copyOf(status.voters()));
    if (replica.isClosed() || !replica.canRunMoves()) {
      return;
    }
    for (OutgoingMove outgoing : replica.getStateMachine().getMetadata().getOutgoingMoves()) {
      if (!drivers.containsKey(outgoing.getId())) {
        MoveDriver driver =
            new MoveDriver(
                replica,
                context,
                batcher,
                getSourceSteps(),
                getChannel(outgoing),
                outgoing,
                status.term());
        drivers.put(outgoing.getId(), driver);
        channels.add(driver.getChannel());
        driver.start();
      }
    }
    linkMonitor.scheduleCheck();
  }

  /**
   * Answers a poll from the driver's progress. Anything that decides something goes through the
   * log.
   */
  CompletableFuture<MoveStatus> controlMove(MoveRequest request) {
    replica.checkMovesEnabled();
    MovePhase phase = findRunningPhase(request);
    if (phase != null) {
      return completedFuture(requireNonNull(drivers.get(request.move())).getStatus(phase));
    }
    ShardLocation target = request.target();
    ShardCommand.SourceCommand command =
        target == null
            ? new ShardCommand.RequestAbort(request.move())
            : new ShardCommand.BeginMove(request.move(), target);
    return getSourceSteps().submitStep(command).thenApply(state -> MoveStatus.of(state.phase()));
  }

  /**
   * Until the map has a cutover, each search is redirected, so the end of a move is answered at
   * once.
   */
  CompletableFuture<MoveStatuses> controlMoves(List<MoveRequest> requests) {
    CompletableFuture<Void> delay =
        requests.stream().allMatch(request -> findRunningPhase(request) != null)
            ? nextMoveEnd.copy()
            : completedFuture(null);
    replica
        .getWriterExecutor()
        .schedule(
            POLL_DELAY.multipliedBy(
                Math.min(1 + requests.size() / MOVES_PER_POLL_DELAY, MAX_POLL_DELAY_COUNT)),
            () -> delay.complete(null));
    return delay
        .thenComposeAsync(
            _ -> Futures.collectAll(requests.stream().map(this::controlMove).toList()),
            replica.getWriterExecutor())
        .thenApply(MoveStatuses::new);
  }

  /** Returns null if {@code request} needs a log entry. */
  private @Nullable MovePhase findRunningPhase(MoveRequest request) {
    MovePhase phase = replica.getStateMachine().getMetadata().findSourcePhase(request.move());
    MoveDriver driver = drivers.get(request.move());
    return phase != null
            && driver != null
            && driver.isCurrent()
            && (request.target() != null || phase == MovePhase.ABORTING)
        ? phase
        : null;
  }

  private void recordVoters(Set<NodeId> voters) {
    if (!lastVoters.isEmpty() && !voters.equals(lastVoters)) {
      earliestFenceNanos =
          replica.getWriterExecutor().getMonotonicNanos() + VOTER_CHANGE_DELAY_NANOS;
    }
    lastVoters = voters;
  }

  private boolean hasRecentVoterChange() {
    return replica.getWriterExecutor().getMonotonicNanos() - earliestFenceNanos < 0;
  }

  /** Runs for each log entry. */
  private boolean shouldDelayWrites() {
    for (TargetChannel channel : channels) {
      if (channel.cutover.shouldDelayWrites()) {
        return true;
      }
    }
    return false;
  }

  private TargetChannel getChannel(OutgoingMove outgoing) {
    ShardLocation target =
        requireNonNull(
            replica
                .getStateMachine()
                .getMetadata()
                .getPartitions()
                .getState(outgoing.getId().partition())
                .successor());
    return combinesMoves()
        ? channelsByTarget.computeIfAbsent(
            target.shardId(),
            _ ->
                new TargetChannel(
                    replica, target, context, /* isShared= */ true, this::hasRecentVoterChange))
        : new TargetChannel(
            replica, target, context, /* isShared= */ false, this::hasRecentVoterChange);
  }

  private StepBatcher getSourceSteps() {
    return combinesMoves() ? combinedSteps : singleSteps;
  }

  private boolean combinesMoves() {
    return replica.getStateMachine().getMetadata().getFeatureVersion().isAtLeast(FeatureVersion.V6);
  }
}
