package com.kavra.search.scheduler.overload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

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
  private final LongAdder busyNanos = new LongAdder();
  private volatile long windowStartNanos;
  private volatile long minWaitNanos = NO_WAIT;

  /** Stops at {@link #MIN_WAIT_COUNT}, so that busy workers do not write to it. */
  private volatile int waitCount;

  /**
   * The recent idle time of one worker. Work that arrives late, as after a stalled read barrier,
   * leaves the workers idle and then queues for at most as long, which is no overload.
   */
  @GuardedBy("this")
  private double idleNanos;

  private volatile WorkerLoad load = WorkerLoad.IDLE;

  /**
   * @param isShedding whether the {@link LoadShedder} of the measured queue rejects requests
   */
  public WorkerLoadMeter(int workerCount, BooleanSupplier isShedding, long nowNanos) {
    this.workerCount = workerCount;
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

  /** Records that a step has occupied a worker for {@code elapsedNanos}. */
  public void recordStep(long elapsedNanos) {
    busyNanos.add(elapsedNanos);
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
    double busyShare = Math.min(1, (double) busyNanos.sumThenReset() / workerCount / windowNanos);
    long waitNanos = minWaitNanos == NO_WAIT ? 0 : minWaitNanos;
    windowStartNanos = nowNanos;
    minWaitNanos = NO_WAIT;
    waitCount = 0;
    idleNanos *= StrictMath.exp(-windowNanos / IDLE_MEMORY_NANOS);
    if (waitNanos < WorkerLoad.MIN_STANDING_DELAY_NANOS) {
      idleNanos = Math.min(MAX_IDLE_NANOS, idleNanos + (1 - busyShare) * windowNanos);
    }
    long standingDelayNanos =
        Math.max(Math.min(waitNanos, WorkerLoad.TARGET_DELAY_NANOS), waitNanos - (long) idleNanos);
    load = new WorkerLoad((int) (100 * busyShare), standingDelayNanos, isShedding.getAsBoolean());
  }
}
