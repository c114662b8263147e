package com.kavra.search.scheduler.workers;

/**
 * An exponentially weighted mean over roughly the last {@code windowSize} samples. Thread-safe; one
 * of two racing samples may be lost, which does not bias the mean.
 */
final class MovingAverage {
  private final int windowSize;

  private volatile long mean;

  MovingAverage(long initialMean, int windowSize) {
    this.windowSize = windowSize;
    mean = initialMean;
  }

  void addSample(long sample) {
    long previousMean = mean;
    mean = previousMean + (sample - previousMean) / windowSize;
  }

  long getMean() {
    return mean;
  }
}
