package com.kavra.search.cluster.move;

import com.google.common.base.Throwables;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.replication.GroupStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Exports the partitions of moves that start together in one pass over the source's segments, and
 * runs one pass at a time. Confined to the source's writer thread.
 */
final class ExportBatcher {
  /** A move that waits for a pass. */
  @FunctionalInterface
  interface Participant {
    /**
     * Returns the export of the partition as it is now, or null if the move no longer needs one.
     *
     * @param filesWritten completes when the export's directory is complete
     */
    @Nullable PartitionExport joinPass(CompletableFuture<Void> filesWritten);
  }

  /** The controller starts the moves of a batch within this time. */
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(100);

  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);
  private static final int MAX_PARTITION_COUNT = 24;
  private static final int MIN_FAILURES_BEFORE_TRANSFER = 4;
  private static final int MIN_FAILURES_BEFORE_TAKING_RESERVE = 16;

  private final ShardReplica source;
  private final Queue<Participant> waiting = new ArrayDeque<>();
  private final List<PartitionExport> exports = new ArrayList<>();
  private boolean isPassPending;

  /** The failed passes of one partition since the last success. */
  private int failureCount;

  private @Nullable String lastFailure;

  /** Halved after a failure, since a smaller pass needs less disk space. */
  private int partitionLimit = MAX_PARTITION_COUNT;

  ExportBatcher(ShardReplica source) {
    this.source = source;
  }

  void requestExport(Participant participant) {
    waiting.add(participant);
    if (!isPassPending) {
      isPassPending = true;
      source.scheduleWhileOpen(COLLECTION_DELAY, this::startPass);
    }
  }

  /** Returns why even a single partition could not be exported in the last pass, or null. */
  @Nullable String findFailure() {
    return lastFailure;
  }

  private void startPass() {
    CompletableFuture<Void> filesWritten = new CompletableFuture<>();
    Map<PartitionId, Path> directories = new LinkedHashMap<>();
    exports.removeIf(PartitionExport::isDiscarded);
    while (!waiting.isEmpty() && directories.size() < partitionLimit) {
      PartitionExport export = waiting.remove().joinPass(filesWritten);
      if (export != null) {
        exports.add(export);
        directories.put(export.getPartition(), export.getDirectory());
      }
    }
    if (directories.isEmpty()) {
      isPassPending = false;
      lastFailure = null;
      partitionLimit = MAX_PARTITION_COUNT;
      return;
    }
    var _ =
        CompletableFuture.completedFuture(directories)
            .thenCompose(this::exportPartitions)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    failureCount = 0;
                    lastFailure = null;
                    filesWritten.complete(null);
                  } else {
                    if (directories.size() == 1) {
                      lastFailure =
                          "the source cannot export a partition: "
                              + Throwables.getRootCause(failure);
                      recordSinglePartitionFailure();
                    }
                    partitionLimit = Math.ceilDiv(directories.size(), 2);
                    filesWritten.completeExceptionally(failure);
                  }
                  source.scheduleWhileOpen(
                      failure == null ? Duration.ZERO : FAILURE_DELAY, this::startPass);
                },
                source.getWriterExecutor());
  }

  /**
   * An export takes the write reserve only after merges and downloads have had time to end, and the
   * other voters were asked to lead. Otherwise a nearly full shard could never be moved.
   */
  private CompletableFuture<Void> exportPartitions(Map<PartitionId, Path> directories) {
    ShardEngine engine = source.getStateMachine().getEngine();
    return failureCount < MIN_FAILURES_BEFORE_TAKING_RESERVE
        ? engine.exportLeavingReserve(directories)
        : engine.exportPartitions(directories);
  }

  /**
   * A follower may have more disk space. The intervals double, in case none has enough. Earlier
   * exports are awaited first: they free their space, and a new leader would repeat them, while
   * their targets must keep each download until the move ends.
   */
  private void recordSinglePartitionFailure() {
    if (exports.stream().anyMatch(PartitionExport::isOnDisk)) {
      return;
    }
    GroupStatus status = source.getGroup().getStatus();
    List<NodeId> voters = status.voters();
    if (++failureCount >= MIN_FAILURES_BEFORE_TRANSFER
        && Integer.bitCount(failureCount) == 1
        && status.isLeader()
        && voters.size() > 1) {
      int distance = 1 + Integer.numberOfTrailingZeros(failureCount) % (voters.size() - 1);
      var _ =
          source
              .getGroup()
              .transferLeadership(
                  voters.get((voters.indexOf(status.leader()) + distance) % voters.size()));
    }
  }
}
