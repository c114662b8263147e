package com.kavra.search.cluster.write;

import java.time.Duration;

/**
 * Spreads out the writes that waited for a new leader. Applied at once, they would take the cores
 * from searches just when the shard has lost a replica. No write is delayed beyond the wait of the
 * oldest. One instance serves one backlog. See journal/failover.md.
 */
final class BacklogPacer {
  private static final long NANOS_PER_WRITE = 200_000;
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(800).toNanos();

  private final long nowNanos;
  private long oldestStartNanos;
  private long writeCount;

  BacklogPacer(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  /**
   * Returns the delay of {@code groups}, which have waited since {@code startNanos}. Call it from
   * the oldest on.
   */
  Duration computeNextDelay(Iterable<WriteGroup> groups, long startNanos) {
    if (writeCount == 0) {
      oldestStartNanos = startNanos;
    }
    long delayNanos =
        Math.clamp(
            startNanos - oldestStartNanos,
            0,
            Math.min(writeCount * NANOS_PER_WRITE, MAX_DELAY_NANOS));
    for (WriteGroup group : groups) {
      writeCount += group.writes().size();
      if (group.bulk().computeRemainingTime(nowNanos).toNanos() <= 2 * MAX_DELAY_NANOS) {
        delayNanos = 0;
      }
    }
    return Duration.ofNanos(delayNanos);
  }
}
