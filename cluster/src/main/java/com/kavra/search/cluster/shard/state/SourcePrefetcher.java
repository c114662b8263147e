package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.engine.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the disk reads of appended writes, which then overlap with the log's sync and replication.
 * It only warms the page cache, so it may skip any entry. Thread-safe.
 */
final class SourcePrefetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourcePrefetcher.class);

  /** Bounds the threads, and the decoded entries on the heap. */
  private static final int MAX_TASK_COUNT = 4;

  private final Executor executor;
  private final Supplier<@Nullable ShardSnapshot> snapshots;
  private final Semaphore taskPermits = new Semaphore(MAX_TASK_COUNT);

  /** Creates a prefetcher, which releases what it gets from {@code snapshots}. */
  SourcePrefetcher(Executor executor, Supplier<@Nullable ShardSnapshot> snapshots) {
    this.executor = executor;
    this.snapshots = snapshots;
  }

  void prefetchCommands(Supplier<List<byte[]>> commands) {
    if (taskPermits.tryAcquire()) {
      try {
        executor.execute(() -> startReads(commands));
      } catch (RejectedExecutionException _) {
        taskPermits.release();
      }
    }
  }

  private void startReads(Supplier<List<byte[]>> commands) {
    ShardSnapshot snapshot = snapshots.get();
    try {
      if (snapshot != null) {
        List<WriteOperation> operations = decodeOperations(commands.get());
        var _ =
            snapshot
                .engine()
                .loadDocuments(
                    operations.stream().map(WriteOperation::id).toList(),
                    index -> operations.get(index).patchesSource());
      }
    } catch (RuntimeException e) {
      LOGGER.debug("Could not prefetch for a log entry; applying it reports the cause", e);
    } finally {
      taskPermits.release();
      if (snapshot != null) {
        snapshot.engine().release();
      }
    }
  }

  private static List<WriteOperation> decodeOperations(List<byte[]> commands) {
    List<WriteOperation> operations = new ArrayList<>();
    for (byte[] command : commands) {
      if (ShardEntry.decode(command) instanceof ShardEntry.Writes writes) {
        WriteApplier.visitWrites(writes, (_, operation) -> operations.add(operation));
      }
    }
    return operations;
  }
}
