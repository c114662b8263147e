package com.kavra.search.benchmark.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The measurements of a period, and their text form. */
record Window(double seconds, LatencyRecorder.Interval latencies, NodeUsage usage) {
  static final String HEADER =
      "          sub-requests/s   p50    p99    max  updates/s   p50    p99  failed  CPU us  pause  segments flushes merges checkpoints";

  /** Thread pools with less CPU for each sub-request are not listed. */
  private static final double MIN_LISTED_MICROS = 0.1;

  Window addWindow(Window later) {
    return new Window(
        seconds + later.seconds,
        latencies.addInterval(later.latencies),
        usage.addUsage(later.usage));
  }

  /** Returns a row below {@link #HEADER}. Durations are in milliseconds. */
  String formatRow(String label) {
    return String.format(
        Locale.ROOT,
        "%-10s%,14.0f %5.1f %6.1f %6.0f %,10.0f %5.1f %6.1f %,7d %7.0f %6.1f %9d %7d %6d %11d",
        label,
        computeRate(Stage.SUB_REQUEST),
        latencies.getMillis(Stage.SUB_REQUEST, 50),
        latencies.getMillis(Stage.SUB_REQUEST, 99),
        latencies.getMillis(Stage.SUB_REQUEST, 100),
        computeRate(Stage.WRITE),
        latencies.getMillis(Stage.WRITE, 50),
        latencies.getMillis(Stage.WRITE, 99),
        latencies.failures().size(),
        toMicrosPerSubRequest(usage.getCpuNanos()),
        (double) Math.max(0, usage.summarizePauses().getMax()) / 1e6,
        usage.segmentCount(),
        usage.flushCount(),
        usage.mergeCount(),
        usage.checkpointCount());
  }

  /** Returns the lines that break a row down. */
  List<String> formatDetails() {
    List<String> lines = new ArrayList<>();
    lines.add(
        Stream.of(Stage.QUERY, Stage.BARRIER, Stage.QUEUE, Stage.EXECUTION)
            .map(
                stage ->
                    String.format(
                        Locale.ROOT,
                        "%s %.1f/%.1f",
                        stage.name().toLowerCase(Locale.ROOT),
                        latencies.getMillis(stage, 50),
                        latencies.getMillis(stage, 99)))
            .collect(Collectors.joining(", ", "  p50/p99 in ms: ", "")));
    lines.add(
        usage.cpuNanosByPool().entrySet().stream()
            .filter(pool -> toMicrosPerSubRequest(pool.getValue()) >= MIN_LISTED_MICROS)
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .map(
                pool ->
                    String.format(
                        Locale.ROOT,
                        "%s %.1f",
                        pool.getKey(),
                        toMicrosPerSubRequest(pool.getValue())))
            .collect(Collectors.joining(", ", "  CPU us a sub-request: ", "")));
    lines.add(
        String.format(
            Locale.ROOT,
            "  Busy cores: node %.2f, generator %.2f. %d pauses took %.0f ms. Merges were pending for %d s.",
            (double) usage.getCpuNanos() / 1e9 / seconds,
            (double) usage.generatorCpuNanos() / 1e9 / seconds,
            usage.pauseNanos().size(),
            (double) usage.summarizePauses().getSum() / 1e6,
            usage.mergingSeconds()));
    latencies
        .failures()
        .forEachEntry((message, count) -> lines.add("  %d failed, %s".formatted(count, message)));
    return lines;
  }

  private double computeRate(Stage stage) {
    return (double) latencies.getCount(stage) / seconds;
  }

  private double toMicrosPerSubRequest(long nanos) {
    return (double) nanos / 1e3 / (double) Math.max(1, latencies.getCount(Stage.SUB_REQUEST));
  }
}
