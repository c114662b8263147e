package com.kavra.search.scheduler;

import java.time.Duration;

/**
 * Decides when a node has more requests of one kind than it can serve.
 *
 * <p>A burst, such as the one after a garbage collection, is queued, because the queue drains by
 * itself. A queue that stays above the target delay for a whole interval is overload. From then on
 * every request that would wait longer than the target is rejected, which keeps the workers busy
 * and the accepted requests fast, until an interval passes without a rejection.
 *
 * <p>Thread-safe. Updates may race, which moves a transition by one request.
 */
public final class LoadShedder {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final long targetDelayNanos;

  private volatile boolean aboveTarget;
  private volatile long aboveTargetSinceNanos;
  private volatile long lastAboveTargetNanos;
  private volatile long sheddingEndNanos;

  public LoadShedder(Duration targetDelay, long nowNanos) {
    targetDelayNanos = targetDelay.toNanos();
    sheddingEndNanos = nowNanos;
  }

  /** Returns whether to reject a request that would wait for {@code expectedDelayNanos}. */
  public boolean shouldReject(long expectedDelayNanos, long nowNanos) {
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
        nowNanos - sheddingEndNanos < 0 || nowNanos - aboveTargetSinceNanos >= INTERVAL_NANOS;
    if (overloaded) {
      sheddingEndNanos = nowNanos + INTERVAL_NANOS;
    }
    return overloaded;
  }
}
