package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/**
 * The assumed CPU time of a task whose shape has no sample. A client that generates the names of
 * its aggregations never repeats a shape, so a series of new shapes counts as one. Thread-safe.
 */
final class NewShapeCost {
  /** Keeps the first tasks of a flood from delaying the searches that are known to be cheap. */
  private static final long MIN_COST_NANOS = 2_000_000;

  private static final int MIN_SERIES_LENGTH = 8;
  private static final long MAX_SAMPLE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private final ShapeCost firstSamples = new ShapeCost();

  @GuardedBy("this")
  private long seriesLength;

  @GuardedBy("this")
  private long lastSampleNanos;

  /** Records the first sample of a shape. */
  synchronized void addSample(long cpuNanos, long nowNanos) {
    seriesLength = getSeriesLength(nowNanos) + 1;
    lastSampleNanos = nowNanos;
    firstSamples.addSample(cpuNanos, nowNanos);
  }

  synchronized long estimateNanos(long nowNanos) {
    return getSeriesLength(nowNanos) < MIN_SERIES_LENGTH
        ? MIN_COST_NANOS
        : Math.max(MIN_COST_NANOS, firstSamples.getMeanNanos());
  }

  @GuardedBy("this")
  private long getSeriesLength(long nowNanos) {
    return nowNanos - lastSampleNanos > MAX_SAMPLE_GAP_NANOS ? 0 : seriesLength;
  }
}
