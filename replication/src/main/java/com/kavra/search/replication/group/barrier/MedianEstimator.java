package com.kavra.search.replication.group.barrier;

import java.time.Duration;

/**
 * Follows the median of answer times in small steps. Thread-safe; racing updates may be lost, which
 * only slows adaptation.
 */
final class MedianEstimator {
  static final long MIN_NANOS = 250_000;
  private static final long MAX_NANOS = Duration.ofMillis(25).toNanos();
  private static final int STEP_DIVISOR = 32;

  private volatile long medianNanos = MIN_NANOS;

  long getMedianNanos() {
    return medianNanos;
  }

  void recordDuration(long nanos) {
    long currentNanos = medianNanos;
    long stepNanos = Long.signum(nanos - currentNanos) * (currentNanos / STEP_DIVISOR);
    medianNanos = Math.clamp(currentNanos + stepNanos, MIN_NANOS, MAX_NANOS);
  }
}
