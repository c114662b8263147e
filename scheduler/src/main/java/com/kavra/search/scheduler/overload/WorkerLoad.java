package com.kavra.search.scheduler.overload;

/**
 * How busy the search workers of one node have recently been.
 *
 * @param busyPercent the share of their time that they did not have to spare, from 0 to 100
 * @param standingDelayNanos the shortest wait of any task, which is near 0 unless the workers were
 *     never idle. Their recent idle time is deducted from the part above {@link
 *     #TARGET_DELAY_NANOS}, so that neither a late message nor a burst counts as an overload.
 * @param isOverloaded whether that queue has outlasted its {@link LoadShedder.Tolerance}
 */
public record WorkerLoad(int busyPercent, long standingDelayNanos, boolean isOverloaded) {
  /** A shorter wait is that of a worker's wake-up, or of the other items of a frame. */
  public static final long MIN_STANDING_DELAY_NANOS = 1_000_000;

  /** The standing delay of a node that is fully used. */
  public static final long TARGET_DELAY_NANOS = 8_000_000;

  public static final WorkerLoad IDLE = new WorkerLoad(0, 0, false);
}
