package com.kavra.search.server.http;

import java.time.Duration;

/**
 * What the server accepts (I12).
 *
 * @param maxBodyBytes the largest body, before and after decompression; a larger one gets 413
 * @param maxInFlightBytes the total of unanswered requests and unsent responses; past it, 429
 * @param maxConnectionCount further connections are closed at once
 * @param transferTimeout the longest time to receive one request or to send one large response
 */
public record HttpLimits(
    int maxBodyBytes, long maxInFlightBytes, int maxConnectionCount, Duration transferTimeout) {
  private static final int MAX_BODY_BYTES = 100 << 20;

  /**
   * Returns the limits for a heap size. A bulk takes several times its size while it is applied.
   */
  public static HttpLimits forHeap(long heapBytes) {
    long maxInFlightBytes = heapBytes / 8;
    return new HttpLimits(
        (int) Math.min(MAX_BODY_BYTES, maxInFlightBytes / 2),
        maxInFlightBytes,
        20_000,
        Duration.ofSeconds(60));
  }
}
