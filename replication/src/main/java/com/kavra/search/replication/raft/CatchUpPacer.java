package com.kavra.search.replication.raft;

import java.time.Duration;

/**
 * Paces the old entries that one leader reads for its learners. A learner stores them far faster
 * than it applies them, and several would fill the link that the shard's writes and barriers need.
 * Each gets a little more than the log's own rate, so it catches up under any load, and all share a
 * fixed rate beyond that. Guarded by the member's lock.
 */
final class CatchUpPacer {
  /** Other messages to any node wait for about a millisecond behind one of this size. */
  static final int MAX_MESSAGE_BYTES = 128 << 10;

  private static final double SHARED_BYTES_PER_SECOND = 16 << 20;
  private static final double MULTIPLE_OF_APPEND_RATE = 1.25;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private long windowStartNanos;
  private long windowBytes;
  private double appendedBytesPerSecond;

  CatchUpPacer(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordAppend(int sizeBytes, long nowNanos) {
    windowBytes += sizeBytes;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      appendedBytesPerSecond = windowBytes * 1e9 / (nowNanos - windowStartNanos);
      windowStartNanos = nowNanos;
      windowBytes = 0;
    }
  }

  /**
   * Returns the time from one read to the next, for one of {@code learnerCount} lagging learners.
   */
  long computeIntervalNanos(long sizeBytes, long learnerCount) {
    double bytesPerSecond =
        MULTIPLE_OF_APPEND_RATE * appendedBytesPerSecond
            + SHARED_BYTES_PER_SECOND / Math.max(1, learnerCount);
    return (long) (sizeBytes * 1e9 / bytesPerSecond);
  }
}
