package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.RunResult.Traffic;
import com.kavra.search.benchmark.load.Variant;
import com.kavra.search.benchmark.workload.SearchGenerator;
import java.time.Duration;
import java.util.List;

/**
 * Adds expensive searches to the main job: openly expensive ones, ones that look cheap, and ones
 * whose client disconnects. Confined to one thread.
 */
final class ExpensiveSearchScenario {
  private static final double MAX_P99_RATIO = 2;
  private static final double MIN_DEMAND_RATIO = 3;
  private static final double MIN_FREE_CPU_SHARE = 0.7;
  private static final int COST_SAMPLE_COUNT = 30;
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(10);

  private final ScenarioContext context;
  private final List<Criterion> criteria;

  ExpensiveSearchScenario(ScenarioContext context, List<Criterion> criteria) {
    this.context = context;
    this.criteria = criteria;
  }

  void runPhases() {
    warmUp();
    Phase baseline = context.runPhase(Variant.MAIN);
    double freeCores =
        context.cluster().getCoreCount() - baseline.computeCores(ClusterSample::getProcessCpuNanos);
    criteria.addAll(Criterion.requireMainJobLimits("baseline", baseline.run()));
    criteria.add(Criterion.reportValue("baseline", "Free cores", freeCores));
    for (Variant variant : List.of(Variant.EXPENSIVE, Variant.DISGUISED, Variant.DISCONNECTING)) {
      Phase phase = context.runPhase(variant);
      String name = variant.getName();
      criteria.addAll(Criterion.requireMainJobLimits(name, phase.run()));
      criteria.add(Criterion.requireP99Ratio(name, phase.run(), baseline.run(), MAX_P99_RATIO));
      // Ordinary searches that are demoted use the expensive class in the baseline too.
      double cores =
          phase.computeCores(ClusterSample::getExpensiveCpuNanos)
              - baseline.computeCores(ClusterSample::getExpensiveCpuNanos);
      if (variant == Variant.DISCONNECTING) {
        criteria.add(Criterion.reportValue(name, "CPU used / free CPU", cores / freeCores));
      } else {
        criteria.add(
            Criterion.requireAtLeast(
                name, "CPU used / free CPU", cores / freeCores, MIN_FREE_CPU_SHARE));
        checkDemand(phase.run(), freeCores);
        checkOutcomes(name, phase.run().getTraffic(RequestClass.EXPENSIVE_SEARCH));
      }
    }
  }

  /** The first searches of a new kind make the JVM recompile code that simple ones use too. */
  private void warmUp() {
    for (Variant variant : List.of(Variant.EXPENSIVE, Variant.DISGUISED)) {
      RunResult run =
          Phase.runPlan(context, context.createPlan(variant, WARM_UP_DURATION), _ -> false).run();
      criteria.add(Criterion.reportSimpleP99("first " + variant.getName(), run));
    }
  }

  /**
   * Requires that the searches asked for several times the free CPU. Their cost is measured one at
   * a time on the idle cluster, so it includes no work that a rejection wasted.
   */
  private void checkDemand(RunResult run, double freeCores) {
    Variant variant = run.variant();
    ScenarioCluster cluster = context.cluster();
    SearchGenerator generator = new SearchGenerator(context.listings(), context.seed());
    long startCpuNanos = cluster.takeSample().getSearchCpuNanos();
    for (int count = 0; count < COST_SAMPLE_COUNT; count++) {
      cluster.runSearch(variant.generateExpensiveSearch(generator));
    }
    double cpuSeconds =
        (cluster.takeSample().getSearchCpuNanos() - startCpuNanos) / 1e9 / COST_SAMPLE_COUNT;
    Traffic traffic = run.getTraffic(RequestClass.EXPENSIVE_SEARCH);
    double demandedCores =
        cpuSeconds * (traffic.successCount() + traffic.getErrorCount()) / run.seconds();
    String name = variant.getName();
    criteria.add(Criterion.reportValue(name, "CPU a search, ms", cpuSeconds * 1e3));
    criteria.add(
        Criterion.requireAtLeast(
            name, "CPU asked for / free CPU", demandedCores / freeCores, MIN_DEMAND_RATIO));
  }

  private void checkOutcomes(String name, Traffic traffic) {
    long otherErrorCount = traffic.getErrorCount() - traffic.errors().getOrDefault("429", 0L);
    double answeredShare =
        (double) traffic.successCount() / (traffic.successCount() + traffic.getErrorCount());
    criteria.add(Criterion.reportValue(name, "Share answered", answeredShare));
    criteria.add(
        Criterion.requireAtMost(name, "Failures other than 429", (double) otherErrorCount, 0));
  }
}
