package com.kavra.search.scheduler.overload;

import java.time.Duration;

/**
 * Decides when a queue has more requests than it can serve.
 *
 * <p>A burst, such as the one after a garbage collection, is queued, because the queue drains by
 * itself. A queue that stays above the target delay for a whole interval is overloaded, and so is a
 * long queue during a surge of traffic. From then on every request that would wait longer than the
 * target is rejected, which keeps the workers busy and the accepted requests fast, until an
 * interval passes without a rejection.
 *
 * <p>Thread-safe. Updates may race, which moves a transition by one request.
 */
public final class LoadShedder {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long WARM_UP_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int SURGE_MULTIPLE_OF_TARGET_DELAY = 3;

  /** More than a young collection causes. */
  private static final long MIN_SURGE_DELAY_NANOS = Duration.ofMillis(70).toNanos();

  /** A long queue this soon after shedding has ended belongs to the same overload. */
  private static final long RECURRENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** Beside less traffic than this, any burst would count as a surge. */
  private static final int MIN_SURGE_BASELINE_PER_SECOND = 100;

  private final ArrivalRate arrivalRate;
  private final long targetDelayNanos;
  private final long surgeDelayNanos;
  private volatile boolean aboveTarget;
  private volatile long aboveTargetSinceNanos;
  private volatile long lastAboveTargetNanos;
  private volatile long sheddingEndNanos;

  public LoadShedder(Duration targetDelay, long nowNanos) {
    targetDelayNanos = targetDelay.toNanos();
    surgeDelayNanos =
        Math.max(MIN_SURGE_DELAY_NANOS, SURGE_MULTIPLE_OF_TARGET_DELAY * targetDelayNanos);
    arrivalRate = new ArrivalRate(nowNanos);
    sheddingEndNanos = nowNanos - RECURRENCE_NANOS;
  }

  /** Returns whether to reject a request that would wait for {@code expectedDelayNanos}. */
  public boolean shouldReject(long expectedDelayNanos, long nowNanos) {
    return shouldReject(expectedDelayNanos, /* isWarmingUp= */ false, nowNanos);
  }

  /**
   * Returns whether to reject a request that would wait for {@code expectedDelayNanos}.
   *
   * @param isWarmingUp whether to tolerate a longer queue for longer; see {@link
   *     Scheduler#isWarmingUp}
   */
  public boolean shouldReject(long expectedDelayNanos, boolean isWarmingUp, long nowNanos) {
    arrivalRate.recordArrivals(1, nowNanos);
    if (expectedDelayNanos <= targetDelayNanos) {
      if (aboveTarget) {
        aboveTarget = false;
      }
      return false;
    }
    // The queue may have drained unobserved if nothing arrived for a while.
    if (!aboveTarget || nowNanos - lastAboveTargetNanos > INTERVAL_NANOS) {
      aboveTargetSinceNanos = nowNanos;
      aboveTarget = true;
    }
    lastAboveTargetNanos = nowNanos;
    boolean overloaded =
        isShedding(nowNanos)
            || nowNanos - aboveTargetSinceNanos
                >= (isWarmingUp ? WARM_UP_INTERVAL_NANOS : INTERVAL_NANOS)
            || (expectedDelayNanos > (isWarmingUp ? INTERVAL_NANOS : surgeDelayNanos) && isSurge())
            || (expectedDelayNanos > surgeDelayNanos
                && nowNanos - sheddingEndNanos < RECURRENCE_NANOS);
    if (overloaded) {
      sheddingEndNanos = nowNanos + INTERVAL_NANOS;
      arrivalRate.freezeBaseline(nowNanos + INTERVAL_NANOS);
    }
    return overloaded;
  }

  /** Returns whether a request has been rejected within the last interval. */
  public boolean isShedding(long nowNanos) {
    return nowNanos - sheddingEndNanos < 0;
  }

  private boolean isSurge() {
    return arrivalRate.getBaselinePerSecond() >= MIN_SURGE_BASELINE_PER_SECOND
        && arrivalRate.isSurging();
  }
}
