package com.kavra.search.scheduler;

import java.time.Duration;

/**
 * Makes a low-priority thread pause between slices while it waits long for a core.
 *
 * <p>Priority alone does not suffice when many processes share the cores. Their low-priority
 * threads then queue behind each other, and each holds up its JVM's safepoints while it waits. A
 * paused thread holds up nothing, and shortens the wait of the others. A thread that gets a quarter
 * of a core never pauses, and the longest pause leaves it 5%. See journal/scheduler.md.
 *
 * <p>Confined to that thread.
 */
final class SlicePacer {
  static final long MAX_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long TOLERATED_WAIT_NANOS = 3 * ExpensiveQueue.SLICE_NANOS;
  private static final int PAUSE_MULTIPLE_OF_EXCESS = 4;
  private static final int WINDOW_SIZE = 32;

  private long meanWaitNanos;
  private long wakeUpDelayNanos;

  /** Records that the thread resumed {@code delayNanos} after the end of its pause. */
  void recordWakeUp(long delayNanos) {
    wakeUpDelayNanos = Math.max(0, delayNanos);
  }

  /**
   * Records the elapsed time and the CPU time of a slice, and returns the pause that follows it.
   */
  long recordSlice(long elapsedNanos, long cpuNanos) {
    // The limit keeps one garbage collection from counting as contention.
    long waitNanos = Math.min(wakeUpDelayNanos + elapsedNanos - cpuNanos, MAX_PAUSE_NANOS);
    wakeUpDelayNanos = 0;
    meanWaitNanos += (waitNanos - meanWaitNanos) / WINDOW_SIZE;
    return Math.clamp(
        PAUSE_MULTIPLE_OF_EXCESS * (meanWaitNanos - TOLERATED_WAIT_NANOS), 0, MAX_PAUSE_NANOS);
  }
}
