package com.kavra.search.engine.storage.merge;

import com.google.common.util.concurrent.Futures;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.MergeBudget.FreeDisk;
import com.kavra.search.engine.storage.state.OpenLeaf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The free disk space for an engine's merges. It is measured in the background, because the writer
 * thread does no file I/O. Confined to the writer thread, except for {@link #measure}.
 */
final class FreeDiskMonitor {
  private record Measurement(long freeBytes, long unflushedBytes) {}

  /**
   * A log refuses writes with less free space, or if the unflushed bytes would leave under half.
   */
  private static final long WRITE_RESERVE_BYTES = 64 << 20;

  private final EngineContext context;
  private final LeafSet leaves;
  private Future<?> pendingMeasurement = Futures.immediateVoidFuture();
  private volatile Measurement measurement = new Measurement(0, 0);

  FreeDiskMonitor(EngineContext context, LeafSet leaves) {
    this.context = context;
    this.leaves = leaves;
    measure();
  }

  /** Counts the running downloads as complete. Blocks. Thread-safe. */
  void measure() {
    // Read first, so that bytes that arrive in between count twice and not never.
    long incomingBytes = context.memory().getMergeBudget().getIncomingBytes();
    measurement =
        new Measurement(
            Math.max(0, context.workingDirectory().readFreeBytes() - incomingBytes),
            context.memory().getUnflushedBytes());
  }

  void startMeasurement() {
    if (pendingMeasurement.isDone()) {
      pendingMeasurement = CompletableFuture.runAsync(this::measure, context.backgroundExecutor());
    }
  }

  long getMeasuredBytes() {
    return measurement.freeBytes;
  }

  /** Leaves out the space for the next checkpoints, which are what frees a merge's inputs. */
  FreeDisk getMergeSpace() {
    Measurement current = measurement;
    return new FreeDisk(
        Math.max(0, current.freeBytes - current.unflushedBytes),
        current.freeBytes
            - Math.max(WRITE_RESERVE_BYTES, current.unflushedBytes + WRITE_RESERVE_BYTES / 2));
  }

  /**
   * Returns the space for a rewrite that frees more. It leaves out only this engine's next
   * checkpoint without the dead documents, whose columns would otherwise prevent their own removal.
   */
  FreeDisk getRewriteSpace() {
    long checkpointBytes = 0;
    for (OpenLeaf leaf : leaves.getLeaves()) {
      checkpointBytes +=
          leaf.isBuffered()
              ? leaf.getMemoryBytes()
              : leaf.getMemoryBytes()
                  / leaf.getContent().getDocumentCount()
                  * leaf.getCurrentCount();
    }
    FreeDisk disk = getMergeSpace();
    return new FreeDisk(
        Math.max(disk.usableBytes(), getMeasuredBytes() - checkpointBytes), disk.spareBytes());
  }
}
