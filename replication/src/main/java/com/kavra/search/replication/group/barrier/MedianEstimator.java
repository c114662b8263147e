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

  /** A duration that differs from the median by this factor moves it by as many steps. */
  private static final int OUTLIER_FACTOR = 4;

  private volatile long medianNanos;

  MedianEstimator(long initialNanos) {
    medianNanos = initialNanos;
  }

  long getMedianNanos() {
    return medianNanos;
  }

  void recordDuration(long nanos) {
    long currentNanos = medianNanos;
    boolean isOutlier =
        Math.max(nanos, currentNanos) > OUTLIER_FACTOR * Math.min(nanos, currentNanos);
    long stepNanos =
        Long.signum(nanos - currentNanos)
            * (isOutlier ? OUTLIER_FACTOR : 1L)
            * (currentNanos / STEP_DIVISOR);
    medianNanos = Math.clamp(currentNanos + stepNanos, MIN_NANOS, MAX_NANOS);
  }
}
