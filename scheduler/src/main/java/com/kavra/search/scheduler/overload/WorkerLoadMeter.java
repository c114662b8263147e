package com.kavra.search.scheduler.overload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Measures the {@link WorkerLoad} of one node in consecutive windows. Thread-safe. A racing update
 * loses one sample.
 */
public final class WorkerLoadMeter {
  private static final long MIN_WINDOW_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** A window with fewer waits is extended, since its figures would be mostly noise. */
  private static final int MIN_WAIT_COUNT = 16;

  /** The time constant with which idle time is forgotten. */
  private static final double IDLE_MEMORY_NANOS = (double) Duration.ofSeconds(1).toNanos();

  private static final double MAX_IDLE_NANOS = (double) Duration.ofMillis(80).toNanos();

  private static final long NO_WAIT = Long.MAX_VALUE;

  private final int workerCount;
  private final BooleanSupplier isShedding;
  private final LongSupplier totalIdleNanos;
  private final LongAdder spareNanos = new LongAdder();
  private volatile long windowStartNanos;
  private volatile long minWaitNanos = NO_WAIT;

  /** Stops at {@link #MIN_WAIT_COUNT}, so that busy workers do not write to it. */
  private volatile int waitCount;

  @GuardedBy("this")
  private long lastTotalIdleNanos;

  @GuardedBy("this")
  private double idleNanos;

  private volatile WorkerLoad load = WorkerLoad.IDLE;

  /**
   * @param totalIdleNanos the sum of the times for which the workers have had no work
   * @param isShedding whether the {@link LoadShedder} of the measured queue rejects requests
   */
  public WorkerLoadMeter(
      int workerCount, LongSupplier totalIdleNanos, BooleanSupplier isShedding, long nowNanos) {
    this.workerCount = workerCount;
    this.totalIdleNanos = totalIdleNanos;
    lastTotalIdleNanos = totalIdleNanos.getAsLong();
    this.isShedding = isShedding;
    windowStartNanos = nowNanos;
  }

  /** Records that a task starts after {@code waitNanos} in the queue. */
  public void recordWait(long waitNanos) {
    if (waitNanos < minWaitNanos) {
      minWaitNanos = waitNanos;
    }
    int previousCount = waitCount;
    if (previousCount < MIN_WAIT_COUNT) {
      waitCount = previousCount + 1;
    }
  }

  /** Records a step whose time counts as idle, because its task yields to the measured ones. */
  public void recordYieldingStep(long elapsedNanos) {
    spareNanos.add(elapsedNanos);
  }

  /** Returns the load of the last complete window. */
  public WorkerLoad getLoad(long nowNanos) {
    if (isWindowComplete(nowNanos)) {
      finishWindow(nowNanos);
    }
    return load;
  }

  private boolean isWindowComplete(long nowNanos) {
    return nowNanos - windowStartNanos
        >= (waitCount < MIN_WAIT_COUNT ? MAX_WINDOW_NANOS : MIN_WINDOW_NANOS);
  }

  private synchronized void finishWindow(long nowNanos) {
    if (!isWindowComplete(nowNanos)) {
      return;
    }
    double windowNanos = (double) (nowNanos - windowStartNanos);
    long newTotalIdleNanos = totalIdleNanos.getAsLong();
    long unusedNanos = newTotalIdleNanos - lastTotalIdleNanos + spareNanos.sumThenReset();
    lastTotalIdleNanos = newTotalIdleNanos;
    double idleShare = Math.clamp((double) unusedNanos / workerCount / windowNanos, 0, 1);
    long waitNanos = minWaitNanos == NO_WAIT ? 0 : minWaitNanos;
    windowStartNanos = nowNanos;
    minWaitNanos = NO_WAIT;
    waitCount = 0;
    idleNanos =
        Math.min(
            MAX_IDLE_NANOS,
            idleNanos * StrictMath.exp(-windowNanos / IDLE_MEMORY_NANOS) + idleShare * windowNanos);
    load =
        new WorkerLoad(
            (int) Math.round(100 * (1 - idleShare)),
            waitNanos,
            (long) idleNanos,
            isShedding.getAsBoolean());
  }
}
