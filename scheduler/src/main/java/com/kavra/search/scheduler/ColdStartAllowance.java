package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Lets the first searches of a process queue while their code is compiled. Such a queue drains once
 * that is done, so it is no overload. Thread-safe; a race moves the end by one request.
 */
final class ColdStartAllowance {
  private static final int WARM_TASK_COUNT = 8192;

  private static final long MAX_DURATION_NANOS = Duration.ofSeconds(15).toNanos();
  private static final int MAX_QUEUED_TASKS_PER_WORKER = 512;

  private final int maxQueuedCount;
  private final AtomicInteger endedTaskCount = new AtomicInteger();
  private volatile boolean isQueueLimitExceeded;
  private volatile @Nullable Long startNanos;

  ColdStartAllowance(int workerCount) {
    maxQueuedCount = MAX_QUEUED_TASKS_PER_WORKER * workerCount;
  }

  void recordEndedTask() {
    if (endedTaskCount.get() < WARM_TASK_COUNT) {
      endedTaskCount.incrementAndGet();
    }
  }

  /**
   * Returns whether to accept a queue of {@code queuedCount} tasks that would count as overload.
   */
  boolean toleratesQueue(int queuedCount, long nowNanos) {
    if (queuedCount > maxQueuedCount) {
      // From now on the LoadShedder decides.
      isQueueLimitExceeded = true;
    }
    if (startNanos == null && endedTaskCount.get() < WARM_TASK_COUNT) {
      startNanos = nowNanos;
    }
    return isCold(nowNanos) && !isQueueLimitExceeded;
  }

  /** Returns whether the first searches are still being compiled. */
  boolean isCold(long nowNanos) {
    return endedTaskCount.get() < WARM_TASK_COUNT
        && (startNanos == null || hadColdQueueRecently(nowNanos));
  }

  /** Such a queue holds clients back, which distorts the usual rate for a while. */
  boolean hadColdQueueRecently(long nowNanos) {
    Long firstNanos = startNanos;
    return firstNanos != null && nowNanos - firstNanos < MAX_DURATION_NANOS;
  }
}
