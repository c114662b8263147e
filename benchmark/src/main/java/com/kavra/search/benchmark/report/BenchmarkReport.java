package com.kavra.search.benchmark.report;

import com.kavra.search.benchmark.check.Check;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.deployment.ServerUsage;
import com.kavra.search.benchmark.isolation.ScenarioResult;
import com.kavra.search.benchmark.load.Freshness;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.Variant;
import com.kavra.search.benchmark.scaling.ScalingResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one {@code kavra bench} command measured.
 *
 * @param bulkLoad null if a loaded index was reused
 * @param runs every run in order, warm-up and missed steps included
 * @param highestRates the result of each rate search, or 0 if no rate was sustained
 */
public record BenchmarkReport(
    Setup setup,
    @Nullable BulkLoad bulkLoad,
    List<RunResult> runs,
    Map<Variant, Double> highestRates,
    List<FaultResult> faults,
    @Nullable ScalingResult scaling,
    List<ScenarioResult> scenarios,
    List<CheckResults.Summary> checks) {

  /** What was measured, and how to repeat it. */
  public record Setup(
      String command,
      SearchSystem system,
      Freshness freshness,
      int listingCount,
      long corpusSeed,
      long trafficSeed) {}

  /** The initial load, until the last listing was acknowledged and searchable. */
  public record BulkLoad(double seconds, double listingsPerSecond, ServerUsage server) {}

  public boolean hasWrongAnswers() {
    return checks.stream().anyMatch(check -> check.failureCount() > 0 && !isWaived(check.check()));
  }

  public boolean hasMissedScenarioLimit() {
    return (scaling != null && !scaling.missedLimits().isEmpty())
        || !scenarios.stream().allMatch(ScenarioResult::isPassed);
  }

  boolean isWaived(Check check) {
    return check == Check.READ_AFTER_WRITE && setup.freshness() == Freshness.PERIODIC_REFRESH;
  }
}
