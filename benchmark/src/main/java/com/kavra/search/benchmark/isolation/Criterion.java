package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.RateLimits;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One figure of a scenario, and the inclusive bounds that it must meet, if any. */
public record Criterion(
    String phase,
    String measure,
    double value,
    @Nullable Double minimum,
    @Nullable Double maximum) {

  static Criterion reportValue(String phase, String measure, double value) {
    return new Criterion(phase, measure, value, null, null);
  }

  static Criterion reportSimpleP99(String phase, RunResult run) {
    return reportValue(phase, "Simple p99, ms", getSimpleP99(run));
  }

  static Criterion requireAtLeast(String phase, String measure, double value, double minimum) {
    return new Criterion(phase, measure, value, minimum, null);
  }

  static Criterion requireAtMost(String phase, String measure, double value, double maximum) {
    return new Criterion(phase, measure, value, null, maximum);
  }

  /** Returns the limits of the main job: latency, and no failed simple search, write or probe. */
  static List<Criterion> requireMainJobLimits(String phase, RunResult run) {
    long errorCount =
        run.getTraffic(RequestClass.SIMPLE_SEARCH).getErrorCount()
            + run.getTraffic(RequestClass.WRITE).getErrorCount()
            + run.getTraffic(RequestClass.PROBE).getErrorCount();
    double writeP99 = run.getTraffic(RequestClass.WRITE).latency().p99();
    return List.of(
        requireAtMost(phase, "Simple p99, ms", getSimpleP99(run), RateLimits.MAX_P99_MILLIS),
        requireAtMost(phase, "Write p99, ms", writeP99, RateLimits.MAX_P99_MILLIS),
        requireAtMost(phase, "Failed simple searches and writes", (double) errorCount, 0));
  }

  /** Limits the simple-search p99 of {@code run} to a multiple of that of {@code baseline}. */
  static Criterion requireP99Ratio(
      String phase, RunResult run, RunResult baseline, double maximum) {
    return requireAtMost(
        phase, "Simple p99 / baseline", getSimpleP99(run) / getSimpleP99(baseline), maximum);
  }

  /** Returns whether the value is within the bounds. NaN is within none. */
  boolean isMet() {
    return (minimum == null || value >= minimum) && (maximum == null || value <= maximum);
  }

  /** Returns a Markdown row of phase, measure, value, limit and verdict. */
  public String formatRow() {
    String limit = "";
    if (minimum != null) {
      limit = "at least " + formatNumber(minimum);
    } else if (maximum != null) {
      limit = "at most " + formatNumber(maximum);
    }
    String verdict = isMet() ? "met" : "**missed**";
    return "| %s | %s | %s | %s | %s |"
        .formatted(phase, measure, formatNumber(value), limit, limit.isEmpty() ? "" : verdict);
  }

  private static double getSimpleP99(RunResult run) {
    return run.getTraffic(RequestClass.SIMPLE_SEARCH).latency().p99();
  }

  private static String formatNumber(double number) {
    return Double.isFinite(number) && Math.abs(number) < 100
        ? new BigDecimal(number, new MathContext(3)).stripTrailingZeros().toPlainString()
        : "%,.0f".formatted(number);
  }
}
