package com.kavra.search.engine.storage.merge;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives an engine's {@link Workload} from periodic samples. Confined to the writer thread. */
public final class WorkloadDetector {
  private record Sample(long nanos, long liveCount, long textChangeCount) {}

  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double MIN_LOADING_GROWTH_PER_SECOND = 4_000;
  private static final double MIN_LOADING_TEXT_CHANGES_PER_SECOND = 20_000;

  /** Fewer searches are probes, or someone who watches a load. */
  private static final double MIN_SERVING_SEARCHES_PER_SECOND = 10;

  /** How long a workload lasts after its last sign. */
  private static final long LOADING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final long EXPORTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MIN_BATCH_PARTITION_COUNT = 16;

  /** A move that takes longer may be waiting for the disk space that a merge frees. */
  private static final long MAX_MOVE_WAIT_NANOS = TimeUnit.MINUTES.toNanos(3);

  private @Nullable Sample previous;
  private boolean hasOutgoingPartitions;
  private boolean hasHiddenPartitions;

  /** How much longer the two conditions above delay merges. Each import or drop renews it. */
  private long remainingMoveWaitNanos = MAX_MOVE_WAIT_NANOS;

  private @Nullable Future<?> lastExport;
  private long remainingLoadingNanos;
  private long remainingExportingNanos;
  private long searchCountSinceSample;
  private boolean hadBacklogSinceSample;
  private volatile boolean isUnsearchedLoad;

  /** Creates a detector, which expects a load if the engine {@code isEmpty}. */
  WorkloadDetector(boolean isEmpty) {
    remainingLoadingNanos = isEmpty ? LOADING_TIMEOUT_NANOS : 0;
  }

  Workload getWorkload() {
    boolean waitsForMoves = remainingMoveWaitNanos > 0;
    if (remainingExportingNanos > 0
        || (lastExport != null && !lastExport.isDone())
        || (waitsForMoves && hasOutgoingPartitions)) {
      return Workload.EXPORTING;
    }
    return remainingLoadingNanos > 0 || (waitsForMoves && hasHiddenPartitions)
        ? Workload.LOADING
        : Workload.SERVING;
  }

  /** Records whether a move will drop partitions, whose documents a merge would write in vain. */
  public void setHasOutgoingPartitions(boolean hasOutgoingPartitions) {
    this.hasOutgoingPartitions = hasOutgoingPartitions;
  }

  /**
   * Records whether reads exclude some partitions. After a merge they would filter each document,
   * and the caches that a warm-up has filled would be gone.
   */
  public void setHasHiddenPartitions(boolean hasHiddenPartitions) {
    if (this.hasHiddenPartitions && !hasHiddenPartitions) {
      // The searches after a cutover need the cores first.
      remainingLoadingNanos = Math.max(remainingLoadingNanos, LOADING_TIMEOUT_NANOS);
    }
    this.hasHiddenPartitions = hasHiddenPartitions;
  }

  /**
   * Returns whether the engine grows fast and serves next to no searches, so that only throughput
   * matters. Thread-safe.
   */
  public boolean isUnsearchedLoad() {
    return isUnsearchedLoad;
  }

  void recordSearches(long searchCount) {
    searchCountSinceSample += searchCount;
  }

  /** Records a backlog of flushes, for which a load may pause for longer than its timeout. */
  void recordBacklog() {
    hadBacklogSinceSample = true;
  }

  /** Records an export, which runs until {@code completion}. */
  public void recordExport(Future<?> completion) {
    lastExport = completion;
  }

  /** Records that {@code partitionCount} partitions were dropped together. */
  public void recordDrop(int partitionCount) {
    remainingExportingNanos = getMoveTimeoutNanos(partitionCount);
    remainingMoveWaitNanos = MAX_MOVE_WAIT_NANOS;
  }

  /** Records that {@code partitionCount} partitions were attached together. */
  public void recordImport(int partitionCount) {
    remainingLoadingNanos = Math.max(remainingLoadingNanos, getMoveTimeoutNanos(partitionCount));
    remainingMoveWaitNanos = MAX_MOVE_WAIT_NANOS;
  }

  /** More moves usually follow a single one, at the pace of their exports. A batch has them all. */
  private static long getMoveTimeoutNanos(int partitionCount) {
    return partitionCount >= MIN_BATCH_PARTITION_COUNT
        ? LOADING_TIMEOUT_NANOS
        : EXPORTING_TIMEOUT_NANOS;
  }

  void recordSample(long nowNanos, long liveCount, long textChangeCount) {
    if (previous != null) {
      long elapsedNanos = nowNanos - previous.nanos;
      if (elapsedNanos < MIN_SAMPLE_INTERVAL_NANOS) {
        return;
      }
      remainingExportingNanos = Math.max(0, remainingExportingNanos - elapsedNanos);
      remainingMoveWaitNanos =
          hasOutgoingPartitions || hasHiddenPartitions
              ? remainingMoveWaitNanos - elapsedNanos
              : MAX_MOVE_WAIT_NANOS;
      double seconds = (double) elapsedNanos / TimeUnit.SECONDS.toNanos(1);
      boolean isGrowing =
          (double) (liveCount - previous.liveCount) > seconds * MIN_LOADING_GROWTH_PER_SECOND
              || (isUnsearchedLoad && hadBacklogSinceSample);
      isUnsearchedLoad =
          isGrowing && (double) searchCountSinceSample < seconds * MIN_SERVING_SEARCHES_PER_SECOND;
      boolean isLoading =
          isGrowing
              || (double) (textChangeCount - previous.textChangeCount)
                  > seconds * MIN_LOADING_TEXT_CHANGES_PER_SECOND;
      remainingLoadingNanos =
          Math.max(isLoading ? LOADING_TIMEOUT_NANOS : 0, remainingLoadingNanos - elapsedNanos);
    }
    searchCountSinceSample = 0;
    hadBacklogSinceSample = false;
    previous = new Sample(nowNanos, liveCount, textChangeCount);
  }
}
