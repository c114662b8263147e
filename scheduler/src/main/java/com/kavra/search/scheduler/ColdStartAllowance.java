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
      // This is overload, whatever the state of the code.
      endedTaskCount.set(WARM_TASK_COUNT);
    }
    Long firstNanos = startNanos;
    if (firstNanos == null) {
      firstNanos = nowNanos;
      startNanos = firstNanos;
    }
    return endedTaskCount.get() < WARM_TASK_COUNT && nowNanos - firstNanos < MAX_DURATION_NANOS;
  }
}
