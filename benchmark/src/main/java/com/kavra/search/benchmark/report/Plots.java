package com.kavra.search.benchmark.report;

import com.kavra.search.benchmark.load.RateLimits;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.load.RunResult.Latency;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import com.kavra.search.benchmark.load.Variant;
import com.kavra.search.benchmark.report.SvgChart.Panel;
import com.kavra.search.benchmark.report.SvgChart.Point;
import com.kavra.search.benchmark.report.SvgChart.Series;
import com.kavra.search.benchmark.scaling.ClusterTimeline.Sample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;

/** Chooses the plots of a report. */
final class Plots {
  private Plots() {}

  /** Returns SVG documents by file name. */
  static Map<String, String> renderPlots(BenchmarkReport report) {
    Map<String, String> plots = new LinkedHashMap<>();
    for (Variant variant : Variant.values()) {
      List<RunResult> runs =
          report.runs().stream()
              .filter(run -> run.variant() == variant && run.purpose() != Purpose.WARM_UP)
              .toList();
      if (runs.size() > 1) {
        plots.put(variant.getName() + "-load.svg", renderLoadPlot(variant, runs));
      }
      if (!runs.isEmpty()) {
        List<Sample> samples = report.scaling() == null ? List.of() : report.scaling().samples();
        plots.put(variant.getName() + "-time.svg", renderTimePlot(runs.getLast(), samples));
      }
    }
    return plots;
  }

  private static String renderLoadPlot(Variant variant, List<RunResult> runs) {
    List<RunResult> sorted =
        runs.stream().sorted(Comparator.comparingDouble(RunResult::rate)).toList();
    Panel latency =
        createLatencyPanel(
            "Latency of " + variant.getName() + ", ms",
            sorted,
            RunResult::rate,
            (run, requestClass) -> run.getTraffic(requestClass).latency());
    return SvgChart.renderChart(
        variant.hasSearches() ? "searches a second" : "updates a second", List.of(latency));
  }

  private static String renderTimePlot(RunResult run, List<Sample> samples) {
    List<Panel> panels = new ArrayList<>();
    panels.add(
        createLatencyPanel(
            "Latency of " + TextReport.formatRunName(run) + ", ms",
            run.windows(),
            RunResult.Window::startSeconds,
            RunResult.Window::getLatency));
    if (!samples.isEmpty()) {
      panels.add(
          new Panel(
              "Nodes",
              false,
              List.of(
                  createSeries("joined", samples, Sample::seconds, Sample::nodeCount),
                  createSeries(
                      "holding data", samples, Sample::seconds, Sample::nodesWithDataCount))));
      panels.add(
          new Panel(
              "Partitions moved",
              false,
              List.of(
                  createSeries("total", samples, Sample::seconds, Sample::movedPartitionCount))));
    }
    return SvgChart.renderChart("seconds", panels);
  }

  private static <T> Panel createLatencyPanel(
      String title,
      List<T> items,
      ToDoubleFunction<T> x,
      BiFunction<T, RequestClass, Latency> latency) {
    List<Series> series = new ArrayList<>();
    for (RequestClass kind :
        List.of(RequestClass.SIMPLE_SEARCH, RequestClass.WRITE, RequestClass.EXPENSIVE_SEARCH)) {
      List<T> answered =
          items.stream().filter(item -> latency.apply(item, kind).count() > 0).toList();
      series.add(
          createSeries(
              kind.getLabel() + " p99", answered, x, item -> latency.apply(item, kind).p99()));
      if (kind == RequestClass.SIMPLE_SEARCH) {
        series.add(
            createSeries(
                kind.getLabel() + " p50", answered, x, item -> latency.apply(item, kind).p50()));
      }
    }
    series.add(createSeries("limit", items, x, _ -> RateLimits.MAX_P99_MILLIS));
    return new Panel(title, true, series);
  }

  private static <T> Series createSeries(
      String name, List<T> items, ToDoubleFunction<T> x, ToDoubleFunction<T> y) {
    return new Series(
        name,
        items.stream()
            .map(item -> new Point(x.applyAsDouble(item), y.applyAsDouble(item)))
            .toList());
  }
}
