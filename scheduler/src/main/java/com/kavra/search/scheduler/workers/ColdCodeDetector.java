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

  // The CPU time of a task, in millionths of the usual one.
  private static final long USUAL_COST = 1_000_000;
  private static final long SLOW_COST = 1_750_000;
  private static final long MAX_COST_SAMPLE = 4_000_000;

  private static final long SLOW_CODE_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final MovingAverage relativeCost = new MovingAverage(USUAL_COST, 64);
  private volatile long slowCodeEndNanos;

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
    slowCodeEndNanos = lastSampleNanos;
    lastCompilationNanos = clock.getCompilationNanos();
  }

  void recordEndedTask() {
    if (isNewProcess()) {
      taskCount.incrementAndGet();
    }
  }

  /**
   * Records the CPU time of a task, and the usual one of its shape. Code counts as slow until the
   * backlog that it has left is gone.
   */
  void recordCost(long cpuNanos, long usualNanos, boolean hasBacklog, long nowNanos) {
    relativeCost.addSample(
        Math.min(USUAL_COST * cpuNanos / Math.max(1, usualNanos), MAX_COST_SAMPLE));
    if (isNewProcess()
        || relativeCost.getMean() > SLOW_COST
        || (hasBacklog && isCodeSlow(nowNanos))) {
      slowCodeEndNanos = nowNanos + SLOW_CODE_MEMORY_NANOS;
    }
  }

  boolean isNewProcess() {
    return taskCount.get() < WARM_TASK_COUNT;
  }

  /**
   * Returns whether a warm-up has recently made searches slow. An overload keeps the compiler busy
   * too, since it reaches new code, but does not raise the CPU time of a search.
   */
  boolean isCodeSlow(long nowNanos) {
    return isWarmingUp(nowNanos) && (isNewProcess() || nowNanos - slowCodeEndNanos < 0);
  }

  boolean isWarmingUp(long nowNanos) {
    if (nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      updateCredit(nowNanos);
    }
    return creditNanos > MIN_CREDIT_NANOS || isNewProcess();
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
