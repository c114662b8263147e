package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.TrafficPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** One run, with the samples that were taken while its traffic was measured. */
record Phase(RunResult run, List<ClusterSample> samples) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** Runs {@code plan} until its end, or until a sample satisfies {@code shouldStop}. */
  static Phase runPlan(
      ScenarioContext context, TrafficPlan plan, Predicate<ClusterSample> shouldStop) {
    List<ClusterSample> samples = new ArrayList<>();
    RunResult run =
        context
            .traffic()
            .apply(
                plan,
                () -> {
                  if (samples.isEmpty()
                      || System.nanoTime() - samples.getLast().nanoTime()
                          >= SAMPLE_INTERVAL.toNanos()) {
                    context.cluster().findSample().ifPresent(samples::add);
                  }
                  return !samples.isEmpty() && shouldStop.test(samples.getLast());
                });
    if (samples.size() < 2) {
      throw new IllegalStateException(
          "a phase needs 2 samples of every node's statistics, got " + samples.size());
    }
    return new Phase(run, List.copyOf(samples));
  }

  /** Returns the mean number of cores that a counter of CPU nanoseconds accounts for. */
  double computeCores(ToLongFunction<ClusterSample> cpuNanos) {
    ClusterSample first = samples.getFirst();
    ClusterSample last = samples.getLast();
    return (double) (cpuNanos.applyAsLong(last) - cpuNanos.applyAsLong(first))
        / (last.nanoTime() - first.nanoTime());
  }
}
