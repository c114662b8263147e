package com.kavra.search.scheduler;

/**
 * An exponentially weighted mean over roughly the last 256 samples. Thread-safe; one of two racing
 * samples may be lost, which does not bias the mean.
 */
final class MovingAverage {
  private static final int WINDOW_SIZE = 256;

  private volatile long mean;

  MovingAverage(long initialMean) {
    mean = initialMean;
  }

  void addSample(long sample) {
    long previousMean = mean;
    mean = previousMean + (sample - previousMean) / WINDOW_SIZE;
  }

  long getMean() {
    return mean;
  }
}
