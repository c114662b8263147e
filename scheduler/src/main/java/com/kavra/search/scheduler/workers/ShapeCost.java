package com.kavra.search.scheduler.workers;

import java.time.Duration;

/**
 * The measured CPU time of the tasks of one {@linkplain SearchTask#computeShape shape}.
 * Thread-safe; one of two racing samples may be lost.
 */
final class ShapeCost {
  private static final int MAX_WINDOW_SIZE = 64;

  /**
   * A rare shape has a smaller window, or its samples of uncompiled code would last for minutes.
   */
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MIN_WINDOW_SIZE = 4;
  private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int OUTLIER_MULTIPLE_OF_MEAN = 4;

  private static final int USUAL_WINDOW_SIZE = 4096;

  private volatile long usualNanos;
  private volatile int usualSampleCount;
  private volatile long meanNanos;
  private volatile int sampleCount;
  private volatile long lastSampleNanos;

  void addSample(long cpuNanos, long nowNanos) {
    int windowSize =
        Math.clamp(
            WINDOW_NANOS / Math.max(1, nowNanos - lastSampleNanos),
            MIN_WINDOW_SIZE,
            MAX_WINDOW_SIZE);
    int count = Math.min(sampleCount + 1, windowSize);
    long previousNanos = meanNanos;
    lastSampleNanos = nowNanos;
    meanNanos = previousNanos + (cpuNanos - previousNanos) / count;
    sampleCount = count;
    int usualCount = Math.min(usualSampleCount + 1, USUAL_WINDOW_SIZE);
    long previousUsualNanos = usualNanos;
    usualNanos = previousUsualNanos + (cpuNanos - previousUsualNanos) / usualCount;
    usualSampleCount = usualCount;
  }

  boolean isMeasured() {
    return sampleCount > 0;
  }

  boolean isReliable() {
    return sampleCount >= MIN_WINDOW_SIZE;
  }

  long getMeanNanos() {
    return meanNanos;
  }

  /** Returns the mean over a window that is too long for a deoptimization to fill. */
  long getUsualNanos() {
    return usualNanos;
  }

  /** Returns the CPU time from which a task is untypical of the shape. */
  long getOutlierNanos() {
    return OUTLIER_MULTIPLE_OF_MEAN * meanNanos;
  }

  boolean needsSample(long nowNanos) {
    return !isReliable() || nowNanos - lastSampleNanos > MAX_SAMPLE_AGE_NANOS;
  }
}
