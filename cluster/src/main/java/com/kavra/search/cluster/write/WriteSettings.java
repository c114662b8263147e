package com.kavra.search.cluster.write;

import java.time.Duration;

/**
 * The limits of one node's write coordinator.
 *
 * @param maxPendingBytes requests get 429 while admitted writes of this size are unanswered (I12)
 * @param maxChunkBytes a bulk request is sent in consecutive chunks of about this size
 * @param batchDelay under load, the longest that a request waits to share a batch with others
 * @param feedBytesPerSecond the rate of the {@link FeedAllowance}
 */
public record WriteSettings(
    long maxPendingBytes, int maxChunkBytes, Duration batchDelay, long feedBytesPerSecond) {
  /** About 12,000 small updates. */
  private static final long FEED_BYTES_PER_CORE_SECOND = 4 << 20;

  public static final WriteSettings DEFAULT =
      new WriteSettings(32 << 20, 1 << 20, Duration.ofMillis(1), FEED_BYTES_PER_CORE_SECOND);

  /**
   * Returns the defaults, with a lower limit for a small heap: a pending write exists in several
   * copies.
   */
  public static WriteSettings createForNode(long heapBytes, int coreCount) {
    return new WriteSettings(
        Math.min(DEFAULT.maxPendingBytes, heapBytes / 32),
        DEFAULT.maxChunkBytes,
        DEFAULT.batchDelay,
        coreCount * FEED_BYTES_PER_CORE_SECOND);
  }
}
