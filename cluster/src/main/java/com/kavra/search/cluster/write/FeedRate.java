package com.kavra.search.cluster.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.ArrivalRate;
import java.time.Duration;

/**
 * The rate that a live feed of large requests keeps while searches are congested. A feed's requests
 * accumulate when they are delayed. A loader with a few connections never has more requests than
 * those, and one with many has them from its start, so neither gets such a rate. Thread-safe.
 */
final class FeedRate {
  private static final int MAX_USUAL_REQUEST_COUNT = 3;

  /** Lets the accumulated requests drain. */
  private static final double MULTIPLE_OF_USUAL_RATE = 1.25;

  /**
   * For a feed that has just begun. It is 5,000 small updates, as ordinary writes keep on 2 cores.
   */
  private static final double MIN_FULL_QUEUE_BYTES_PER_SECOND = 1536 << 10;

  private static final long BACKLOG_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Later requests are those of another client. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(5).toNanos();

  /** In bytes. */
  @GuardedBy("this")
  private ArrivalRate usualRate;

  @GuardedBy("this")
  private int requestCount;

  @GuardedBy("this")
  private long lastEndNanos;

  FeedRate(long nowNanos) {
    usualRate = new ArrivalRate(nowNanos);
    lastEndNanos = nowNanos;
  }

  /** {@code isPaced} is false without searches, when the rate says nothing about their latency. */
  synchronized void recordRequestStart(long sizeBytes, boolean isPaced, long nowNanos) {
    if (!isPaced || (requestCount == 0 && nowNanos - lastEndNanos > MAX_IDLE_NANOS)) {
      usualRate = new ArrivalRate(nowNanos);
    }
    if (++requestCount > MAX_USUAL_REQUEST_COUNT) {
      usualRate.freezeBaseline(nowNanos + BACKLOG_MEMORY_NANOS);
    }
    usualRate.recordArrivals(sizeBytes, nowNanos);
  }

  synchronized void recordRequestEnd(long nowNanos) {
    requestCount--;
    lastEndNanos = nowNanos;
  }

  synchronized double getGuaranteedBytesPerSecond() {
    if (requestCount <= MAX_USUAL_REQUEST_COUNT) {
      return 0;
    }
    return Math.max(
        MULTIPLE_OF_USUAL_RATE * usualRate.getBaselinePerSecond(),
        requestCount > BatchPacer.MAX_REQUEST_COUNT * 3 / 4 ? MIN_FULL_QUEUE_BYTES_PER_SECOND : 0);
  }
}
