package com.kavra.search.scheduler.overload;

/**
 * How busy the search workers of one node have recently been.
 *
 * @param busyPercent the share of their time that they did not have to spare, from 0 to 100
 * @param standingDelayNanos the shortest wait of any task, which is near 0 unless the workers were
 *     never idle
 * @param idleNanos the idle time of one worker in about the last second. Work that arrives late, as
 *     after a stalled read barrier, leaves the workers idle and then queues for at most as long.
 * @param isOverloaded whether the queue has outlasted its {@link LoadShedder.Tolerance}
 */
public record WorkerLoad(
    int busyPercent, long standingDelayNanos, long idleNanos, boolean isOverloaded) {
  /** A shorter wait is that of a worker's wake-up, or of the other items of a frame. */
  public static final long MIN_STANDING_DELAY_NANOS = 1_000_000;

  /** The standing delay of a node that is fully used. */
  public static final long TARGET_DELAY_NANOS = 8_000_000;

  public static final WorkerLoad IDLE = new WorkerLoad(0, 0, 0, false);

  /**
   * Returns this load with up to {@code deductedNanos} of the idle time deducted from the part of
   * the delay that exceeds the target, so that neither a late message nor a burst counts as an
   * overload.
   */
  public WorkerLoad deductIdleTime(long deductedNanos) {
    if (standingDelayNanos <= TARGET_DELAY_NANOS) {
      return this;
    }
    long delayNanos = Math.max(TARGET_DELAY_NANOS, standingDelayNanos - deductedNanos);
    return new WorkerLoad(
        busyPercent, delayNanos, idleNanos - (standingDelayNanos - delayNanos), isOverloaded);
  }
}
