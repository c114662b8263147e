package com.kavra.search.benchmark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ticker;
import com.kavra.search.benchmark.deployment.NodeFault;
import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.isolation.ScenarioCluster;
import com.kavra.search.benchmark.isolation.ScenarioContext;
import com.kavra.search.benchmark.isolation.ScenarioResult;
import com.kavra.search.benchmark.load.LoadGenerator;
import com.kavra.search.benchmark.load.RateSearch;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.TrafficPlan;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import com.kavra.search.benchmark.load.Variant;
import com.kavra.search.benchmark.report.FaultResult;
import com.kavra.search.benchmark.report.TextReport;
import com.kavra.search.benchmark.scaling.ScalingResult;
import com.kavra.search.benchmark.scaling.ScalingScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Makes the runs that the options ask for, and keeps their results. */
final class TrafficRunner {
  /** Shares of the first rate. A cold JVM at the full rate would only build a queue. */
  private static final List<Double> WARM_UP_SHARES = List.of(0.125, 0.25, 0.5, 0.75, 1.0);

  /** A scenario ends when its steps do; their own timeouts add up to less than this. */
  private static final Duration MAX_SCENARIO_DURATION = Duration.ofDays(1);

  private final LoadGenerator generator;
  private final TrafficOptions options;
  private final Configuration configuration;
  private final Target target;
  private final SearchSystem system;
  private final Consumer<String> progress;
  private final List<RunResult> runs = new ArrayList<>();
  private final List<FaultResult> faults = new ArrayList<>();
  private final Map<Variant, Double> highestRates = new LinkedHashMap<>();

  TrafficRunner(
      LoadGenerator generator,
      TrafficOptions options,
      Configuration configuration,
      Target target,
      Consumer<String> progress) {
    this.generator = generator;
    this.options = options;
    this.configuration = configuration;
    this.target = target;
    this.system = target.getSystem();
    this.progress = progress;
  }

  void warmUp() {
    Variant variant = options.getVariants(configuration).getFirst();
    Duration stage = options.getWarmUpDuration(system).dividedBy(WARM_UP_SHARES.size());
    if (!stage.isZero() && !options.startsCold()) {
      double rate =
          getFirstRate(variant)
              * (options.scenarios.isEmpty() ? 1 : ScenarioContext.BASE_LOAD_SHARE);
      for (double share : WARM_UP_SHARES) {
        runPlan(new TrafficPlan(variant, Purpose.WARM_UP, share * rate, stage), () -> false);
      }
    }
  }

  void measureVariants() {
    List<Double> rates = options.getRates(configuration);
    Duration duration = options.getRunDuration(configuration);
    for (Variant variant : options.getVariants(configuration)) {
      if (rates.isEmpty()) {
        RateSearch search =
            new RateSearch(
                variant,
                options.getSearchDurations(configuration),
                createGroupTicker(),
                plan -> runPlan(plan, () -> false).isSustained());
        highestRates.put(variant, search.findRate(getFirstRate(variant)).orElse(0));
      } else if (!duration.isZero()) {
        rates.forEach(
            rate ->
                runPlan(new TrafficPlan(variant, Purpose.FIXED_RATE, rate, duration), () -> false));
      }
    }
  }

  ScalingResult measureScenario(ScalingScenario scenario) {
    return scenario.runScenario(this::runUntilStopped);
  }

  /** Runs the scenarios, after a search for the peak rate if no rate was given. */
  List<ScenarioResult> measureScenarios(ScenarioCluster cluster) {
    Variant variant = options.getVariants(configuration).getFirst();
    double peakRate = getFirstRate(variant);
    if (options.getRates(configuration).isEmpty()) {
      measureVariants();
      peakRate = highestRates.getOrDefault(variant, 0.0);
      checkState(peakRate > 0, "no rate was sustained, so the scenario has no peak; pass --rate");
    }
    ScenarioContext context =
        new ScenarioContext(
            cluster,
            this::runPlan,
            generator.getSettings(),
            generator.getListings(),
            peakRate,
            options.getRunDuration(configuration),
            options.backlogCount,
            options.seed,
            progress);
    return options.scenarios.stream().map(kind -> kind.runScenario(context)).toList();
  }

  void measureFault(FaultScenario scenario, NodeFault fault) {
    faults.addAll(scenario.runScenario(fault, this::runUntilStopped));
  }

  List<FaultResult> getFaults() {
    return List.copyOf(faults);
  }

  List<RunResult> getRuns() {
    return List.copyOf(runs);
  }

  Map<Variant, Double> getHighestRates() {
    return highestRates;
  }

  /** Returns the leader's clock, so that all processes reach a time limit at the same step. */
  private Ticker createGroupTicker() {
    return new Ticker() {
      @Override
      public long read() {
        return target.getGroup().computeInLeader(System::nanoTime, Long.class);
      }
    };
  }

  private double getFirstRate(Variant variant) {
    List<Double> rates = options.getRates(configuration);
    return rates.isEmpty() ? options.getStartRate(variant, system) : rates.getFirst();
  }

  private RunResult runUntilStopped(BooleanSupplier shouldStop) {
    Variant variant = options.getVariants(configuration).getFirst();
    return runPlan(
        new TrafficPlan(variant, Purpose.FIXED_RATE, getFirstRate(variant), MAX_SCENARIO_DURATION),
        shouldStop);
  }

  private RunResult runPlan(TrafficPlan plan, BooleanSupplier shouldStop) {
    RunResult run =
        generator.runPlan(
            plan, target.getClient(), () -> target.isShuttingDown() || shouldStop.getAsBoolean());
    if (target.isShuttingDown()) {
      throw new CancellationException("interrupted during a run at %.0f/s".formatted(plan.rate()));
    }
    runs.add(run);
    progress.accept(TextReport.formatProgressLine(run));
    return run;
  }
}
