package com.kavra.search.simulation.check;

import com.google.errorprone.annotations.FormatMethod;
import com.kavra.search.simulation.cluster.ClusterObserver;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.workload.ClientObserver;
import java.time.Duration;

/** Watches one invariant throughout a run. A violation ends the run at the next event. */
abstract class Checker implements ClientObserver, ClusterObserver {
  private final String invariant;
  final SimulatedCluster cluster;

  Checker(String invariant, SimulatedCluster cluster) {
    this.invariant = invariant;
    this.cluster = cluster;
  }

  /** Sees each change when the first replica applies it, before it is added to the history. */
  void onNewChange(Change change) {}

  /** Called every few dozen simulated milliseconds. */
  void checkState() {}

  /** Called once, when the faults have stopped, the cluster has settled, and no client runs. */
  void checkSettledState() {}

  @FormatMethod
  final void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      // The caller may be protocol code, whose futures would swallow an exception.
      InvariantViolation violation = new InvariantViolation(invariant, format.formatted(arguments));
      cluster
          .getSimulator()
          .schedule(
              Duration.ZERO,
              () -> {
                throw violation;
              });
    }
  }

  final long getNowNanos() {
    return cluster.getSimulator().getNowNanos();
  }
}
