package com.kavra.search.benchmark.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.kavra.search.model.KavraException;
import java.util.EnumSet;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Records latencies and failures, by the time of their completion. Thread-safe. */
final class LatencyRecorder {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final ImmutableMap<Stage, Recorder> recorders =
      Maps.immutableEnumMap(
          Maps.toMap(EnumSet.allOf(Stage.class), _ -> new Recorder(SIGNIFICANT_DIGITS)));
  private final Multiset<String> failures = ConcurrentHashMultiset.create();

  /** The latencies in nanoseconds, and the failure messages, of a period. */
  record Interval(Map<Stage, Histogram> histograms, Multiset<String> failures) {
    long getCount(Stage stage) {
      return getHistogram(stage).getTotalCount();
    }

    double getMillis(Stage stage, double percentile) {
      return (double) getHistogram(stage).getValueAtPercentile(percentile) / 1e6;
    }

    Interval addInterval(Interval other) {
      return new Interval(
          Maps.toMap(
              histograms.keySet(),
              stage -> {
                Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
                sum.add(getHistogram(stage));
                sum.add(other.getHistogram(stage));
                return sum;
              }),
          ImmutableMultiset.copyOf(Multisets.sum(failures, other.failures)));
    }

    private Histogram getHistogram(Stage stage) {
      return requireNonNull(histograms.get(stage));
    }
  }

  void recordDuration(Stage stage, long durationNanos) {
    requireNonNull(recorders.get(stage)).recordValue(Math.max(0, durationNanos));
  }

  void recordFailure(String requestKind, Throwable failure) {
    failures.add(requestKind + ": " + KavraException.unwrap(failure).getMessage());
  }

  /** Returns what was recorded since the last call. For one thread. */
  Interval takeInterval() {
    Multiset<String> newFailures = ImmutableMultiset.copyOf(failures);
    Multisets.removeOccurrences(failures, newFailures);
    return new Interval(
        ImmutableMap.copyOf(Maps.transformValues(recorders, Recorder::getIntervalHistogram)),
        newFailures);
  }
}
