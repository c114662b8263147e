package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * The rate at which a coordinator admits the searches of one index. A search that holds credit is
 * queued by every shard, so a refusal wastes no work. See journal/credit.md. Thread-safe.
 *
 * <p>Credit is unlimited until even the least loaded replica of some shard is overloaded. The rate
 * then holds the standing delay of the busiest shard at a target, and is lifted after a second
 * without a refusal. Only the workers' load lowers it, and never the latency of a reply.
 */
final class SearchCredit {
  /** Below the delay at which a replica refuses the reads that hold no credit. */
  private static final double TARGET_DELAY_SECONDS = WorkerLoad.TARGET_DELAY_NANOS / 1e9;

  /**
   * Added to the target for each factor of e between the offered and the admitted rate, so that the
   * admitted shares of all coordinators converge.
   */
  private static final double FAIRNESS_DELAY_SECONDS = 0.003;

  private static final double MAX_TARGET_DELAY_SECONDS = 0.018;

  /** Beyond this excess, the rate of answers is the capacity, and the replies are out of date. */
  private static final double BACKLOG_SECONDS = 0.05;

  /** The shortest time in which the rate corrects a queue. A slower feedback needs a longer one. */
  private static final double MIN_RESPONSE_SECONDS = 0.1;

  private static final double MAX_RESPONSE_SECONDS = 2;

  /** The rate rises faster while the busiest shard's workers are busy for less than this share. */
  private static final double FULL_BUSY_SHARE = 0.95;

  private static final double MIN_BUSY_SHARE = 0.02;

  /** The share of the rate that is admitted while a backlog drains. */
  private static final double MIN_DRAIN_FACTOR = 0.1;

  /** Searches a second. They bring the reports that end an overload. */
  private static final double MIN_RATE = 1;

  /** Of the offered rate. A higher overload is left to the shards' refusals. */
  private static final double MIN_ADMITTED_SHARE = 0.025;

  /** The unused credit that is kept, so that a pause of the coordinator loses none. */
  private static final double BURST_SECONDS = 0.05;

  /** Random arrivals rarely use up this much credit unless their rate is too high. */
  private static final double MIN_BURST_COUNT = 16;

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final long LIMIT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventRate offeredRate;
  private final EventRate answeredRate;

  /** Written under the lock. */
  private volatile boolean isLimited;

  /** Written under the lock. */
  private volatile long lastUpdateNanos;

  /** The estimate of this coordinator's part of the capacity, in searches a second. */
  @GuardedBy("this")
  private double capacity;

  /** {@link #capacity}, corrected to drain or fill the queue. */
  @GuardedBy("this")
  private double admittedRate;

  @GuardedBy("this")
  private double tokenCount;

  @GuardedBy("this")
  private long lastRefillNanos;

  @GuardedBy("this")
  private long lastRefusalNanos;

  SearchCredit(long nowNanos) {
    lastUpdateNanos = nowNanos;
    offeredRate = new EventRate(nowNanos);
    answeredRate = new EventRate(nowNanos);
  }

  /** Returns whether a search could start now. Otherwise the caller must refuse it. */
  boolean hasCredit(long nowNanos) {
    return !isLimited || takeTokens(0, nowNanos);
  }

  /** Returns whether a search may start. Otherwise the caller must refuse it. */
  boolean tryAcquireCredit(long nowNanos) {
    boolean isAdmitted = !isLimited || takeTokens(1, nowNanos);
    if (isAdmitted) {
      offeredRate.recordEvent();
    }
    return isAdmitted;
  }

  /** Takes back the credit of a search that does not use the queues of simple searches. */
  synchronized void refundCredit() {
    tokenCount++;
  }

  /** Records that the shards have run a search that held credit. */
  void recordAnswer() {
    answeredRate.recordEvent();
  }

  /** Returns whether searches have been refused within the last second. */
  synchronized boolean isLimited(long nowNanos) {
    isLimited = isLimited && nowNanos - lastRefusalNanos <= LIMIT_LIFETIME_NANOS;
    return isLimited;
  }

  /**
   * Adjusts the rate, unless that has just been done.
   *
   * @param roundNanos how long the newest reports took to arrive
   * @param busiestShardLoad of the least loaded replica of each shard, the highest load
   */
  void updateRate(long roundNanos, Supplier<WorkerLoad> busiestShardLoad, long nowNanos) {
    if (nowNanos - lastUpdateNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    WorkerLoad load = busiestShardLoad.get();
    synchronized (this) {
      double intervalSeconds = (nowNanos - lastUpdateNanos) / 1e9;
      lastUpdateNanos = nowNanos;
      offeredRate.updateRate(nowNanos);
      answeredRate.updateRate(nowNanos);
      if (!isLimited && load.isOverloaded() && getDelaySeconds(load) > TARGET_DELAY_SECONDS) {
        beginLimit(nowNanos);
      }
      if (isLimited) {
        refillTokens(nowNanos);
        adjustRate(load, Math.max(0, roundNanos / 1e9 - getDelaySeconds(load)), intervalSeconds);
      }
    }
  }

  @GuardedBy("this")
  private void beginLimit(long nowNanos) {
    isLimited = true;
    capacity = Math.max(MIN_RATE, answeredRate.getPerSecond());
    tokenCount = 1;
    lastRefillNanos = nowNanos;
    lastRefusalNanos = nowNanos;
  }

  /** A proportional and integral controller, whose gains follow the delay of its feedback. */
  @GuardedBy("this")
  private void adjustRate(WorkerLoad load, double roundSeconds, double intervalSeconds) {
    double responseSeconds =
        Math.clamp(2 * (roundSeconds + 1 / capacity), MIN_RESPONSE_SECONDS, MAX_RESPONSE_SECONDS);
    double excessSeconds = getDelaySeconds(load) - computeTargetSeconds();
    double stepShare = Math.min(1, intervalSeconds / responseSeconds);
    if (excessSeconds > BACKLOG_SECONDS) {
      capacity += (answeredRate.getPerSecond() - capacity) * stepShare;
    } else {
      double busyShare =
          excessSeconds > 0
              ? 1
              : Math.clamp(load.busyPercent() / 100.0 / FULL_BUSY_SHARE, MIN_BUSY_SHARE, 1);
      capacity *=
          StrictMath.exp(
              -stepShare * (excessSeconds / responseSeconds / 2 + StrictMath.log(busyShare)));
    }
    double minRate = Math.max(MIN_RATE, MIN_ADMITTED_SHARE * offeredRate.getPerSecond());
    capacity = Math.max(minRate, capacity);
    admittedRate =
        Math.max(
            minRate, capacity * Math.max(MIN_DRAIN_FACTOR, 1 - excessSeconds / responseSeconds));
  }

  @GuardedBy("this")
  private double computeTargetSeconds() {
    double excessFactor = Math.max(1, offeredRate.getPerSecond() / capacity);
    return Math.min(
        MAX_TARGET_DELAY_SECONDS,
        TARGET_DELAY_SECONDS + FAIRNESS_DELAY_SECONDS * StrictMath.log(excessFactor));
  }

  private synchronized boolean takeTokens(int takenCount, long nowNanos) {
    if (!isLimited(nowNanos)) {
      return true;
    }
    refillTokens(nowNanos);
    if (tokenCount < 1) {
      lastRefusalNanos = nowNanos;
      offeredRate.recordEvent();
      return false;
    }
    tokenCount -= takenCount;
    return true;
  }

  @GuardedBy("this")
  private void refillTokens(long nowNanos) {
    // The caller may have read the clock before the last refill.
    long elapsedNanos = Math.max(0, nowNanos - lastRefillNanos);
    lastRefillNanos += elapsedNanos;
    tokenCount =
        Math.min(
            Math.max(MIN_BURST_COUNT, admittedRate * BURST_SECONDS),
            tokenCount + admittedRate * elapsedNanos / 1e9);
  }

  private static double getDelaySeconds(WorkerLoad load) {
    return load.standingDelayNanos() / 1e9;
  }

  /** Counts events on any thread. Its other methods need the lock of the credit. */
  private static final class EventRate {
    private static final double MEMORY_SECONDS = 0.1;

    /** A rate from fewer events would be mostly noise, so they are remembered for longer. */
    private static final double MIN_EVENT_COUNT = 8;

    private static final double MAX_MEMORY_SECONDS = 2;

    private final LongAdder newCount = new LongAdder();
    private long lastUpdateNanos;
    private double weightedCount;
    private double weightedSeconds;

    EventRate(long nowNanos) {
      lastUpdateNanos = nowNanos;
    }

    void recordEvent() {
      newCount.increment();
    }

    void updateRate(long nowNanos) {
      double seconds = Math.max(0, nowNanos - lastUpdateNanos) / 1e9;
      lastUpdateNanos = nowNanos;
      double memorySeconds =
          Math.clamp(
              MIN_EVENT_COUNT / Math.max(MIN_RATE, getPerSecond()),
              MEMORY_SECONDS,
              MAX_MEMORY_SECONDS);
      double retainedShare = StrictMath.exp(-seconds / memorySeconds);
      weightedCount = weightedCount * retainedShare + (double) newCount.sumThenReset();
      // A longer gap is idle time, which says nothing about the rate.
      weightedSeconds = weightedSeconds * retainedShare + Math.min(seconds, MAX_MEMORY_SECONDS);
    }

    double getPerSecond() {
      return weightedSeconds == 0 ? 0 : weightedCount / weightedSeconds;
    }
  }
}
