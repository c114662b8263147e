package com.kavra.search.cluster.search.fanout;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Spaces the retries of a read that has run out of replicas to ask, and ends them. */
record Backoff(long startNanos) {
  /** Longer than an election, so that a change of controller or leader fails no read. */
  private static final long LIMIT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long MIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  /** Returns half the time waited so far, within bounds, or null if the read should fail. */
  @Nullable Duration computeNextDelay(long nowNanos) {
    long elapsedNanos = nowNanos - startNanos;
    return elapsedNanos > LIMIT_NANOS
        ? null
        : Duration.ofNanos(Math.clamp(elapsedNanos / 2, MIN_DELAY_NANOS, MAX_DELAY_NANOS));
  }
}
