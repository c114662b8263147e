package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.load.RunResult.Latency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/**
 * Collects the outcomes of one run. Thread-safe; times are offsets from the run's start. A request
 * that was due in the lead-in, at a negative offset, counts only if it fails.
 */
final class Recorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final long windowNanos;
  private final Map<RequestClass, Series> series = mapClasses(_ -> new Series());
  private final Histogram sendLagMicros = new Histogram(SIGNIFICANT_DIGITS);

  Recorder(Duration window) {
    this.windowNanos = window.toNanos();
  }

  synchronized void recordSendLag(long intendedNanos, long sentNanos) {
    if (intendedNanos >= 0) {
      sendLagMicros.recordValue((sentNanos - intendedNanos) / 1_000);
    }
  }

  /** Records a response in which {@code successCount} operations succeeded. */
  synchronized void recordSuccess(
      RequestClass requestClass, long intendedNanos, long completedNanos, int successCount) {
    if (intendedNanos < 0) {
      return;
    }
    Series target = getSeries(requestClass);
    long micros = (completedNanos - intendedNanos) / 1_000;
    target.successCount += successCount;
    target.totalMicros.recordValue(micros);
    target.getWindow((int) (intendedNanos / windowNanos)).recordValue(micros);
  }

  /** Returns whether this is the first error with this class and cause. */
  synchronized boolean recordError(RequestClass requestClass, String cause, int operationCount) {
    return getSeries(requestClass).errors.merge(cause, (long) operationCount, Long::sum)
        == operationCount;
  }

  synchronized long countSlowerThan(RequestClass requestClass, double millis) {
    Histogram micros = getSeries(requestClass).totalMicros;
    return micros.getTotalCount() - micros.getCountBetweenValues(0, (long) (millis * 1_000));
  }

  synchronized Latency summarizeSendLag() {
    return Latency.summarizeMicros(sendLagMicros);
  }

  synchronized Map<RequestClass, RunResult.Traffic> summarizeTraffic() {
    return mapClasses(requestClass -> getSeries(requestClass).summarizeTraffic());
  }

  synchronized List<RunResult.Window> summarizeWindows() {
    int windowCount =
        series.values().stream().mapToInt(each -> each.windowMicros.size()).max().orElse(0);
    List<RunResult.Window> windows = new ArrayList<>();
    for (int index = 0; index < windowCount; index++) {
      int window = index;
      windows.add(
          new RunResult.Window(
              window * windowNanos / 1e9,
              mapClasses(each -> Latency.summarizeMicros(getSeries(each).getWindow(window)))));
    }
    return windows;
  }

  static <T> Map<RequestClass, T> mapClasses(Function<RequestClass, T> function) {
    Map<RequestClass, T> values = new EnumMap<>(RequestClass.class);
    for (RequestClass requestClass : RequestClass.values()) {
      values.put(requestClass, function.apply(requestClass));
    }
    return values;
  }

  private Series getSeries(RequestClass requestClass) {
    return Objects.requireNonNull(series.get(requestClass));
  }

  private static final class Series {
    final Histogram totalMicros = new Histogram(SIGNIFICANT_DIGITS);
    final List<Histogram> windowMicros = new ArrayList<>();
    final Map<String, Long> errors = new TreeMap<>();
    long successCount;

    Histogram getWindow(int index) {
      while (windowMicros.size() <= index) {
        windowMicros.add(new Histogram(SIGNIFICANT_DIGITS));
      }
      return windowMicros.get(index);
    }

    RunResult.Traffic summarizeTraffic() {
      return new RunResult.Traffic(
          successCount, Latency.summarizeMicros(totalMicros), new TreeMap<>(errors));
    }
  }
}
