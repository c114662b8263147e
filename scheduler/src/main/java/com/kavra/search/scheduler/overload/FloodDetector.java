package com.kavra.search.scheduler.overload;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Finds the keys, such as indices, whose long steps take over a quarter of the time of some
 * threads. Thread-safe.
 */
public final class FloodDetector {
  private static final double TOLERATED_SHARE = 0.25;

  /** A burst that occupies all workers for this long is tolerated. One sample cannot exceed it. */
  private static final long TOLERATED_BURST_NANOS = Duration.ofMillis(5).toNanos();

  private static final long THRESHOLD_NANOS = (long) (TOLERATED_BURST_NANOS / TOLERATED_SHARE);
  private static final long MAX_LEVEL_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_SHAPE_COUNT = 4096;

  private final int workerCount;

  /** By shape, the time at which its leaky bucket is empty. */
  private final Map<Integer, Long> emptyNanosByShape =
      CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).<Integer, Long>build().asMap();

  /** After this time no shape floods. */
  private volatile long floodEndNanos;

  public FloodDetector(int workerCount, long nowNanos) {
    this.workerCount = workerCount;
    floodEndNanos = nowNanos;
  }

  /** Records that a task of {@code shape} used up a slice, which took {@code sliceNanos}. */
  public synchronized void recordLongSlice(int shape, long sliceNanos, long nowNanos) {
    long addedNanos =
        (long) (Math.min(sliceNanos, TOLERATED_BURST_NANOS) / TOLERATED_SHARE / workerCount);
    long emptyNanos =
        nowNanos + Math.min(MAX_LEVEL_NANOS, getLevelNanos(shape, nowNanos) + addedNanos);
    emptyNanosByShape.put(shape, emptyNanos);
    if (emptyNanos - THRESHOLD_NANOS - floodEndNanos > 0) {
      floodEndNanos = emptyNanos - THRESHOLD_NANOS;
    }
  }

  /** Calls {@code shape} only while some shape floods. */
  public boolean isFlooding(IntSupplier shape, long nowNanos) {
    return nowNanos - floodEndNanos < 0
        && getLevelNanos(shape.getAsInt(), nowNanos) > THRESHOLD_NANOS;
  }

  private long getLevelNanos(int shape, long nowNanos) {
    return Math.max(0, emptyNanosByShape.getOrDefault(shape, nowNanos) - nowNanos);
  }
}
