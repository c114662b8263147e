package com.kavra.search.scheduler.overload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the arrivals of some requests with their usual rate. That tells a surge of traffic from
 * the burst after a pause, whose requests would have arrived anyway. Thread-safe.
 */
public final class ArrivalRate {
  private static final long SAMPLE_NANOS = Duration.ofMillis(10).toNanos();
  private static final double BASELINE_WINDOW_SECONDS = 5;
  private static final double MIN_BASELINE_SECONDS = 2;

  /** The usual rate leaves out at least this much of the latest traffic, which may be a surge. */
  private static final long BASELINE_LAG_NANOS = Duration.ofMillis(500).toNanos();

  /** A longer gap between requests is idle time, which says nothing about the usual rate. */
  private static final double MAX_SAMPLE_SECONDS = 1;

  /** Above the 1.5 times that a node gets when one of three fails. */
  private static final double SURGE_MULTIPLE_OF_BASELINE = 1.7;

  /** A surge has exceeded that rate by the usual traffic of this long. */
  private static final double SURGE_EXCESS_SECONDS = 0.04;

  private final LongAdder sampleCount = new LongAdder();
  private volatile long sampleStartNanos;
  private volatile long baselineResumeNanos;
  private volatile double baselinePerSecond;

  /** A leaky bucket, in seconds of the usual traffic. */
  private volatile double excessSeconds;

  /** The usual traffic of the latest gap, which may still arrive. */
  @GuardedBy("this")
  private double delayedSeconds;

  @GuardedBy("this")
  private double meanPerSecond;

  @GuardedBy("this")
  private double meanSeconds;

  @GuardedBy("this")
  private double nextBaselinePerSecond;

  @GuardedBy("this")
  private long nextBaselineNanos;

  public ArrivalRate(long nowNanos) {
    sampleStartNanos = nowNanos;
    baselineResumeNanos = nowNanos;
    nextBaselineNanos = nowNanos;
  }

  /** Counts {@code count} requests or bytes, which may be 0 to let time pass. */
  public void recordArrivals(long count, long nowNanos) {
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      finishSample(nowNanos);
    }
    sampleCount.add(count);
  }

  /** Keeps the traffic until {@code endNanos}, which is overload, out of the usual rate. */
  public void freezeBaseline(long endNanos) {
    baselineResumeNanos = endNanos;
  }

  public boolean isSurging() {
    return excessSeconds > SURGE_EXCESS_SECONDS;
  }

  /** Returns the usual rate, or 0 until there has been traffic for a few seconds. */
  public double getBaselinePerSecond() {
    return baselinePerSecond;
  }

  private synchronized void finishSample(long nowNanos) {
    if (nowNanos - sampleStartNanos < SAMPLE_NANOS) {
      return;
    }
    double seconds = (nowNanos - sampleStartNanos) / 1e9;
    sampleStartNanos = nowNanos;
    double count = (double) sampleCount.sumThenReset();
    if (baselinePerSecond > 0) {
      updateExcess(count / baselinePerSecond, seconds);
    }
    if (nowNanos - baselineResumeNanos < 0) {
      meanPerSecond = baselinePerSecond;
      nextBaselinePerSecond = baselinePerSecond;
    } else if (seconds <= MAX_SAMPLE_SECONDS) {
      updateBaseline(count, seconds, nowNanos);
    }
  }

  @GuardedBy("this")
  private void updateExcess(double arrivedSeconds, double seconds) {
    double lateSeconds = Math.clamp(arrivedSeconds - seconds, 0, delayedSeconds);
    double gapSeconds = seconds - arrivedSeconds;
    // Traffic that does not follow its gap soon is not late, but lost.
    delayedSeconds =
        Math.clamp(
            Math.max(gapSeconds, delayedSeconds - lateSeconds - seconds / 4),
            0,
            MAX_SAMPLE_SECONDS);
    excessSeconds =
        Math.clamp(
            excessSeconds + arrivedSeconds - lateSeconds - SURGE_MULTIPLE_OF_BASELINE * seconds,
            0,
            4 * SURGE_EXCESS_SECONDS);
  }

  @GuardedBy("this")
  private void updateBaseline(double count, double seconds, long nowNanos) {
    meanSeconds = Math.min(meanSeconds + seconds, BASELINE_WINDOW_SECONDS);
    meanPerSecond += (count - meanPerSecond * seconds) / meanSeconds;
    if (nowNanos - nextBaselineNanos >= 0 && meanSeconds >= MIN_BASELINE_SECONDS) {
      baselinePerSecond = nextBaselinePerSecond;
      nextBaselinePerSecond = meanPerSecond;
      nextBaselineNanos = nowNanos + BASELINE_LAG_NANOS;
    }
  }
}
