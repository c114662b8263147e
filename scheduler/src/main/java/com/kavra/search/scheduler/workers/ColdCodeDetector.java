package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells whether the process is warming up: it has run few searches, or the JIT compiler has
 * recently been busy for over a quarter of the time. That also follows the first requests of a
 * kind, which deoptimize shared code. Thread-safe.
 */
final class ColdCodeDetector {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** At half load, a queue needs about as long to drain as it had to grow. */
  private static final int CREDIT_PER_COMPILATION_TIME = 4;

  private static final long MIN_CREDIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_CREDIT_NANOS = Duration.ofSeconds(8).toNanos();

  private static final int WARM_TASK_COUNT = 8192;

  private final TaskClock clock;
  private final AtomicInteger taskCount = new AtomicInteger();
  private volatile long lastSampleNanos;

  /** A leaky bucket that compilation fills and elapsed time drains. */
  private volatile long creditNanos;

  @GuardedBy("this")
  private long lastCompilationNanos;

  ColdCodeDetector(TaskClock clock) {
    this.clock = clock;
    lastSampleNanos = clock.getMonotonicNanos();
    lastCompilationNanos = clock.getCompilationNanos();
  }

  void recordEndedTask() {
    if (taskCount.get() < WARM_TASK_COUNT) {
      taskCount.incrementAndGet();
    }
  }

  boolean isWarmingUp(long nowNanos) {
    if (nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      updateCredit(nowNanos);
    }
    return creditNanos > MIN_CREDIT_NANOS || taskCount.get() < WARM_TASK_COUNT;
  }

  private synchronized void updateCredit(long nowNanos) {
    long elapsedNanos = nowNanos - lastSampleNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      lastSampleNanos = nowNanos;
      long compilationNanos = clock.getCompilationNanos();
      long earnedNanos = CREDIT_PER_COMPILATION_TIME * (compilationNanos - lastCompilationNanos);
      lastCompilationNanos = compilationNanos;
      creditNanos = Math.clamp(creditNanos + earnedNanos - elapsedNanos, 0, MAX_CREDIT_NANOS);
    }
  }
}
