package com.kavra.search.cluster.snapshot;

import java.time.Duration;

/**
 * Decides when the failed attempts to store an index amount to a failed snapshot: after one outage
 * that lasts, but not after many short ones. Confined to the control executor.
 */
final class RetryBudget {
  /** Both must be used up: an outage fails many attempts quickly, and a restart few slowly. */
  private static final int MIN_ATTEMPT_COUNT = 6;

  private static final Duration MIN_RETRY_PERIOD = Duration.ofSeconds(30);

  /** Attempts that end in timeouts are slow, so an outage of this length needs fewer of them. */
  private static final Duration LONG_RETRY_PERIOD = Duration.ofSeconds(60);

  private static final int LONG_PERIOD_ATTEMPT_COUNT = 3;

  /** Ends a snapshot whose uploads are interrupted again and again, and never store more. */
  private static final int MAX_INTERRUPTION_COUNT = 100;

  private int failureCount;
  private long firstFailureNanos;
  private int interruptionCount;
  private long minMissingBytes = Long.MAX_VALUE;

  /** Client writes change the sizes a little, which is no progress. */
  boolean isProgress(long missingBytes) {
    return missingBytes < minMissingBytes - minMissingBytes / 100;
  }

  /**
   * Records a failed attempt, and returns whether to make another.
   *
   * @param missingBytes the size of the files that the attempt had yet to store, or {@link
   *     Long#MAX_VALUE} if it failed before its uploads
   * @param wasInterrupted whether every shard was captured, and a node then became unavailable
   */
  boolean recordFailure(long nowNanos, long missingBytes, boolean wasInterrupted) {
    if (isProgress(missingBytes)) {
      minMissingBytes = missingBytes;
      interruptionCount = 0;
      failureCount = 0;
    } else if (wasInterrupted && ++interruptionCount <= MAX_INTERRUPTION_COUNT) {
      failureCount = 0;
    }
    if (failureCount++ == 0) {
      firstFailureNanos = nowNanos;
    }
    long outageNanos = nowNanos - firstFailureNanos;
    return (failureCount < MIN_ATTEMPT_COUNT || outageNanos <= MIN_RETRY_PERIOD.toNanos())
        && (failureCount < LONG_PERIOD_ATTEMPT_COUNT || outageNanos <= LONG_RETRY_PERIOD.toNanos());
  }
}
