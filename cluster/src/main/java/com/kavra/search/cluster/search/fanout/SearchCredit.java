package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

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

  /** An overload is clear if the offered rate exceeds the capacity by this share. */
  private static final double CLEAR_OVERLOAD_SHARE = 0.5;

  /** The shortest time in which the rate corrects a queue. A slower feedback needs a longer one. */
  private static final double MIN_RESPONSE_SECONDS = 0.1;

  private static final double MAX_RESPONSE_SECONDS = 2;

  /** The estimate of a round rises by at most this share of the elapsed time. */
  private static final double ROUND_RISE_SHARE = 0.05;

  /** Beyond this excess, the rate of answers is the capacity, and the replies are out of date. */
  private static final double BACKLOG_SECONDS = 0.05;

  /** The capacity is at most this multiple of what the answers and the idle time imply. */
  private static final double MAX_UNTESTED_FACTOR = 1.5;

  /** The rate rises faster while the busiest shard's workers are busy for less than this share. */
  private static final double FULL_BUSY_SHARE = 0.95;

  /** The time over which a replica's recent idle time counts as spare capacity. */
  private static final double IDLE_HORIZON_NANOS = 500e6;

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

  /** For how long, and up to which delay, a minority of the shards may be overloaded. */
  private static final long SHARD_TOLERANCE_NANOS = Duration.ofMillis(500).toNanos();

  private static final double MAX_TOLERATED_DELAY_SECONDS = 0.12;

  /**
   * The limit is lifted once no shard has been busier than this for {@link #MAX_HEADROOM_NANOS}.
   */
  private static final int MAX_HEADROOM_BUSY_PERCENT = 70;

  private static final long MIN_HEADROOM_IDLE_NANOS = Duration.ofMillis(30).toNanos();
  private static final double MAX_HEADROOM_EXCESS_FACTOR = 1.1;
  private static final long MAX_HEADROOM_NANOS = Duration.ofMillis(400).toNanos();

  /** With fewer searches in that time, a coordinator has too few reports to tell. */
  private static final int MIN_HEADROOM_SEARCH_COUNT = 32;

  /**
   * While limited, the searches in flight are at most those admitted in this many rounds and {@link
   * #MAX_WAIT_SECONDS}. That stops a queue from growing before a report has shown it.
   */
  private static final double MAX_ROUNDS_IN_FLIGHT = 3;

  private static final double MAX_WAIT_SECONDS = 0.015;

  private static final int MIN_IN_FLIGHT_COUNT = 6;

  /** While limited, a burst is tolerated for at most this many rounds, which bound its cause. */
  private static final double MAX_BURST_ROUNDS = 3;

  private final AtomicInteger inFlightCount = new AtomicInteger();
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

  /** The shortest recent round. */
  @GuardedBy("this")
  private double roundSeconds;

  @GuardedBy("this")
  private double maxInFlightCount;

  @GuardedBy("this")
  private double tokenCount;

  @GuardedBy("this")
  private long lastRefillNanos;

  @GuardedBy("this")
  private long lastRefusalNanos;

  /** When no shard was last overloaded. */
  @GuardedBy("this")
  private long lastUnloadedNanos;

  /** When some shard last lacked headroom. */
  @GuardedBy("this")
  private long lastFullNanos;

  SearchCredit(long nowNanos) {
    lastUnloadedNanos = nowNanos;
    lastFullNanos = nowNanos;
    lastUpdateNanos = nowNanos;
    offeredRate = new EventRate(nowNanos);
    answeredRate = new EventRate(nowNanos);
  }

  /** Returns whether a search could start now. Otherwise the caller must refuse it. */
  boolean hasCredit(long nowNanos) {
    return !isLimited || takeTokens(0, nowNanos);
  }

  /**
   * Returns whether a search may start. If so, {@link #releaseCredit} or {@link #refundCredit} must
   * follow.
   */
  boolean tryAcquireCredit(long nowNanos) {
    boolean isAdmitted = !isLimited || takeTokens(1, nowNanos);
    if (isAdmitted) {
      offeredRate.recordEvent();
      inFlightCount.incrementAndGet();
    }
    return isAdmitted;
  }

  /** Takes back the credit of a search that does not use the queues of simple searches. */
  synchronized void refundCredit() {
    inFlightCount.decrementAndGet();
    tokenCount++;
  }

  /** Records the end of a search that held credit. */
  void releaseCredit(boolean isAnswered) {
    inFlightCount.decrementAndGet();
    if (isAnswered) {
      answeredRate.recordEvent();
    }
  }

  /** Returns whether searches have been refused within the last second. */
  synchronized boolean isLimited(long nowNanos) {
    isLimited = isLimited && nowNanos - lastRefusalNanos <= LIMIT_LIFETIME_NANOS;
    return isLimited;
  }

  /**
   * Adjusts the rate, unless that has just been done.
   *
   * @param roundNanos how long the newest reports took to arrive, without their wait for a worker,
   *     or 0
   */
  void updateRate(
      long roundNanos,
      Function<ReportedLoads.Strictness, ReportedLoads> loadCollector,
      long nowNanos) {
    if (nowNanos - lastUpdateNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    ReportedLoads loads = loadCollector.apply(computeStrictness());
    synchronized (this) {
      double intervalSeconds = (nowNanos - lastUpdateNanos) / 1e9;
      lastUpdateNanos = nowNanos;
      offeredRate.updateRate(nowNanos);
      answeredRate.updateRate(nowNanos);
      if (roundNanos > 0) {
        roundSeconds =
            Math.min(roundNanos / 1e9, roundSeconds + intervalSeconds * ROUND_RISE_SHARE);
      }
      if (!isOverloaded(loads.highest())) {
        lastUnloadedNanos = nowNanos;
      }
      if (!hasHeadroom(loads.highest())) {
        lastFullNanos = nowNanos;
      }
      if (nowNanos - lastFullNanos > MAX_HEADROOM_NANOS
          && (nowNanos - lastFullNanos) / 1e9 * offeredRate.getPerSecond()
              > MIN_HEADROOM_SEARCH_COUNT) {
        isLimited = false;
      } else if (!isLimited && needsLimit(loads, nowNanos)) {
        beginLimit(nowNanos);
      }
      if (isLimited) {
        refillTokens(nowNanos);
        adjustRate(loads.highest(), intervalSeconds);
      }
    }
  }

  private synchronized ReportedLoads.Strictness computeStrictness() {
    return new ReportedLoads.Strictness(
        computeSeverity(),
        isLimited ? (long) (MAX_BURST_ROUNDS * roundSeconds * 1e9) : Long.MAX_VALUE);
  }

  @GuardedBy("this")
  private double computeSeverity() {
    double excessShare = isLimited ? offeredRate.getPerSecond() / capacity - 1 : 0;
    return Math.clamp(excessShare / CLEAR_OVERLOAD_SHARE, 0, 1);
  }

  /** Among many shards, one is often overloaded briefly, as when its machines stall. */
  @GuardedBy("this")
  private boolean needsLimit(ReportedLoads loads, long nowNanos) {
    return isOverloaded(loads.median())
        || (isOverloaded(loads.highest())
            && (nowNanos - lastUnloadedNanos > SHARD_TOLERANCE_NANOS
                || getDelaySeconds(loads.highest()) > MAX_TOLERATED_DELAY_SECONDS));
  }

  private static boolean isOverloaded(WorkerLoad load) {
    return load.isOverloaded() && load.standingDelayNanos() > WorkerLoad.TARGET_DELAY_NANOS;
  }

  /** After bursts, the recent idle time shows that the few refused searches would have fitted. */
  @GuardedBy("this")
  private boolean hasHeadroom(WorkerLoad load) {
    return (load.standingDelayNanos() < WorkerLoad.MIN_STANDING_DELAY_NANOS
            && load.busyPercent() <= MAX_HEADROOM_BUSY_PERCENT)
        || (isLimited
            && load.idleNanos() >= MIN_HEADROOM_IDLE_NANOS
            && offeredRate.getPerSecond() < MAX_HEADROOM_EXCESS_FACTOR * capacity);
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
  private void adjustRate(WorkerLoad load, double intervalSeconds) {
    double responseSeconds =
        Math.clamp(2 * (roundSeconds + 1 / capacity), MIN_RESPONSE_SECONDS, MAX_RESPONSE_SECONDS);
    double excessSeconds = getDelaySeconds(load) - computeTargetSeconds();
    double stepShare = Math.min(1, intervalSeconds / responseSeconds);
    // While a burst drains the workers are never idle, but they were before it.
    double recentIdleShare = (1 - computeSeverity()) * load.idleNanos() / IDLE_HORIZON_NANOS;
    double busyShare =
        excessSeconds > 0
            ? 1
            : Math.clamp(
                load.busyPercent() / 100.0 / FULL_BUSY_SHARE,
                MIN_BUSY_SHARE,
                Math.max(MIN_BUSY_SHARE, 1 - recentIdleShare));
    if (excessSeconds > BACKLOG_SECONDS) {
      capacity += (answeredRate.getPerSecond() - capacity) * stepShare;
    } else {
      capacity *=
          StrictMath.exp(
              -stepShare * (excessSeconds / responseSeconds / 2 + StrictMath.log(busyShare)));
    }
    // Credit that was not used has not been tested, and must not accumulate.
    capacity = Math.min(capacity, MAX_UNTESTED_FACTOR * answeredRate.getPerSecond() / busyShare);
    double minRate = Math.max(MIN_RATE, MIN_ADMITTED_SHARE * offeredRate.getPerSecond());
    capacity = Math.max(minRate, capacity);
    admittedRate =
        Math.max(
            minRate, capacity * Math.max(MIN_DRAIN_FACTOR, 1 - excessSeconds / responseSeconds));
    // Without a queue, many searches in flight only mean late replies.
    maxInFlightCount =
        load.standingDelayNanos() < WorkerLoad.MIN_STANDING_DELAY_NANOS
            ? Double.POSITIVE_INFINITY
            : MIN_IN_FLIGHT_COUNT
                + capacity * (MAX_ROUNDS_IN_FLIGHT * roundSeconds + MAX_WAIT_SECONDS);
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
    if (tokenCount < 1 || inFlightCount.get() >= maxInFlightCount) {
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
    private static final double MIN_EVENT_COUNT = 12;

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
      double retainedShare = StrictMath.exp(-seconds / getMemorySeconds());
      weightedCount = weightedCount * retainedShare + (double) newCount.sumThenReset();
      // A longer gap is idle time, which says nothing about the rate.
      weightedSeconds = weightedSeconds * retainedShare + Math.min(seconds, MAX_MEMORY_SECONDS);
    }

    private double getMemorySeconds() {
      return Math.clamp(
          MIN_EVENT_COUNT / Math.max(MIN_RATE, getPerSecond()), MEMORY_SECONDS, MAX_MEMORY_SECONDS);
    }

    double getPerSecond() {
      return weightedSeconds == 0 ? 0 : weightedCount / weightedSeconds;
    }
  }
}
