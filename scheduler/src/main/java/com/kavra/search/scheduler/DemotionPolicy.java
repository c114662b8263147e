package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * Decides when a task that was classed as simple becomes expensive.
 *
 * <p>The cost of ordinary searches has a long tail, and a demoted search waits for spare CPU, so
 * demoting by cost alone would make that tail the p99. A task that has used many times the mean is
 * therefore only <em>long</em>, and its further slices are paid from an allowance that the short
 * tasks earn. Each {@linkplain SearchTask#computeShape shape} has an allowance, and all have a
 * common one. A flood of searches that only look cheap exhausts its own. See journal/scheduler.md.
 *
 * <p>Thread-safe.
 */
final class DemotionPolicy {
  /** A task that has used this much has missed the latency target in any class. */
  static final long MAX_SIMPLE_CPU_NANOS = Duration.ofMillis(50).toNanos();

  private static final int LONG_MULTIPLE_OF_MEAN = 16;
  private static final long MIN_LONG_NANOS = Duration.ofMillis(3).toNanos();
  private static final long MAX_LONG_NANOS = Duration.ofMillis(25).toNanos();

  /** Allowances, as shares of the CPU time of short tasks. */
  private static final double SHAPE_SHARE = 0.2;

  private static final double TOTAL_SHARE = 1;

  /** The CPU time of short tasks whose allowance can be saved up. */
  private static final long SAVED_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int SHAPE_SLOT_COUNT = 509;

  private final MovingAverage meanCpuNanos = new MovingAverage(Duration.ofMillis(1).toNanos(), 256);
  private final LongAdder shortCpuNanos = new LongAdder();

  /** By shape, the value of {@link #shortCpuNanos} up to which the allowance is spent. */
  @GuardedBy("this")
  private final long[] shapeSpentNanos = new long[SHAPE_SLOT_COUNT];

  @GuardedBy("this")
  private long totalSpentNanos;

  DemotionPolicy() {
    shortCpuNanos.add(SAVED_NANOS);
  }

  /** Records a task that has ended in the simple class after {@code cpuNanos}. */
  void recordEndedTask(long cpuNanos) {
    long countedNanos = Math.min(cpuNanos, getLongThresholdNanos());
    meanCpuNanos.addSample(countedNanos);
    shortCpuNanos.add(countedNanos);
  }

  /** Returns whether to demote an unfinished task after a slice of {@code sliceCpuNanos}. */
  boolean shouldDemote(long taskCpuNanos, long sliceCpuNanos, IntSupplier shape) {
    return taskCpuNanos >= MAX_SIMPLE_CPU_NANOS
        || (taskCpuNanos >= getLongThresholdNanos()
            && !trySpendAllowance(shape.getAsInt(), sliceCpuNanos));
  }

  private long getLongThresholdNanos() {
    return Math.clamp(
        LONG_MULTIPLE_OF_MEAN * meanCpuNanos.getMean(), MIN_LONG_NANOS, MAX_LONG_NANOS);
  }

  private synchronized boolean trySpendAllowance(int shape, long cpuNanos) {
    int slot = Math.floorMod(shape, SHAPE_SLOT_COUNT);
    long earnedNanos = shortCpuNanos.sum();
    long oldestNanos = earnedNanos - SAVED_NANOS;
    long shapeNanos =
        Math.max(shapeSpentNanos[slot], oldestNanos) + (long) (cpuNanos / SHAPE_SHARE);
    long totalNanos = Math.max(totalSpentNanos, oldestNanos) + (long) (cpuNanos / TOTAL_SHARE);
    if (Math.max(shapeNanos, totalNanos) > earnedNanos) {
      return false;
    }
    shapeSpentNanos[slot] = shapeNanos;
    totalSpentNanos = totalNanos;
    return true;
  }
}
