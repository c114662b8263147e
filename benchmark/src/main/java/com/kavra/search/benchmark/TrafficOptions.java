package com.kavra.search.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.isolation.ScenarioKind;
import com.kavra.search.benchmark.load.Freshness;
import com.kavra.search.benchmark.load.LoadSettings;
import com.kavra.search.benchmark.load.RateSearch;
import com.kavra.search.benchmark.load.Variant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that shape the traffic. */
final class TrafficOptions {
  private static final Duration LEAD_IN = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STRESS_REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final int DEFAULT_STEP_COUNT = 18;
  private static final int DEFAULT_CONFIRMATION_COUNT = 3;

  @Option(
      names = "--variant",
      split = ",",
      paramLabel = "NAME",
      converter = BenchCommand.VariantConverter.class,
      description = {
        "Traffic mixes to run in turn: main, distinct, popularity, expensive, disguised, disconnecting, title-storm, "
            + "result-pages, storefront, single-document, searches-alone, expensive-alone, updates-alone, price-stock-alone, single-document-alone."
      })
  List<Variant> variants = new ArrayList<>();

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      converter = BenchCommand.ScenarioConverter.class,
      description =
          "One isolation scenario, or stress scenarios to run in turn; docs/reference/benchmark-scenarios.md lists them. "
              + "--rate gives the peak rate, which is otherwise searched for.")
  List<ScenarioKind> scenarios = new ArrayList<>();

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description =
          "Documents that a backlog scenario puts in each node's write buffer. Default: 3000000.")
  int backlogCount = 3_000_000;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "RATE",
      description = "Fixed rates: searches a second, or updates if the variant has no searches.")
  List<Double> rates = new ArrayList<>();

  @Option(
      names = "--start-rate",
      paramLabel = "RATE",
      description =
          "Search for the highest rate, from this one. `small` searches unless --rate is given.")
  @Nullable Double startRate;

  @Option(
      names = "--update-rate",
      paramLabel = "RATE",
      description = "Updates a second, in place of two a search.")
  @Nullable Integer updateRate;

  @Option(
      names = "--expensive-percent",
      paramLabel = "N",
      description = "The share of expensive searches in the variants that have some. Default: 2.")
  double expensivePercent = 2;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description =
          "The length of a measured run; 0 skips it. Default: 120, or 30 for each steady phase of a scenario.")
  @Nullable Integer seconds;

  @Option(
      names = "--step-seconds",
      paramLabel = "N",
      description =
          "The length of a step of the rate search; 0 confirms --start-rate directly. Default: 10.")
  int stepSeconds = 10;

  @Option(
      names = "--search-seconds",
      paramLabel = "N",
      description =
          "The time limit of each variant's rate search. Default: 18 steps and 3 measured runs.")
  @Nullable Integer searchSeconds;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "Default: 180 for OpenSearch, 30 for Kavra Search.")
  @Nullable Integer warmUpSeconds;

  @Option(
      names = "--window-seconds",
      paramLabel = "N",
      description = "The interval of per-window latency. Default: 5, or 30 in a scenario.")
  @Nullable Integer windowSeconds;

  @Option(
      names = "--bulk-size",
      paramLabel = "N",
      description = "Updates in a bulk request. Default: 100 for `small` and `full-size`, else 10.")
  @Nullable Integer bulkSize;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops. Default: three quarters of the generator's cores, at most 8.")
  @Nullable Integer threadCount;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "The most connections for each class of request. Default: 1024.")
  int connectionCount = 1_024;

  @Option(
      names = "--wait-for-refresh",
      description = "Send writes to OpenSearch with refresh=wait_for, and require fresh reads.")
  boolean waitsForRefresh;

  @Option(
      names = "--skip-model",
      description = "Skip the comparison with the naive model, which scans every listing.")
  boolean skipsModel;

  @Option(
      names = "--model-percent",
      paramLabel = "N",
      description =
          "The share of the naive model's 186 searches to compare. Default: 100, or 10 for full-size.")
  @Nullable Integer modelPercent;

  @Option(names = "--seed", paramLabel = "N", description = "Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  void validateOptions() {
    checkArgument(
        rates.isEmpty() || startRate == null, "--rate and --start-rate exclude each other");
    rates.forEach(rate -> checkMinimum("--rate", rate, 0.1));
    checkArgument(
        scenarios.isEmpty() || (variants.isEmpty() && rates.size() <= 1),
        "--scenario excludes --variant, and takes at most one --rate");
    checkArgument(
        scenarios.size() <= 1 || hasStressScenarios(),
        "only stress scenarios can be combined, got --scenario %s",
        scenarios);
    checkArgument(
        scenarios.lastIndexOf(ScenarioKind.RAMP_AFTER_LOAD) <= 0
            && !(startsCold() && rates.isEmpty()),
        "--scenario ramp-after-load must come first, and needs --rate");
    checkMinimum("--expensive-percent", expensivePercent, 0);
    checkMinimum("--model-percent", modelPercent, 0);
    checkMinimum("--backlog", backlogCount, 1);
    checkMinimum("--start-rate", startRate, 0.1);
    checkMinimum("--update-rate", updateRate, 0);
    checkMinimum("--seconds", seconds, 0);
    checkMinimum("--step-seconds", stepSeconds, 0);
    checkArgument(
        stepSeconds > 0 || seconds == null || seconds > 0,
        "--step-seconds and --seconds must not both be 0");
    checkMinimum("--search-seconds", searchSeconds, 1);
    checkMinimum("--warm-up-seconds", warmUpSeconds, 0);
    checkMinimum("--window-seconds", windowSeconds, 1);
    checkMinimum("--bulk-size", bulkSize, 1);
    checkMinimum("--threads", threadCount, 1);
    checkMinimum("--connections", connectionCount, 1);
  }

  /** Returns whether the first measured traffic follows the bulk load at once. */
  boolean startsCold() {
    return scenarios.contains(ScenarioKind.RAMP_AFTER_LOAD);
  }

  private boolean hasStressScenarios() {
    return !scenarios.isEmpty() && scenarios.stream().allMatch(ScenarioKind::isStress);
  }

  List<Variant> getVariants(Configuration configuration) {
    if (!scenarios.isEmpty()) {
      return List.of(scenarios.getFirst().getPeakVariant());
    }
    return variants.isEmpty() ? List.of(configuration.getVariant()) : variants;
  }

  /** Returns the fixed rates, or none for a rate search. */
  List<Double> getRates(Configuration configuration) {
    return rates.isEmpty() && startRate == null ? configuration.rates : rates;
  }

  /** Returns a rate that the system is likely to sustain on the {@code small} configuration. */
  double getStartRate(Variant variant, SearchSystem system) {
    if (startRate != null) {
      return startRate;
    }
    double openSearchRate =
        switch (variant) {
          case EXPENSIVE_ALONE -> 4;
          case UPDATES_ALONE, PRICE_STOCK_ALONE -> 8_000;
          case SINGLE_DOCUMENT_ALONE -> 2_000;
          default -> 800;
        };
    return system == SearchSystem.KAVRA ? 4 * openSearchRate : openSearchRate;
  }

  Duration getRunDuration(Configuration configuration) {
    return Duration.ofSeconds(
        Objects.requireNonNullElse(
            seconds, configuration.isScaling() || hasStressScenarios() ? 30 : 120));
  }

  RateSearch.Durations getSearchDurations(Configuration configuration) {
    Duration step = Duration.ofSeconds(stepSeconds);
    Duration confirmation = getRunDuration(configuration);
    Duration limit =
        searchSeconds == null
            ? step.multipliedBy(DEFAULT_STEP_COUNT)
                .plus(confirmation.multipliedBy(DEFAULT_CONFIRMATION_COUNT))
            : Duration.ofSeconds(searchSeconds);
    return new RateSearch.Durations(step, confirmation, limit);
  }

  Duration getWarmUpDuration(SearchSystem system) {
    return Duration.ofSeconds(
        Objects.requireNonNullElse(warmUpSeconds, system == SearchSystem.KAVRA ? 30 : 180));
  }

  LoadSettings createLoadSettings(Configuration configuration, SearchSystem system, String index) {
    Freshness openSearchFreshness =
        waitsForRefresh ? Freshness.WAIT_FOR_REFRESH : Freshness.PERIODIC_REFRESH;
    return new LoadSettings(
        index,
        system == SearchSystem.KAVRA ? Freshness.IMMEDIATE : openSearchFreshness,
        Objects.requireNonNullElse(
            threadCount, Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 8)),
        connectionCount,
        Objects.requireNonNullElse(bulkSize, configuration.getBulkSize()),
        updateRate == null ? configuration.getUpdateRate() : OptionalInt.of(updateRate),
        expensivePercent / 100,
        LEAD_IN,
        getWindow(configuration),
        hasStressScenarios() ? STRESS_REQUEST_TIMEOUT : REQUEST_TIMEOUT);
  }

  Duration getWindow(Configuration configuration) {
    if (windowSeconds == null && !scenarios.isEmpty()) {
      return scenarios.getFirst().getWindow();
    }
    return Duration.ofSeconds(
        Objects.requireNonNullElse(windowSeconds, configuration.isScaling() ? 30 : 5));
  }

  private static void checkMinimum(String option, @Nullable Number value, Number minimum) {
    checkArgument(
        value == null || value.doubleValue() >= minimum.doubleValue(),
        "%s must be at least %s, got %s",
        option,
        minimum,
        value);
  }
}
