package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * Finds the {@linkplain SearchTask#computeShape shapes} whose long slices take over a quarter of
 * the workers' time. Their tasks may each be too short to be demoted, yet fill the queue by whose
 * length all shapes are shed. Thread-safe.
 */
public final class FloodDetector {
  private static final double TOLERATED_SHARE = 0.25;

  /** A burst that occupies all workers for this long is tolerated. One sample cannot exceed it. */
  private static final long TOLERATED_BURST_NANOS = Duration.ofMillis(5).toNanos();

  private static final long THRESHOLD_NANOS = (long) (TOLERATED_BURST_NANOS / TOLERATED_SHARE);
  private static final long MAX_LEVEL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int SHAPE_SLOT_COUNT = 509;

  private final int workerCount;

  /** By shape, the time at which its leaky bucket is empty. */
  @GuardedBy("this")
  private final long[] emptyNanos = new long[SHAPE_SLOT_COUNT];

  /** After this time no shape floods. */
  private volatile long floodEndNanos;

  public FloodDetector(int workerCount, long nowNanos) {
    this.workerCount = workerCount;
    Arrays.fill(emptyNanos, nowNanos);
    floodEndNanos = nowNanos;
  }

  /** Records that a task of {@code shape} used up a slice, which took {@code sliceNanos}. */
  public synchronized void recordLongSlice(int shape, long sliceNanos, long nowNanos) {
    int slot = Math.floorMod(shape, SHAPE_SLOT_COUNT);
    long addedNanos =
        (long) (Math.min(sliceNanos, TOLERATED_BURST_NANOS) / TOLERATED_SHARE / workerCount);
    emptyNanos[slot] =
        nowNanos + Math.min(MAX_LEVEL_NANOS, Math.max(0, emptyNanos[slot] - nowNanos) + addedNanos);
    if (emptyNanos[slot] - THRESHOLD_NANOS - floodEndNanos > 0) {
      floodEndNanos = emptyNanos[slot] - THRESHOLD_NANOS;
    }
  }

  /** Calls {@code shape} only while some shape floods. */
  public boolean isFlooding(IntSupplier shape, long nowNanos) {
    if (nowNanos - floodEndNanos >= 0) {
      return false;
    }
    int slot = Math.floorMod(shape.getAsInt(), SHAPE_SLOT_COUNT);
    synchronized (this) {
      return emptyNanos[slot] - nowNanos > THRESHOLD_NANOS;
    }
  }
}
