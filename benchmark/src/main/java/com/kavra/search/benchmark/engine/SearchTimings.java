package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.TextQuery;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The CPU time of searches, by stage and by kind of search. Not thread-safe. */
final class SearchTimings {
  private final Histogram compileNanos = new Histogram(3);
  private final Histogram queryNanos = new Histogram(3);
  private final Histogram fetchNanos = new Histogram(3);
  private final SortedMap<String, Histogram> queryNanosByKind = new TreeMap<>();

  void recordSearch(Search search, long compileTime, long queryTime, long fetchTime) {
    compileNanos.recordValue(compileTime);
    queryNanos.recordValue(queryTime);
    fetchNanos.recordValue(fetchTime);
    String text =
        search.query() instanceof TextQuery.Words words
            ? words.mode().name()
            : search.query().getClass().getSimpleName();
    String order = search.sort().isByScore() ? "relevance" : "column";
    queryNanosByKind
        .computeIfAbsent(
            "%s, by %s, count %s".formatted(text, order, search.hitCount()), _ -> new Histogram(3))
        .recordValue(queryTime);
  }

  /** Returns a table with a row for each stage and, if {@code showsKinds}, each kind of search. */
  String formatTable(boolean showsKinds) {
    StringBuilder table =
        new StringBuilder(
            "%-46s %8s %8s %8s %8s %8s%n"
                .formatted("CPU microseconds", "mean", "p50", "p99", "max", "of mean"));
    appendRow(table, "parse and compile", compileNanos);
    appendRow(table, "query", queryNanos);
    appendRow(table, "fetch", fetchNanos);
    if (showsKinds) {
      queryNanosByKind.forEach((kind, nanos) -> appendRow(table, "  " + kind, nanos));
    }
    return table.toString();
  }

  private void appendRow(StringBuilder table, String name, Histogram nanos) {
    table.append(
        String.format(
            Locale.ROOT,
            "%-46s %8.1f %8.1f %8.0f %8.0f %8.1f%n",
            name,
            nanos.getMean() / 1000,
            (double) nanos.getValueAtPercentile(50) / 1000,
            (double) nanos.getValueAtPercentile(99) / 1000,
            (double) nanos.getMaxValue() / 1000,
            nanos.getMean()
                / 1000
                * (double) nanos.getTotalCount()
                / (double) queryNanos.getTotalCount()));
  }
}
