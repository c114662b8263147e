package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.RateLimits;
import com.kavra.search.benchmark.load.RunResult;
import java.util.List;

/**
 * The simple searches and ordinary writes of one window of a stress scenario.
 *
 * @param isExempt whether the scenario allows the cluster this window to react
 * @param events what happened in the window, each with its time
 */
public record WindowVerdict(
    String phase,
    double startSeconds,
    RunResult.Traffic searches,
    RunResult.Traffic writes,
    boolean isExempt,
    List<String> events) {

  public static final String TABLE_HEADER =
      "| Phase | From, s | Search p99, ms | Write p99, ms | Failed searches | Failed writes | Verdict | Events |\n|---|---|---|---|---|---|---|---|";

  boolean isMissed() {
    return !isExempt && !(isWithinLimit(searches) && isWithinLimit(writes));
  }

  /** Returns a Markdown row for {@link #TABLE_HEADER}. */
  public String formatRow() {
    String verdict = isMissed() ? "**missed**" : "met";
    return "| %s | %.0f | %.1f | %.1f | %s | %s | %s | %s |"
        .formatted(
            phase,
            startSeconds,
            searches.latency().p99(),
            writes.latency().p99(),
            formatErrors(searches),
            formatErrors(writes),
            isExempt ? "exempt" : verdict,
            String.join("; ", events));
  }

  /** A failed operation has no latency, but more than 1% of them put the p99 past any limit. */
  private static boolean isWithinLimit(RunResult.Traffic traffic) {
    return traffic.successCount() > 99 * traffic.getErrorCount()
        && traffic.latency().p99() <= RateLimits.MAX_P99_MILLIS;
  }

  private static String formatErrors(RunResult.Traffic traffic) {
    return traffic.errors().isEmpty() ? "0" : traffic.errors().toString();
  }
}
