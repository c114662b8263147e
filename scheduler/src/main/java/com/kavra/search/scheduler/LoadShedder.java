package com.kavra.search.scheduler;

import java.time.Duration;

/**
 * Decides when a node has more simple searches than it can serve.
 *
 * <p>A burst, such as the one after a garbage collection, is queued, because the queue drains by
 * itself. A queue that stays above the target delay for a whole interval is overload. From then on
 * every search that would wait longer than the target is rejected, which keeps the workers busy and
 * the accepted searches fast, until an interval passes without a rejection.
 *
 * <p>Thread-safe. Updates may race, which moves a transition by one request.
 */
final class LoadShedder {
  static final long TARGET_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private volatile boolean aboveTarget;
  private volatile long aboveTargetSinceNanos;
  private volatile long lastAboveTargetNanos;
  private volatile long sheddingEndNanos;

  LoadShedder(long nowNanos) {
    sheddingEndNanos = nowNanos;
  }

  /** Returns whether to reject a search that would wait for {@code expectedDelayNanos}. */
  boolean shouldReject(long expectedDelayNanos, long nowNanos) {
    if (expectedDelayNanos <= TARGET_DELAY_NANOS) {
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
        nowNanos - sheddingEndNanos < 0 || nowNanos - aboveTargetSinceNanos >= INTERVAL_NANOS;
    if (overloaded) {
      sheddingEndNanos = nowNanos + INTERVAL_NANOS;
    }
    return overloaded;
  }
}
