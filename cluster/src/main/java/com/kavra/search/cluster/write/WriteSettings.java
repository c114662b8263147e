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

  public WriteSettings withMaxPendingBytes(long bytes) {
    return new WriteSettings(bytes, maxChunkBytes, batchDelay);
  }
}
