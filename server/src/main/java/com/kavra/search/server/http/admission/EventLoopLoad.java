package com.kavra.search.server.http.admission;

import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.overload.LoadShedder;
import com.kavra.search.scheduler.overload.LoadShedder.Tolerance;
import java.time.Duration;

/**
 * Detects that one event loop has more requests than it can read. Those wait in their sockets,
 * where no queue of the node shows them, for about as long as an iteration of the loop takes.
 * Confined to the loop.
 */
final class EventLoopLoad {
  private static final Duration TARGET_DELAY = Duration.ofMillis(10);

  /** An iteration with fewer requests is slow for a reason that refusing them cannot cure. */
  static final int MIN_OVERLOAD_REQUEST_COUNT = 64;

  private static final int MIN_BURST_REQUEST_COUNT = 256;
  private static final int MAX_BATCH_SIZE = 128;

  private final Scheduler scheduler;
  private final LoadShedder loadShedder;
  private int requestCount;
  private int previousRequestCount;
  private int admittedCount;
  private long firstRequestNanos;
  private long previousIterationNanos;

  EventLoopLoad(Scheduler scheduler, long nowNanos) {
    this.scheduler = scheduler;
    loadShedder = new LoadShedder(TARGET_DELAY, nowNanos);
  }

  /** Called before the loop polls its sockets. */
  void finishIteration(long nowNanos) {
    previousIterationNanos =
        requestCount < MIN_OVERLOAD_REQUEST_COUNT ? 0 : nowNanos - firstRequestNanos;
    previousRequestCount = requestCount;
    requestCount = 0;
    admittedCount = 0;
  }

  void recordAdmission() {
    admittedCount++;
  }

  /**
   * Returns whether this iteration has admitted all that an overloaded node may. The workers' queue
   * shows those requests only after their barrier.
   */
  boolean isBatchFull() {
    return admittedCount >= MAX_BATCH_SIZE;
  }

  /** Counts a request, and returns whether the loop is too busy for it. */
  boolean recordRequest(long nowNanos) {
    if (requestCount++ == 0) {
      firstRequestNanos = nowNanos;
    }
    long currentIterationNanos =
        requestCount < MIN_OVERLOAD_REQUEST_COUNT ? 0 : nowNanos - firstRequestNanos;
    long delayNanos = previousIterationNanos / 2 + currentIterationNanos;
    return loadShedder.shouldReject(delayNanos, selectTolerance(), nowNanos);
  }

  private Tolerance selectTolerance() {
    if (scheduler.isWarmingUp()) {
      return Tolerance.WARM_UP;
    }
    return Math.max(requestCount, previousRequestCount) >= MIN_BURST_REQUEST_COUNT
        ? Tolerance.BURST
        : Tolerance.INTERVAL;
  }
}
