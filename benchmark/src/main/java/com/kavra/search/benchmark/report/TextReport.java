package com.kavra.search.benchmark.report;

import com.google.common.base.Ascii;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.deployment.ServerUsage;
import com.kavra.search.benchmark.isolation.ScenarioResult;
import com.kavra.search.benchmark.isolation.WindowVerdict;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.RunResult.Latency;
import com.kavra.search.benchmark.load.RunResult.Traffic;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import com.kavra.search.benchmark.scaling.ScalingResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats results as progress lines and as Markdown. */
public final class TextReport {
  /** A send lag above a tenth of the latency limit distorts the result. */
  private static final double MAX_SEND_LAG_P99_MILLIS = 5;

  private static final double GIGABYTE = 1e9;

  private TextReport() {}

  /** Returns one line that sums up {@code run}. */
  public static String formatProgressLine(RunResult run) {
    List<String> parts = new ArrayList<>();
    for (RequestClass requestClass :
        List.of(RequestClass.SIMPLE_SEARCH, RequestClass.EXPENSIVE_SEARCH, RequestClass.WRITE)) {
      Traffic traffic = run.getTraffic(requestClass);
      if (traffic.successCount() > 0) {
        parts.add(
            "%s %.0f/s %s ms"
                .formatted(
                    requestClass.getLabel(),
                    traffic.successCount() / run.seconds(),
                    formatLatency(traffic.latency())));
      }
    }
    parts.add(
        "server %.1f cores %.0f us/op"
            .formatted(run.server().getCpuCores(), run.getServerCpuMicrosPerOperation()));
    parts.add(
        "generator %.1f cores lag p99 %.1f ms"
            .formatted(run.generator().cpuCores(), run.generator().sendLag().p99()));
    return "%s %s at %.0f/s for %.0f s: %s: %s"
        .formatted(
            run.variant().getName(),
            formatName(run.purpose()),
            run.rate(),
            run.seconds(),
            String.join("; ", parts),
            formatVerdict(run));
  }

  /** Returns the report without its plots. */
  public static String formatMarkdown(BenchmarkReport report) {
    BenchmarkReport.Setup setup = report.setup();
    List<String> lines = new ArrayList<>();
    lines.add(
        "# %s, %,d listings%n".formatted(setup.system().getDisplayName(), setup.listingCount()));
    lines.add("    " + setup.command() + "\n");
    lines.add(
        "Corpus seed %d, traffic seed %d.%n".formatted(setup.corpusSeed(), setup.trafficSeed()));
    if (report.bulkLoad() != null) {
      lines.add(formatBulkLoad(report.bulkLoad()) + "\n");
    }
    report
        .highestRates()
        .forEach(
            (variant, rate) ->
                lines.add(
                    "Highest sustained rate of `%s`: **%,.0f/s**.%n"
                        .formatted(variant.getName(), rate)));
    List<RunResult> runs = selectReportedRuns(report);
    appendLatencyTable(runs, lines);
    appendResourceTable(runs, lines);
    if (!report.faults().isEmpty()) {
      appendFaults(report.faults(), lines);
    }
    if (report.scaling() != null) {
      appendScaling(report.scaling(), lines);
    }
    report.scenarios().forEach(scenario -> appendScenario(scenario, lines));
    appendChecks(report, lines);
    return String.join("\n", lines) + "\n";
  }

  public static String formatBulkLoad(BenchmarkReport.BulkLoad load) {
    return "Bulk load: %,.0f listings/s (%.0f s), %.0f s of server CPU, %.2f GB on disk."
        .formatted(
            load.listingsPerSecond(),
            load.seconds(),
            load.server().cpuSeconds(),
            load.server().diskBytes() / GIGABYTE);
  }

  /** Returns the full-length runs, or the steps if the search made no confirmation. */
  static List<RunResult> selectReportedRuns(BenchmarkReport report) {
    List<RunResult> fullRuns =
        report.runs().stream()
            .filter(
                run -> run.purpose() == Purpose.CONFIRMATION || run.purpose() == Purpose.FIXED_RATE)
            .toList();
    return fullRuns.isEmpty()
        ? report.runs().stream().filter(run -> run.purpose() == Purpose.STEP).toList()
        : fullRuns;
  }

  private static void appendLatencyTable(List<RunResult> runs, List<String> lines) {
    lines.add("## Latency\n");
    lines.add("| Run | Requests | Operations/s | Answered | p50 / p99 / p99.9, ms | Errors |");
    lines.add("|---|---|---|---|---|---|");
    for (RunResult run : runs) {
      run.traffic()
          .forEach(
              (requestClass, traffic) -> {
                long total = traffic.successCount() + traffic.getErrorCount();
                if (total > 0) {
                  lines.add(
                      "| %s | %s | %,.1f | %.1f%% | %s | %s |"
                          .formatted(
                              formatRunName(run),
                              requestClass.getLabel(),
                              traffic.successCount() / run.seconds(),
                              100.0 * traffic.successCount() / total,
                              formatLatency(traffic.latency()),
                              traffic.errors().isEmpty() ? "none" : traffic.errors()));
                }
              });
    }
  }

  private static void appendResourceTable(List<RunResult> runs, List<String> lines) {
    lines.add("\n## Resources\n");
    lines.add(
        "| Run | Server cores | CPU an operation, µs | Shard-side CPU a search, µs "
            + "| Resident / anonymous / disk, GB | Generator cores | Send lag p99, ms | Verdict |");
    lines.add("|---|---|---|---|---|---|---|---|");
    for (RunResult run : runs) {
      ServerUsage server = run.server();
      lines.add(
          "| %s | %.1f | %.1f | %.0f | %.2f / %.2f / %.2f | %.1f | %.1f | %s |"
              .formatted(
                  formatRunName(run),
                  server.getCpuCores(),
                  run.getServerCpuMicrosPerOperation(),
                  run.getShardCpuMicrosPerSearch(),
                  server.residentBytes() / GIGABYTE,
                  server.anonymousBytes() / GIGABYTE,
                  server.diskBytes() / GIGABYTE,
                  run.generator().cpuCores(),
                  run.generator().sendLag().p99(),
                  formatVerdict(run)));
    }
    lines.add("\nA server figure of 0 was not observable.");
  }

  private static void appendFaults(List<FaultResult> faults, List<String> lines) {
    lines.add("\n## Faults\n");
    lines.add(
        "| Fault | Simple p99 of the worst window, ms | Failed searches | Longest write, ms | Failed writes |");
    lines.add("|---|---|---|---|---|");
    for (FaultResult result : faults) {
      lines.add(
          "| %s node-%d | %.1f | %d | %.0f | %d |"
              .formatted(
                  formatName(result.fault()),
                  result.nodeIndex(),
                  result.simpleP99Millis(),
                  result.searchErrorCount(),
                  result.longestWriteMillis(),
                  result.writeErrorCount()));
    }
  }

  private static void appendScaling(ScalingResult scaling, List<String> lines) {
    lines.add("\n## Scaling\n");
    scaling
        .events()
        .forEach(
            event -> lines.add("- %.0f s: %s".formatted(event.seconds(), event.description())));
    lines.add(scaling.missedLimits().isEmpty() ? "\nEvery limit was met." : "\nMissed limits:\n");
    scaling.missedLimits().forEach(limit -> lines.add("- " + limit));
  }

  private static void appendScenario(ScenarioResult result, List<String> lines) {
    lines.add("\n## Scenario %s\n".formatted(formatName(result.kind())));
    lines.add("| Phase | Measure | Value | Limit | Verdict |");
    lines.add("|---|---|---|---|---|");
    result.criteria().forEach(criterion -> lines.add(criterion.formatRow()));
    if (!result.windows().isEmpty()) {
      lines.add("\n" + WindowVerdict.TABLE_HEADER);
      result.windows().forEach(window -> lines.add(window.formatRow()));
    }
  }

  private static void appendChecks(BenchmarkReport report, List<String> lines) {
    lines.add("\n## Answer checks\n");
    lines.add("| Check | Runs | Failures |");
    lines.add("|---|---|---|");
    List<String> examples = new ArrayList<>();
    for (CheckResults.Summary check : report.checks()) {
      boolean isWaived = report.isWaived(check.check());
      String name = formatName(check.check());
      lines.add(
          "| %s | %,d | %,d%s |"
              .formatted(
                  name, check.runCount(), check.failureCount(), isWaived ? " (waived)" : ""));
      if (!isWaived) {
        // Indented as code, because an example quotes the server's response.
        check
            .examples()
            .forEach(
                example ->
                    examples.add(
                        "\n    %s: %s"
                            .formatted(
                                name, Ascii.truncate(example, 3_000, "...").replace('\n', ' '))));
      }
    }
    lines.add(
        report.hasWrongAnswers() ? "\n**Wrong answers**, for example:" : "\nNo wrong answer.");
    lines.addAll(examples);
  }

  private static String formatVerdict(RunResult run) {
    String verdict =
        run.isSustained() ? "sustained" : "missed, " + String.join(", ", run.missedLimits());
    return run.generator().sendLag().p99() > MAX_SEND_LAG_P99_MILLIS
        ? verdict + " (the load generator fell behind)"
        : verdict;
  }

  static String formatRunName(RunResult run) {
    return "%s at %,.0f/s, %.0f s".formatted(run.variant().getName(), run.rate(), run.seconds());
  }

  private static String formatLatency(Latency latency) {
    return "%.1f / %.1f / %.1f".formatted(latency.p50(), latency.p99(), latency.p999());
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
