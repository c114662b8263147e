package com.kavra.search.benchmark.scaling;

import java.time.Duration;

/**
 * The shape of a grow-and-shrink scenario.
 *
 * @param steadyDuration how long the cluster is left alone before, between and after the changes
 */
public record ScalingPlan(
    int initialNodeCount,
    int peakNodeCount,
    int finalNodeCount,
    int rolloverCount,
    Duration steadyDuration) {
  public ScalingPlan {
    if (peakNodeCount < initialNodeCount || peakNodeCount < finalNodeCount) {
      throw new IllegalArgumentException(
          "--peak-nodes must be at least --nodes (%d) and --final-nodes (%d), got %d"
              .formatted(initialNodeCount, finalNodeCount, peakNodeCount));
    }
  }
}
