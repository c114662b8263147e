package com.kavra.search.scheduler.overload;

import java.time.Duration;

/**
 * Tells a long queue that does not drain from the burst after a pause, which does. It compares the
 * delay at the end of each window with the highest one of the window before. Thread-safe. Updates
 * may race, which moves a window by one request.
 */
final class StandingQueueDetector {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** The first window has no predecessor. */
  private static final long NO_DELAY = Long.MAX_VALUE;

  private final long minDelayNanos;
  private volatile boolean isLong;
  private volatile long windowStartNanos;
  private volatile long maxDelayNanos;
  private volatile long previousMaxDelayNanos;

  StandingQueueDetector(long minDelayNanos) {
    this.minDelayNanos = minDelayNanos;
  }

  /** Returns whether the delay has stayed long for two windows without falling. */
  boolean recordDelay(long delayNanos, long nowNanos) {
    if (delayNanos < minDelayNanos) {
      if (isLong) {
        isLong = false;
      }
      return false;
    }
    long elapsedNanos = nowNanos - windowStartNanos;
    // After a gap in the arrivals, the queue may have drained unobserved, or the process paused.
    if (!isLong || elapsedNanos >= 2 * WINDOW_NANOS) {
      isLong = true;
      startWindow(NO_DELAY, delayNanos, nowNanos);
      return false;
    }
    if (elapsedNanos < WINDOW_NANOS) {
      if (delayNanos > maxDelayNanos) {
        maxDelayNanos = delayNanos;
      }
      return false;
    }
    // A tenth allows for the noise of a queue that a pool of connections bounds.
    boolean isStanding = delayNanos >= previousMaxDelayNanos - previousMaxDelayNanos / 10;
    startWindow(maxDelayNanos, delayNanos, nowNanos);
    return isStanding;
  }

  private void startWindow(long endedMaxDelayNanos, long delayNanos, long nowNanos) {
    previousMaxDelayNanos = endedMaxDelayNanos;
    maxDelayNanos = delayNanos;
    windowStartNanos = nowNanos;
  }
}
