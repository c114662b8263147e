package com.kavra.search.cluster.write;

import java.time.Duration;

/**
 * The limits of one node's write coordinator.
 *
 * @param maxPendingBytes requests get 429 while admitted writes of this size are unanswered (I12)
 * @param maxChunkBytes a bulk request is sent in consecutive chunks of about this size
 * @param batchDelay under load, the longest that a request waits to share a batch with others
 */
public record WriteSettings(long maxPendingBytes, int maxChunkBytes, Duration batchDelay) {
  public static final WriteSettings DEFAULT =
      new WriteSettings(32 << 20, 1 << 20, Duration.ofMillis(1));

  /**
   * Returns the defaults, with a lower limit for a small heap: a pending write exists in several
   * copies.
   */
  public static WriteSettings createForHeap(long heapBytes) {
    return new WriteSettings(
        Math.min(DEFAULT.maxPendingBytes, heapBytes / 32),
        DEFAULT.maxChunkBytes,
        DEFAULT.batchDelay);
  }
}
