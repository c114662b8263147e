package com.kavra.search.transport;

import java.util.function.LongSupplier;

/**
 * Decides how long a busy event loop may leave messages waiting, so that one wake-up serves
 * several. The interval is a fraction of a delay that the messages have anyway: the round trip of a
 * slow network, or the queue of the threads that handle them. See journal/transport.md.
 *
 * <p>Thread-safe. Racing updates may be lost, which only slows adaptation.
 */
final class PollingPolicy {
  private static final long MAX_INTERVAL_NANOS = 1_000_000;

  /** A shorter sleep costs as much as the wake-ups that it saves. */
  private static final long MIN_INTERVAL_NANOS = 200_000;

  private static final int INTERVALS_PER_DELAY = 4;

  /**
   * The estimate falls seven times faster than it rises, so it follows the fastest eighth of calls.
   */
  private static final int RISE_DIVISOR = 448;

  private static final int FALL_DIVISOR = 64;

  private final LongSupplier queueDelayNanos;
  private volatile long roundTripNanos = MIN_INTERVAL_NANOS;

  PollingPolicy(LongSupplier queueDelayNanos) {
    this.queueDelayNanos = queueDelayNanos;
  }

  /** Records the time from a request to its response, which includes that of its handler. */
  void recordCallTime(long callNanos) {
    long currentNanos = roundTripNanos;
    long stepNanos =
        callNanos > currentNanos ? currentNanos / RISE_DIVISOR : -currentNanos / FALL_DIVISOR;
    long newNanos =
        Math.clamp(
            currentNanos + stepNanos, MIN_INTERVAL_NANOS, INTERVALS_PER_DELAY * MAX_INTERVAL_NANOS);
    if (newNanos != currentNanos) {
      roundTripNanos = newNanos;
    }
  }

  /** Returns the interval between two polls, or 0 if no message may wait. */
  long computeIntervalNanos() {
    long intervalNanos =
        Math.max(roundTripNanos, queueDelayNanos.getAsLong()) / INTERVALS_PER_DELAY;
    return intervalNanos < MIN_INTERVAL_NANOS ? 0 : Math.min(intervalNanos, MAX_INTERVAL_NANOS);
  }
}
