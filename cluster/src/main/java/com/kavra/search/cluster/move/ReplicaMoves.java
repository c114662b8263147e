package com.kavra.search.cluster.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages.MoveRequest;
import com.kavra.search.cluster.shard.state.OutgoingMove;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.files.AsyncSemaphore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The moves that involve one replica. While it leads, it runs a {@link MoveDriver} for each move
 * that its log has begun. Confined to the replica's writer thread.
 */
final class ReplicaMoves {
  private final ShardReplica replica;
  private final MoveContext context;
  private final ImportDownloader downloader;
  private final ExportBatcher batcher;
  private final TargetLinkMonitor linkMonitor;
  private final AsyncSemaphore uploads = new AsyncSemaphore(1);
  private final Map<MoveId, MoveDriver> drivers = new LinkedHashMap<>();
  private final Map<RepeatedExport.Request, CompletableFuture<Void>> repeatedExports =
      new HashMap<>();

  ReplicaMoves(ShardReplica replica, MoveContext context) {
    this.replica = replica;
    this.context = context;
    downloader = new ImportDownloader(replica, context.fileTransfer());
    batcher = new ExportBatcher(replica);
    linkMonitor = new TargetLinkMonitor(replica, context.transport(), drivers.values());
    replica.setWriteThrottle(
        () ->
            !drivers.isEmpty()
                && drivers.values().stream().anyMatch(MoveDriver::shouldDelayWrites));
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
      if (!requireNonNull(drivers.get(move)).isCurrent()) {
        requireNonNull(drivers.remove(move)).stop();
      }
    }
    GroupStatus status = replica.getGroup().getStatus();
    if (replica.isClosed() || !replica.canRunMoves()) {
      return;
    }
    for (OutgoingMove outgoing : replica.getStateMachine().getMetadata().getOutgoingMoves()) {
      if (!drivers.containsKey(outgoing.getId())) {
        MoveDriver driver =
            new MoveDriver(replica, context, batcher, uploads, outgoing, status.term());
        drivers.put(outgoing.getId(), driver);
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
    MovePhase phase = replica.getStateMachine().getMetadata().findSourcePhase(request.move());
    MoveDriver driver = drivers.get(request.move());
    ShardLocation target = request.target();
    if (phase != null
        && driver != null
        && driver.isCurrent()
        && (target != null || phase == MovePhase.ABORTING)) {
      return completedFuture(driver.getStatus(phase));
    }
    ShardCommand command =
        target == null
            ? new ShardCommand.RequestAbort(request.move())
            : new ShardCommand.BeginMove(request.move(), target);
    return replica
        .appendCommand(command)
        .thenApply(result -> MoveStatus.of(((CommandResult.SourceState) result).phase()));
  }
}
