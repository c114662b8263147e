package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.PartitionId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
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

  private final ShardReplica source;
  private final Queue<Participant> waiting = new ArrayDeque<>();
  private boolean isPassPending;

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

  private void startPass() {
    CompletableFuture<Void> filesWritten = new CompletableFuture<>();
    Map<PartitionId, Path> directories = new LinkedHashMap<>();
    while (!waiting.isEmpty() && directories.size() < partitionLimit) {
      PartitionExport export = waiting.remove().joinPass(filesWritten);
      if (export != null) {
        directories.put(export.getPartition(), export.getDirectory());
      }
    }
    if (directories.isEmpty()) {
      isPassPending = false;
      partitionLimit = MAX_PARTITION_COUNT;
      return;
    }
    var _ =
        CompletableFuture.completedFuture(directories)
            .thenCompose(source.getStateMachine().getEngine()::exportPartitions)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    filesWritten.complete(null);
                  } else {
                    partitionLimit = Math.ceilDiv(directories.size(), 2);
                    filesWritten.completeExceptionally(failure);
                  }
                  source.scheduleWhileOpen(
                      failure == null ? Duration.ZERO : FAILURE_DELAY, this::startPass);
                },
                source.getWriterExecutor());
  }
}
