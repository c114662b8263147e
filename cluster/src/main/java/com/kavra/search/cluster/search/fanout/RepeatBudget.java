package com.kavra.search.cluster.search.fanout;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the sub-requests that a coordinator repeats to a share of those that it sends. When the
 * whole cluster is slow or overloaded, repeating them all would make it worse. A token bucket.
 * Thread-safe.
 */
final class RepeatBudget {
  /** A sub-request earns one token and a repeated one costs this many, so 5% may be repeated. */
  private static final int TOKENS_PER_REPEAT = 20;

  /** Enough for the reads in flight when a node stops. */
  private static final int MAX_TOKEN_COUNT = 256 * TOKENS_PER_REPEAT;

  private final AtomicInteger tokenCount = new AtomicInteger(MAX_TOKEN_COUNT);

  void recordSubRequest() {
    // Only a read while the bucket is full, which keeps the cache line shared.
    if (tokenCount.get() < MAX_TOKEN_COUNT) {
      tokenCount.incrementAndGet();
    }
  }

  double getUnspentShare() {
    return (double) tokenCount.get() / MAX_TOKEN_COUNT;
  }

  boolean isMostlyUnspent() {
    return tokenCount.get() > MAX_TOKEN_COUNT / 2;
  }

  /** Pays for repeating a sub-request, unless the bucket is in debt. */
  boolean tryAcquire() {
    return tokenCount.getAndUpdate(count -> count > 0 ? count - TOKENS_PER_REPEAT : count) > 0;
  }
}
