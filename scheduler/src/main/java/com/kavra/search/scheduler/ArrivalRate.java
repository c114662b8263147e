package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Compares the recent rate of some requests with their usual rate. That tells a surge of traffic
 * from the burst after a pause, whose requests would have arrived anyway. Thread-safe.
 */
public final class ArrivalRate {
  private static final long SAMPLE_NANOS = Duration.ofMillis(20).toNanos();
  private static final double RECENT_WINDOW_SECONDS = 0.4;
  private static final double BASELINE_WINDOW_SECONDS = 20;

  /** A longer gap between requests is idle time, which says nothing about the usual rate. */
  private static final double MAX_SAMPLE_SECONDS = 1;

  private static final double MIN_BASELINE_SECONDS = 3;

  private final LongAdder sampleCount = new LongAdder();
  private volatile long sampleStartNanos;
  private volatile long baselineResumeNanos;
  private volatile double recentPerSecond;
  private volatile double baselinePerSecond;
  private volatile double baselineSeconds;

  public ArrivalRate(long nowNanos) {
    sampleStartNanos = nowNanos;
    baselineResumeNanos = nowNanos;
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

  public double getRecentPerSecond() {
    return recentPerSecond;
  }

  /** Returns the usual rate, or 0 until there has been traffic for a few seconds. */
  public double getBaselinePerSecond() {
    return baselineSeconds < MIN_BASELINE_SECONDS ? 0 : baselinePerSecond;
  }

  private synchronized void finishSample(long nowNanos) {
    if (nowNanos - sampleStartNanos < SAMPLE_NANOS) {
      return;
    }
    double seconds = (nowNanos - sampleStartNanos) / 1e9;
    sampleStartNanos = nowNanos;
    double perSecond = sampleCount.sumThenReset() / seconds;
    recentPerSecond +=
        (perSecond - recentPerSecond) * -Math.expm1(-seconds / RECENT_WINDOW_SECONDS);
    if (seconds <= MAX_SAMPLE_SECONDS && nowNanos - baselineResumeNanos >= 0) {
      baselineSeconds = Math.min(baselineSeconds + seconds, BASELINE_WINDOW_SECONDS);
      baselinePerSecond += (perSecond - baselinePerSecond) * seconds / baselineSeconds;
    }
  }
}
