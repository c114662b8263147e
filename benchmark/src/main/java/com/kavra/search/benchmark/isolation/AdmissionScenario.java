package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.BatchJob;
import com.kavra.search.benchmark.load.TrafficPlan;
import com.kavra.search.benchmark.load.Variant;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Adds work that competes with the main job on healthy nodes. Confined to one thread. */
record AdmissionScenario(ScenarioContext context, List<Criterion> criteria, StressRunner runner) {
  private static final int JOB_CONNECTION_COUNT = 12;
  private static final int FLOOD_CONNECTION_COUNT = 1024;

  /** Ten times the main job's two updates for each search. */
  private static final int FLOOD_UPDATES_PER_PEAK_SEARCH = 20;

  private static final int LAGGING_UPDATES_PER_SEARCH = 10;
  private static final int BURST_COUNT = 2;

  void runBatchWrites() {
    BatchJob job =
        new BatchJob(context.cluster().getClient(), context.settings().index(), context.listings());
    Duration duration = context.phaseDuration();
    double floodRate = FLOOD_UPDATES_PER_PEAK_SEARCH * context.peakRate();
    job.createMapping();
    try {
      runJob("re-import", () -> job.importListings(JOB_CONNECTION_COUNT, duration));
      runJob(
          "repricing",
          () -> job.repriceListings(JOB_CONNECTION_COUNT, Double.POSITIVE_INFINITY, duration));
      runJob("write flood", () -> job.repriceListings(FLOOD_CONNECTION_COUNT, floodRate, duration));
    } finally {
      job.deleteListings();
    }
  }

  /** Has half of the base rate of searches, and so one and a half times the peak's updates. */
  void runIndexingLag() {
    TrafficPlan main = runner.createMainPlan();
    double searchRate = main.rate() / 2;
    runner.runPhase(
        "indexing lag",
        new TrafficPlan(Variant.TITLE_STORM, main.purpose(), searchRate, main.duration())
            .withUpdateRate(LAGGING_UPDATES_PER_SEARCH * searchRate),
        (timeline, _) -> {
          context.cluster().setIndexingPaused(true);
          timeline.waitFor(context.phaseDuration());
          context.cluster().setIndexingPaused(false);
          timeline.recordEvent("indexing has resumed");
          timeline.waitFor(context.phaseDuration());
        });
  }

  void runSale() {
    TrafficPlan main = runner.createMainPlan();
    Duration burstDuration = context.phaseDuration().dividedBy(3);
    TrafficPlan plan =
        new TrafficPlan(Variant.SALE, main.purpose(), main.rate(), main.duration())
            .withSurge(
                new TrafficPlan.Surge(
                    burstDuration, burstDuration.multipliedBy(2), /* factor= */ 2));
    for (int burst = 1; burst <= BURST_COUNT; burst++) {
      runner.runPhase(
          "burst " + burst, plan, (timeline, _) -> timeline.waitFor(plan.surge().end()));
    }
  }

  private void runJob(String phase, Supplier<BatchJob.Result> job) {
    runner.runPhase(
        phase,
        runner.createMainPlan(),
        (timeline, _) -> {
          timeline.waitForNextWindow();
          BatchJob.Result result = job.get();
          criteria.add(
              Criterion.reportValue(
                  phase, "Batch items stored a second", result.storedPerSecond()));
          criteria.add(
              Criterion.reportValue(phase, "Batch items with 429", (double) result.refusedCount()));
          criteria.add(
              Criterion.requireAtMost(
                  phase, "Batch items with another error", (double) result.failedCount(), 0));
        });
  }
}
