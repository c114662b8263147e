package com.kavra.search.benchmark.isolation;

import com.google.common.collect.Lists;
import com.kavra.search.benchmark.load.RateLimits;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult.Traffic;
import com.kavra.search.benchmark.load.RunResult.Window;
import com.kavra.search.benchmark.load.TrafficPlan;
import com.kavra.search.benchmark.load.Variant;
import java.time.Duration;
import java.util.List;

/**
 * Raises traffic from the base rate to each of several multiples of the peak rate and lowers it
 * again, in one run with no pause, so that whatever the overload queued counts against the
 * recovery. Confined to one thread.
 */
final class OverloadScenario {
  static final Duration WINDOW = Duration.ofSeconds(1);

  /** Traffic at {@code factor} times the peak, and the share of the peak that must be accepted. */
  private record Overload(double factor, double minAcceptedShare) {}

  private static final List<Overload> OVERLOADS =
      List.of(
          new Overload(1.2, 0.9),
          new Overload(1.5, 0.9),
          new Overload(3, 0.9),
          new Overload(10, 0.7));

  /** In each of these intervals, an overload must leave writes nearly all of their usual rate. */
  private static final int WRITE_INTERVAL_WINDOW_COUNT = 5;

  private static final double MIN_WRITE_SHARE_OF_USUAL_RATE = 0.9;
  private static final double MAX_ACCEPTED_SEARCH_P99_MILLIS = 100;
  private static final double MAX_RECOVERY_SECONDS = 2;
  private static final Duration BEFORE_OVERLOAD = Duration.ofSeconds(5);
  private static final Duration AFTER_OVERLOAD = Duration.ofSeconds(10);

  /** Latency has recovered at the start of this many consecutive windows within the limits. */
  private static final int RECOVERED_WINDOW_COUNT = 3;

  private final ScenarioContext context;
  private final List<Criterion> criteria;
  private final Variant variant;
  private final RequestClass requestClass;

  OverloadScenario(
      ScenarioContext context,
      List<Criterion> criteria,
      Variant variant,
      RequestClass requestClass) {
    this.context = context;
    this.criteria = criteria;
    this.variant = variant;
    this.requestClass = requestClass;
  }

  void runPhases() {
    OVERLOADS.forEach(this::runPhase);
  }

  private void runPhase(Overload overload) {
    double factor = overload.factor();
    String name = factor + " times the peak";
    Duration end = BEFORE_OVERLOAD.plus(context.phaseDuration());
    TrafficPlan plan =
        context
            .createPlan(variant, end.plus(AFTER_OVERLOAD))
            .withSurge(
                new TrafficPlan.Surge(
                    BEFORE_OVERLOAD, end, factor / ScenarioContext.BASE_LOAD_SHARE));
    ClusterSample before = context.cluster().takeSample();
    Phase phase = Phase.runPlan(context, plan, _ -> false);
    ClusterSample after = context.cluster().takeSample();

    List<Window> windows = phase.run().windows();
    List<Window> overloadWindows =
        windows.stream()
            .filter(
                window ->
                    window.startSeconds() >= BEFORE_OVERLOAD.toSeconds()
                        && window.startSeconds() < end.toSeconds())
            .toList();
    checkOverload(
        name,
        overloadWindows.stream().map(window -> window.getTraffic(requestClass)).toList(),
        overload.minAcceptedShare());
    double usualWriteRate =
        computeWriteRate(
            windows.stream()
                .filter(window -> window.startSeconds() < BEFORE_OVERLOAD.toSeconds())
                .toList());
    if (usualWriteRate > 0) {
      criteria.add(
          Criterion.requireAtLeast(
              name,
              "Writes of the worst 5 s / usual",
              computeLowestWriteRate(overloadWindows) / usualWriteRate,
              MIN_WRITE_SHARE_OF_USUAL_RATE));
      criteria.add(
          Criterion.reportValue(
              name, "Write p99, ms", phase.run().surge().getLatency(RequestClass.WRITE).p99()));
    }
    Traffic total = phase.run().getTraffic(requestClass);
    if (requestClass == RequestClass.SIMPLE_SEARCH) {
      criteria.add(
          Criterion.requireAtMost(
              name,
              "p99 of the overload, ms",
              phase.run().surge().getLatency(requestClass).p99(),
              MAX_ACCEPTED_SEARCH_P99_MILLIS));
    }
    long otherErrorCount = total.getErrorCount() - total.errors().getOrDefault("429", 0L);
    criteria.add(
        Criterion.requireAtMost(name, "Failures other than 429", (double) otherErrorCount, 0));
    criteria.add(
        Criterion.requireAtMost(
            name, "Restarted nodes", (double) after.countRestartsSince(before), 0));
    criteria.add(
        Criterion.requireAtMost(
            name,
            "Rise of the replicas' terms",
            (double) (after.getTermSum() - before.getTermSum()),
            0));
    criteria.add(
        Criterion.requireAtMost(
            name,
            "Recovery, s",
            computeRecoverySeconds(windows, requestClass, end),
            MAX_RECOVERY_SECONDS));
  }

  /** Returns the time from {@code overloadEnd} until latency has recovered, or infinity. */
  static double computeRecoverySeconds(
      List<Window> windows, RequestClass requestClass, Duration overloadEnd) {
    List<Window> later =
        windows.stream()
            .filter(window -> window.startSeconds() >= overloadEnd.toSeconds())
            .toList();
    for (int first = 0; first + RECOVERED_WINDOW_COUNT <= later.size(); first++) {
      if (later.subList(first, first + RECOVERED_WINDOW_COUNT).stream()
          .allMatch(window -> isWithinLimits(window.getTraffic(requestClass)))) {
        return later.get(first).startSeconds() - overloadEnd.toSeconds();
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** Returns the accepted writes in each window, as the mean of the worst interval. */
  static double computeLowestWriteRate(List<Window> windows) {
    return Lists.partition(windows, WRITE_INTERVAL_WINDOW_COUNT).stream()
        .mapToDouble(OverloadScenario::computeWriteRate)
        .min()
        .orElse(0);
  }

  private static double computeWriteRate(List<Window> windows) {
    return windows.stream()
        .mapToLong(window -> window.getTraffic(RequestClass.WRITE).successCount())
        .average()
        .orElse(0);
  }

  private void checkOverload(String name, List<Traffic> windows, double minAcceptedShare) {
    double seconds = (double) context.phaseDuration().toSeconds();
    double acceptedRate = windows.stream().mapToLong(Traffic::successCount).sum() / seconds;
    double rejectedRate = windows.stream().mapToLong(Traffic::getErrorCount).sum() / seconds;
    double[] p99s =
        windows.stream().mapToDouble(window -> window.latency().p99()).sorted().toArray();
    criteria.add(Criterion.reportValue(name, "Accepted a second", acceptedRate));
    criteria.add(Criterion.reportValue(name, "Refused a second", rejectedRate));
    criteria.add(
        Criterion.reportValue(name, "p99 of the median window, ms", p99s[p99s.length / 2]));
    criteria.add(Criterion.reportValue(name, "p99 of the worst window, ms", p99s[p99s.length - 1]));
    criteria.add(
        Criterion.requireAtLeast(
            name, "Accepted / peak", acceptedRate / context.peakRate(), minAcceptedShare));
  }

  private static boolean isWithinLimits(Traffic traffic) {
    return traffic.successCount() > 0
        && traffic.getErrorCount() == 0
        && traffic.latency().p99() <= RateLimits.MAX_P99_MILLIS;
  }
}
