package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.LoadSettings;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.TrafficPlan;
import com.kavra.search.benchmark.load.Variant;
import com.kavra.search.benchmark.workload.ListingGenerator;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What a scenario works with.
 *
 * @param traffic runs a plan, and polls its second argument to learn whether to stop early
 * @param peakRate the highest sustained rate of {@link ScenarioKind#getPeakVariant}
 * @param backlogCount the documents that a backlog scenario puts in each node's write buffer
 */
public record ScenarioContext(
    ScenarioCluster cluster,
    BiFunction<TrafficPlan, BooleanSupplier, RunResult> traffic,
    LoadSettings settings,
    ListingGenerator listings,
    double peakRate,
    Duration phaseDuration,
    int backlogCount,
    long seed,
    Consumer<String> progress) {

  /** The share of the peak rate at which a scenario's ordinary traffic runs. */
  public static final double BASE_LOAD_SHARE = 0.6;

  double getBaseRate() {
    return BASE_LOAD_SHARE * peakRate;
  }

  TrafficPlan createPlan(Variant variant, Duration duration) {
    return new TrafficPlan(variant, TrafficPlan.Purpose.FIXED_RATE, getBaseRate(), duration);
  }

  /** Runs {@code variant} at the base rate for one phase. */
  Phase runPhase(Variant variant) {
    return Phase.runPlan(this, createPlan(variant, phaseDuration), _ -> false);
  }
}
