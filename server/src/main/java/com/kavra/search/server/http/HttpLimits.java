package com.kavra.search.server.http;

import java.time.Duration;

/**
 * What the server accepts (I12).
 *
 * @param maxBodyBytes the largest body, before and after decompression; a larger one gets 413
 * @param maxConnectionCount further connections are closed at once
 * @param transferTimeout the longest time to receive one request or to send one response
 * @param connectionAge after once to twice this long, a connection closes with its next response,
 *     so that a load balancer can use a new node
 */
public record HttpLimits(
    int maxBodyBytes, int maxConnectionCount, Duration transferTimeout, Duration connectionAge) {
  private static final int MAX_BODY_BYTES = 100 << 20;

  /**
   * Returns the limits for a heap size. A bulk takes several times its size while it is applied.
   */
  public static HttpLimits forHeap(long heapBytes) {

    return new HttpLimits(
        (int) Math.min(MAX_BODY_BYTES, heapBytes / 16),
        20_000,
        Duration.ofSeconds(60),
        Duration.ofMinutes(5));
  }
}
