package com.kavra.search.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tells reads when the fence of a replica's partitions has ended. A read during a fence takes three
 * rounds, which take cores from the cutover, and its first filter of partitions discards the
 * compiled code of all searches. See journal/cutover-under-traffic.md.
 */
final class FenceWait {
  /** A fence that lasts longer has met a fault, and no read waits for the rest of it. */
  private static final Duration MAX_DURATION = Duration.ofMillis(250);

  private final SerialExecutor writerExecutor;
  private volatile CompletableFuture<Void> end = completedFuture(null);
  private boolean wasFenced;

  FenceWait(SerialExecutor writerExecutor) {
    this.writerExecutor = writerExecutor;
  }

  /** Thread-safe. */
  CompletableFuture<Void> getEnd() {
    return end;
  }

  /** Called on the writer thread, after a snapshot with {@code table} was published. */
  void recordTable(PartitionTable table) {
    boolean isFenced = table.getFencedCount() > 0;
    if (isFenced && !wasFenced) {
      CompletableFuture<Void> newEnd = new CompletableFuture<>();
      writerExecutor.schedule(MAX_DURATION, () -> newEnd.complete(null));
      end = newEnd;
    } else if (!isFenced && wasFenced) {
      CompletableFuture<Void> oldEnd = end;
      // The acknowledgement of the entry that has ended the fence goes first.
      writerExecutor.execute(() -> oldEnd.complete(null));
    }
    wasFenced = isFenced;
  }
}
