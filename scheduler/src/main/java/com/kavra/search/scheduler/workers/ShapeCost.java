package com.kavra.search.scheduler.workers;

/**
 * The measured CPU time of the tasks of one {@linkplain SearchTask#computeShape shape}.
 * Thread-safe; one of two racing samples may be lost.
 */
final class ShapeCost {
  /** Keeps the first tasks of a flood from delaying the searches that are known to be cheap. */
  private static final long UNMEASURED_NANOS = 2_000_000;

  private static final int WINDOW_SIZE = 64;

  private volatile long meanNanos = UNMEASURED_NANOS;
  private volatile int sampleCount;

  void addSample(long cpuNanos) {
    int count = Math.min(sampleCount + 1, WINDOW_SIZE);
    long previousNanos = meanNanos;
    sampleCount = count;
    meanNanos = previousNanos + (cpuNanos - previousNanos) / count;
  }

  long getMeanNanos() {
    return meanNanos;
  }

  boolean hasFewSamples() {
    return sampleCount < WINDOW_SIZE;
  }
}
