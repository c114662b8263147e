package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.load.RunResult.Latency;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Collects the outcomes of one run. Thread-safe; times are offsets from the run's start. A request
 * that was due in the lead-in, at a negative offset, has no latency recorded.
 */
final class Recorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** What a recorder holds, with each histogram in its encoded form. */
  record Snapshot(Map<RequestClass, List<WindowSnapshot>> windows, String sendLagMicros) {}

  record WindowSnapshot(String micros, Map<String, Long> errors, long successCount) {}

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
    Series target = getSeries(requestClass);
    if (completedNanos >= 0) {
      target.completedCount += successCount;
    }
    if (intendedNanos < 0) {
      return;
    }
    long micros = (completedNanos - intendedNanos) / 1_000;
    target.total.addSuccess(micros, successCount);
    target.getWindow(getWindowIndex(intendedNanos)).addSuccess(micros, successCount);
  }

  /** Returns whether this is the first error with this class and cause. */
  synchronized boolean recordError(
      RequestClass requestClass, String cause, long observedNanos, int operationCount) {
    Series target = getSeries(requestClass);
    target.getWindow(getWindowIndex(observedNanos)).addError(cause, operationCount);
    return target.total.addError(cause, operationCount) == operationCount;
  }

  synchronized long countSlowerThan(RequestClass requestClass, double millis) {
    Histogram micros = getSeries(requestClass).total.micros;
    return micros.getTotalCount() - micros.getCountBetweenValues(0, (long) (millis * 1_000));
  }

  /** Returns the successes since the run's start, including those that were due in the lead-in. */
  synchronized RunResult.Completions countCompletions() {
    return new RunResult.Completions(
        getSeries(RequestClass.SIMPLE_SEARCH).completedCount
            + getSeries(RequestClass.EXPENSIVE_SEARCH).completedCount,
        getSeries(RequestClass.WRITE).completedCount);
  }

  synchronized Latency summarizeSendLag() {
    return Latency.summarizeMicros(sendLagMicros);
  }

  synchronized Map<RequestClass, RunResult.Traffic> summarizeTraffic() {
    return mapClasses(requestClass -> getSeries(requestClass).total.summarizeTraffic());
  }

  /** Returns the windows that start within {@code runNanos}, up to the last with an outcome. */
  List<RunResult.Window> summarizeWindows(long runNanos) {
    return summarizeWindows(runNanos, 1);
  }

  /** As above, with each {@code span} consecutive windows as one, and without a shorter rest. */
  synchronized List<RunResult.Window> summarizeWindows(long runNanos, int span) {
    int recordedCount =
        series.values().stream().mapToInt(each -> each.windows.size()).max().orElse(0);
    int windowCount = Math.min(recordedCount, getWindowIndex(runNanos - 1) + 1);
    return IntStream.iterate(0, first -> first + span <= windowCount, first -> first + span)
        .mapToObj(first -> mergeWindows(first, span))
        .toList();
  }

  synchronized RunResult.Window summarizeSurge(TrafficPlan.Surge surge) {
    int firstIndex = getWindowIndex(surge.start().toNanos());
    return mergeWindows(firstIndex, getWindowIndex(surge.end().toNanos()) - firstIndex);
  }

  private RunResult.Window mergeWindows(int firstIndex, int count) {
    return new RunResult.Window(
        firstIndex * windowNanos / 1e9,
        mapClasses(each -> getSeries(each).sumWindows(firstIndex, count).summarizeTraffic()));
  }

  synchronized Snapshot createSnapshot() {
    return new Snapshot(
        mapClasses(
            each ->
                getSeries(each).windows.stream()
                    .map(
                        window ->
                            new WindowSnapshot(
                                encodeHistogram(window.micros), window.errors, window.successCount))
                    .toList()),
        encodeHistogram(sendLagMicros));
  }

  synchronized void addSnapshot(Snapshot snapshot) {
    sendLagMicros.add(decodeHistogram(snapshot.sendLagMicros()));
    snapshot
        .windows()
        .forEach(
            (requestClass, windows) -> {
              Series target = getSeries(requestClass);
              for (int index = 0; index < windows.size(); index++) {
                WindowSnapshot window = windows.get(index);
                Histogram micros = decodeHistogram(window.micros());
                target.total.addOutcomes(micros, window.errors(), window.successCount());
                target.getWindow(index).addOutcomes(micros, window.errors(), window.successCount());
              }
            });
  }

  private static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private static Histogram decodeHistogram(String text) {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(Base64.getDecoder().decode(text)), 0);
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

  private int getWindowIndex(long offsetNanos) {
    return (int) (Math.max(0, offsetNanos) / windowNanos);
  }

  /** The outcomes of one request class, in all and by window. */
  private static final class Series {
    final Outcomes total = new Outcomes();
    final List<Outcomes> windows = new ArrayList<>();
    long completedCount;

    Outcomes getWindow(int index) {
      while (windows.size() <= index) {
        windows.add(new Outcomes());
      }
      return windows.get(index);
    }

    Outcomes sumWindows(int firstIndex, int count) {
      Outcomes sum = new Outcomes();
      for (int index = firstIndex; index < firstIndex + count; index++) {
        Outcomes window = getWindow(index);
        sum.addOutcomes(window.micros, window.errors, window.successCount);
      }
      return sum;
    }
  }

  private static final class Outcomes {
    final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);
    final Map<String, Long> errors = new TreeMap<>();
    long successCount;

    void addSuccess(long latencyMicros, int operationCount) {
      micros.recordValue(latencyMicros);
      successCount += operationCount;
    }

    void addOutcomes(Histogram otherMicros, Map<String, Long> otherErrors, long otherSuccessCount) {
      micros.add(otherMicros);
      otherErrors.forEach((cause, count) -> errors.merge(cause, count, Long::sum));
      successCount += otherSuccessCount;
    }

    /** Returns the errors with {@code cause} so far. */
    long addError(String cause, int operationCount) {
      return errors.merge(cause, (long) operationCount, Long::sum);
    }

    RunResult.Traffic summarizeTraffic() {
      return new RunResult.Traffic(
          successCount, Latency.summarizeMicros(micros), new TreeMap<>(errors));
    }
  }
}
