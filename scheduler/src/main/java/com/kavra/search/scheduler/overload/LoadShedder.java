package com.kavra.search.scheduler.overload;

import java.time.Duration;

/**
 * Decides when a queue has more requests than it can serve.
 *
 * <p>A burst, such as the one after a garbage collection, is queued, because the queue drains by
 * itself. A queue that stays above the target delay for longer than its {@link Tolerance} is
 * overloaded, and so is a long queue during a surge of traffic. From then on every request that
 * would wait longer than the target is rejected, which keeps the workers busy and the accepted
 * requests fast, until the rejections cease.
 *
 * <p>Thread-safe. Updates may race, which moves a transition by one request.
 */
public final class LoadShedder {
  /** For how long a queue may exceed its target delay without a surge. */
  public enum Tolerance {
    /** While it drains, for at most a second. For a queue that holds many clients' requests. */
    BURST,
    /**
     * For a second. A few clients are slow when the node lacks CPU, which a refusal cannot cure.
     */
    INTERVAL,
    /** For 10 s, since the queue will drain once the code is compiled. */
    WARM_UP
  }

  /** A warm-up tolerates a longer delay only briefly, and not in a surge. */
  public static final Duration MAX_WARM_UP_DELAY = Duration.ofSeconds(1);

  /** Deoptimized code is compiled again in about this time. */
  private static final long LONG_WARM_UP_DELAY_INTERVAL_NANOS = Duration.ofMillis(2500).toNanos();

  /** Any longer, and the ordinary bursts after an overload would prolong it. */
  private static final long MIN_SHEDDING_NANOS = Duration.ofMillis(250).toNanos();

  private static final int SHEDDING_MULTIPLE_OF_TARGET_DELAY = 4;
  private static final int STANDING_MULTIPLE_OF_TARGET_DELAY = 2;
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
  private final StandingQueueDetector standingQueue;
  private final long targetDelayNanos;
  private final long surgeDelayNanos;
  private final long sheddingNanos;
  private volatile boolean aboveTarget;
  private volatile long aboveTargetSinceNanos;
  private volatile long lastAboveTargetNanos;
  private volatile long lastWithinWarmUpDelayNanos;
  private volatile long sheddingEndNanos;

  public LoadShedder(Duration targetDelay, long nowNanos) {
    targetDelayNanos = targetDelay.toNanos();
    surgeDelayNanos =
        Math.max(MIN_SURGE_DELAY_NANOS, SURGE_MULTIPLE_OF_TARGET_DELAY * targetDelayNanos);
    sheddingNanos =
        Math.clamp(
            SHEDDING_MULTIPLE_OF_TARGET_DELAY * targetDelayNanos,
            MIN_SHEDDING_NANOS,
            INTERVAL_NANOS);
    standingQueue = new StandingQueueDetector(STANDING_MULTIPLE_OF_TARGET_DELAY * targetDelayNanos);
    arrivalRate = new ArrivalRate(nowNanos);
    sheddingEndNanos = nowNanos - RECURRENCE_NANOS;
  }

  /** Returns whether to reject a request that would wait for {@code expectedDelayNanos}. */
  public boolean shouldReject(long expectedDelayNanos, Tolerance tolerance, long nowNanos) {
    arrivalRate.recordArrivals(1, nowNanos);
    boolean isStanding = standingQueue.recordDelay(expectedDelayNanos, nowNanos);
    if (expectedDelayNanos <= targetDelayNanos) {
      if (aboveTarget) {
        aboveTarget = false;
      }
      return false;
    }
    // The queue may have drained unobserved if nothing arrived for a while.
    if (!aboveTarget || nowNanos - lastAboveTargetNanos > INTERVAL_NANOS) {
      aboveTargetSinceNanos = nowNanos;
      lastWithinWarmUpDelayNanos = nowNanos;
      aboveTarget = true;
    }
    lastAboveTargetNanos = nowNanos;
    if (expectedDelayNanos <= MAX_WARM_UP_DELAY.toNanos()) {
      lastWithinWarmUpDelayNanos = nowNanos;
    }
    boolean overloaded =
        isShedding(nowNanos)
            || (isStanding && tolerance == Tolerance.BURST)
            || (expectedDelayNanos > surgeDelayNanos && hasRecentlyShed(nowNanos))
            || exceedsTolerance(expectedDelayNanos, tolerance, nowNanos);
    if (overloaded) {
      sheddingEndNanos = nowNanos + sheddingNanos;
      arrivalRate.freezeBaseline(nowNanos + INTERVAL_NANOS);
    }
    return overloaded;
  }

  /** Returns whether a request has just been rejected. */
  public boolean isShedding(long nowNanos) {
    return nowNanos - sheddingEndNanos < 0;
  }

  /** Returns whether a long queue would now belong to the latest overload. */
  public boolean hasRecentlyShed(long nowNanos) {
    return nowNanos - sheddingEndNanos < RECURRENCE_NANOS;
  }

  private boolean exceedsTolerance(long expectedDelayNanos, Tolerance tolerance, long nowNanos) {
    long aboveTargetNanos = nowNanos - aboveTargetSinceNanos;
    if (tolerance != Tolerance.WARM_UP) {
      return aboveTargetNanos >= INTERVAL_NANOS
          || (expectedDelayNanos > surgeDelayNanos && isSurge());
    }
    return aboveTargetNanos >= WARM_UP_INTERVAL_NANOS
        || nowNanos - lastWithinWarmUpDelayNanos >= LONG_WARM_UP_DELAY_INTERVAL_NANOS
        || (expectedDelayNanos > MAX_WARM_UP_DELAY.toNanos() && isSurge());
  }

  private boolean isSurge() {
    return arrivalRate.getBaselinePerSecond() >= MIN_SURGE_BASELINE_PER_SECOND
        && arrivalRate.isSurging();
  }
}
