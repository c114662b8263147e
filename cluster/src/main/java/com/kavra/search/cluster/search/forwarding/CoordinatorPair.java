package com.kavra.search.cluster.search.forwarding;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses between a node's own coordinator and its alternate. A sample of the searches goes to the
 * one that is not in use, so that the two are compared at the same time and under the same load of
 * the shards. Guarded by its {@link IndexForwarding}.
 */
final class CoordinatorPair {
  private static final int SAMPLE_PERIOD = 32;
  private static final double SMOOTHING_SHARE = 1.0 / 16;

  /** The logarithms of the latency ratios at which the alternate takes over, and hands back. */
  private static final double TAKEOVER_LOG_RATIO = 0.25;

  private static final double RETURN_LOG_RATIO = 0.1;

  /** Lost CPU time delays a few searches by much, which hardly shows in the mean logarithm. */
  private static final double LOG_RATIO_PER_LOST_PERCENT = 0.025;

  private static final long FAILURE_AVOIDANCE_NANOS = Duration.ofMillis(500).toNanos();

  private final List<Coordinator> coordinators;
  private final long[] retryNanos;
  private int usedIndex;
  private int selectionCount;

  /** The recent mean logarithm of the latency of the coordinator in use. */
  private double usedLogLatency = Double.NaN;

  /** The mean logarithm of the first coordinator's latency divided by the alternate's. */
  private double logRatio;

  /**
   * @param coordinators the own one and the alternate; fewer if there are not that many
   */
  CoordinatorPair(List<Coordinator> coordinators, long nowNanos) {
    this.coordinators = coordinators;
    retryNanos = new long[] {nowNanos, nowNanos};
  }

  List<Coordinator> getCoordinators() {
    return coordinators;
  }

  /** Returns the coordinator of the next search, or null if none is available. */
  @Nullable Coordinator selectCoordinator(Predicate<Coordinator> isResponsive, long nowNanos) {
    int firstIndex = usedIndex + (++selectionCount % SAMPLE_PERIOD == 0 ? 1 : 0);
    for (int i = 0; i < coordinators.size(); i++) {
      int index = (firstIndex + i) % coordinators.size();
      if (nowNanos - retryNanos[index] >= 0 && isResponsive.test(coordinators.get(index))) {
        return coordinators.get(index);
      }
    }
    return null;
  }

  void recordLatency(Coordinator coordinator, long latencyNanos, int excessLossPercent) {
    int index = coordinators.indexOf(coordinator);
    double logLatency =
        StrictMath.log((double) Math.max(1, latencyNanos))
            + LOG_RATIO_PER_LOST_PERCENT * excessLossPercent;
    if (index == usedIndex) {
      usedLogLatency =
          Double.isNaN(usedLogLatency)
              ? logLatency
              : usedLogLatency + (logLatency - usedLogLatency) * SMOOTHING_SHARE;
    } else if (index >= 0 && !Double.isNaN(usedLogLatency)) {
      double sample = usedIndex == 0 ? usedLogLatency - logLatency : logLatency - usedLogLatency;
      logRatio += (Math.clamp(sample, -1, 1) - logRatio) * SMOOTHING_SHARE;
      if (usedIndex == 0 ? logRatio > TAKEOVER_LOG_RATIO : logRatio < RETURN_LOG_RATIO) {
        usedIndex = index;
        usedLogLatency = Double.NaN;
      }
    }
  }

  /** Avoids only one of the two, since failures of both are probably those of a shard. */
  void recordFailure(Coordinator coordinator, long nowNanos) {
    int index = coordinators.indexOf(coordinator);
    if (index >= 0) {
      retryNanos[index] = nowNanos + FAILURE_AVOIDANCE_NANOS;
      retryNanos[1 - index] = nowNanos;
    }
  }
}
