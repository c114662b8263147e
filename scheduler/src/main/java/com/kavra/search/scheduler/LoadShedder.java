package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a node has more requests of one kind than it can serve.
 *
 * <p>A burst, such as the one after a garbage collection, is queued, because the queue drains by
 * itself. A queue that stays above the target delay for a whole interval is overload, and so is a
 * long queue during a surge of traffic. From then on every request that would wait longer than the
 * target is rejected, which keeps the workers busy and the accepted requests fast, until an
 * interval passes without a rejection.
 *
 * <p>Code is several times slower until the JIT compiler has compiled it: after a start, and after
 * the first requests of a kind have deoptimized the code that all share. That queue drains too, so
 * compilation time extends the interval.
 *
 * <p>Thread-safe. Updates may race, which moves a transition by one request.
 */
public final class LoadShedder {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int SURGE_MULTIPLE_OF_TARGET_DELAY = 3;

  /** More than a young collection causes. */
  private static final long MIN_SURGE_DELAY_NANOS = Duration.ofMillis(70).toNanos();

  /** A long queue this soon after shedding has ended belongs to the same overload. */
  private static final long RECURRENCE_NANOS = Duration.ofSeconds(4).toNanos();

  /** A queue this soon after a surge is due to its traffic, even if the compiler is busy. */
  private static final long SURGE_MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  /** Beside less traffic than this, any burst would count as a surge. */
  private static final int MIN_SURGE_BASELINE_PER_SECOND = 100;

  /** At half load, a queue needs about as long to drain as it had to grow. */
  private static final int TOLERANCE_PER_COMPILATION_TIME = 3;

  private static final long MAX_COMPILATION_TOLERANCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A search queues up to four times, and has a default timeout of 30 s. */
  static final long MAX_COMPILATION_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

  private final LongSupplier compilationNanos;
  private final ArrivalRate arrivalRate;
  private final long targetDelayNanos;
  private final long surgeDelayNanos;

  private volatile boolean aboveTarget;
  private volatile long aboveTargetSinceNanos;
  private volatile long aboveTargetSinceCompilationNanos;
  private volatile long lastAboveTargetNanos;
  private volatile long sheddingEndNanos;
  private volatile long lastSurgeNanos;

  /** Creates a shedder that ignores JIT compilation. */
  public LoadShedder(Duration targetDelay, long nowNanos) {
    this(targetDelay, () -> 0, nowNanos);
  }

  /**
   * @param compilationNanos returns the total time of the process's JIT compilations
   */
  public LoadShedder(Duration targetDelay, LongSupplier compilationNanos, long nowNanos) {
    this.compilationNanos = compilationNanos;
    targetDelayNanos = targetDelay.toNanos();
    surgeDelayNanos =
        Math.max(MIN_SURGE_DELAY_NANOS, SURGE_MULTIPLE_OF_TARGET_DELAY * targetDelayNanos);
    arrivalRate = new ArrivalRate(nowNanos);
    sheddingEndNanos = nowNanos - RECURRENCE_NANOS;
    lastSurgeNanos = nowNanos - SURGE_MEMORY_NANOS;
  }

  /** Returns whether to reject a request that would wait for {@code expectedDelayNanos}. */
  public boolean shouldReject(long expectedDelayNanos, long nowNanos) {
    return shouldReject(expectedDelayNanos, /* toleratesSurge= */ false, nowNanos);
  }

  /**
   * Returns whether to reject a request that would wait for {@code expectedDelayNanos}.
   *
   * @param toleratesSurge whether to tolerate a queue for two intervals, even in a surge
   */
  public boolean shouldReject(long expectedDelayNanos, boolean toleratesSurge, long nowNanos) {
    arrivalRate.recordArrivals(1, nowNanos);
    if (isSurge()) {
      lastSurgeNanos = nowNanos;
    }
    if (expectedDelayNanos <= targetDelayNanos) {
      if (aboveTarget) {
        aboveTarget = false;
      }
      return false;
    }
    // The queue may have drained unobserved if nothing arrived for a while.
    if (!aboveTarget || nowNanos - lastAboveTargetNanos > INTERVAL_NANOS) {
      aboveTargetSinceNanos = nowNanos;
      aboveTargetSinceCompilationNanos = compilationNanos.getAsLong();
      aboveTarget = true;
    }
    lastAboveTargetNanos = nowNanos;
    long toleranceNanos = toleratesSurge ? 2 * INTERVAL_NANOS : INTERVAL_NANOS;
    // A later rise of traffic may only be clients that the queue had held back.
    long intervalCount = (nowNanos - aboveTargetSinceNanos) / INTERVAL_NANOS;
    boolean mayBeSurge = !toleratesSurge && intervalCount == 0;
    boolean followsSurge =
        !toleratesSurge && intervalCount == 1 && nowNanos - lastSurgeNanos < SURGE_MEMORY_NANOS;
    boolean overloaded =
        isShedding(nowNanos)
            || followsSurge
            || nowNanos - aboveTargetSinceNanos
                >= toleranceNanos + computeCompilationToleranceNanos(expectedDelayNanos)
            || (mayBeSurge
                && expectedDelayNanos > surgeDelayNanos
                && (isSurge() || nowNanos - sheddingEndNanos < RECURRENCE_NANOS));
    if (overloaded) {
      sheddingEndNanos = nowNanos + INTERVAL_NANOS;
      arrivalRate.freezeBaseline(nowNanos + INTERVAL_NANOS);
    }
    return overloaded;
  }

  /** Returns whether a request has been rejected within the last interval. */
  public boolean isShedding(long nowNanos) {
    return nowNanos - sheddingEndNanos < 0;
  }

  private long computeCompilationToleranceNanos(long expectedDelayNanos) {
    return expectedDelayNanos > MAX_COMPILATION_DELAY_NANOS
        ? 0
        : Math.min(
            MAX_COMPILATION_TOLERANCE_NANOS,
            TOLERANCE_PER_COMPILATION_TIME
                * (compilationNanos.getAsLong() - aboveTargetSinceCompilationNanos));
  }

  private boolean isSurge() {
    double baselinePerSecond = arrivalRate.getBaselinePerSecond();
    return baselinePerSecond >= MIN_SURGE_BASELINE_PER_SECOND && arrivalRate.isSurging();
  }
}
