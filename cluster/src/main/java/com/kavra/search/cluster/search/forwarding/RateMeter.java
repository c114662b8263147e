package com.kavra.search.cluster.search.forwarding;

import java.time.Duration;

/** The recent rate of an event, as an exponentially decaying count. Thread-safe. */
final class RateMeter {
  private static final double DECAY_NANOS = (double) Duration.ofMillis(500).toNanos();
  private static final double NANOS_PER_SECOND = 1e9;

  private double decayedCount;
  private long lastEventNanos;

  RateMeter(long nowNanos) {
    lastEventNanos = nowNanos;
  }

  void recordEvent(long nowNanos) {
    recordEvents(1, nowNanos);
  }

  synchronized void recordEvents(long count, long nowNanos) {
    decayedCount = computeCount(nowNanos) + (double) count;
    lastEventNanos += Math.max(0, nowNanos - lastEventNanos);
  }

  /** Returns the events in a second. */
  synchronized double computeRate(long nowNanos) {
    return computeCount(nowNanos) * NANOS_PER_SECOND / DECAY_NANOS;
  }

  private double computeCount(long nowNanos) {
    return decayedCount
        * StrictMath.exp((double) -Math.max(0, nowNanos - lastEventNanos) / DECAY_NANOS);
  }
}
