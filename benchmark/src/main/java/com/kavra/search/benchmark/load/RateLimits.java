package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.load.RunResult.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Decides whether a run sustained its rate. */
public final class RateLimits {
  public static final double MAX_P99_MILLIS = 50;

  /** The latency limits hold in each window of this length, as well as over the whole run. */
  static final Duration LIMIT_WINDOW = Duration.ofMinutes(1);

  /** A shorter run may not span one cycle of flushes and merges. */
  private static final double MIN_SECONDS_TO_JUDGE_SEGMENTS = 300;

  /** Where the 50 ms limit does not apply, this one tells a growing queue from slow requests. */
  private static final double MAX_FINAL_MEDIAN_MILLIS = 2_000;

  /** A buffer fills and flushes in cycles; a rise smaller than this is not a backlog. */
  private static final long MIN_BACKLOG_GROWTH_DOCUMENTS = 50_000;

  private RateLimits() {}

  /** {@code limitWindows} are the run's windows of {@link #LIMIT_WINDOW}. */
  static List<String> findMissedLimits(
      RunResult run, List<RunResult.Window> limitWindows, Freshness freshness) {
    List<String> missed = new ArrayList<>();
    checkP99(run, limitWindows, RequestClass.SIMPLE_SEARCH, missed);
    if (freshness == Freshness.IMMEDIATE) {
      checkP99(run, limitWindows, RequestClass.WRITE, missed);
    } else {
      checkQueue(run, RequestClass.WRITE, missed);
    }
    if (run.variant() == Variant.EXPENSIVE_ALONE) {
      checkQueue(run, RequestClass.EXPENSIVE_SEARCH, missed);
    }
    missed.addAll(findErrors(run.variant(), run.traffic()));
    if (isBacklogGrowing(run.server().bufferedDocuments())) {
      missed.add("the indexing backlog grew");
    }
    if (run.seconds() >= MIN_SECONDS_TO_JUDGE_SEGMENTS
        && measureGrowth(run.server().segmentCounts()) > 0) {
      missed.add("the segment count grew");
    }
    return missed;
  }

  /** Returns whether a run in progress will miss a limit whatever its remaining requests do. */
  static boolean isCertainToMiss(RunContext context) {
    TrafficPlan plan = context.plan();
    Recorder recorder = context.recorder();
    double seconds = plan.duration().toMillis() / 1e3;
    double searchCount = plan.getSearchRate() * seconds;
    double writeCount =
        plan.getUpdateRate(context.settings())
            * seconds
            / WriteSender.getUpdatesPerRequest(context);
    boolean limitsWrites = context.settings().freshness() == Freshness.IMMEDIATE;
    // 1.1% allows for the Poisson variation of the request count.
    return recorder.countSlowerThan(RequestClass.SIMPLE_SEARCH, MAX_P99_MILLIS)
            > 0.011 * searchCount
        || (limitsWrites
            && recorder.countSlowerThan(RequestClass.WRITE, MAX_P99_MILLIS) > 0.011 * writeCount)
        || !findErrors(plan.variant(), recorder.summarizeTraffic()).isEmpty();
  }

  static boolean isBacklogGrowing(List<Long> bufferedDocuments) {
    return measureGrowth(bufferedDocuments) > MIN_BACKLOG_GROWTH_DOCUMENTS;
  }

  /** Returns the lowest sample of the last third less the highest of the first third. */
  private static long measureGrowth(List<Long> samples) {
    int third = samples.size() / 3;
    return third == 0
        ? 0
        : Collections.min(samples.reversed().subList(0, third))
            - Collections.max(samples.subList(0, third));
  }

  private static List<String> findErrors(Variant variant, Map<RequestClass, Traffic> traffic) {
    List<String> missed = new ArrayList<>();
    traffic.forEach(
        (requestClass, outcomes) -> {
          Map<String, Long> errors = new TreeMap<>(outcomes.errors());
          if (requestClass == RequestClass.EXPENSIVE_SEARCH && variant != Variant.EXPENSIVE_ALONE) {
            errors.remove("429");
            errors.remove(SearchSender.ABANDONED);
          }
          if (!errors.isEmpty()) {
            missed.add("%s errors %s".formatted(requestClass.getLabel(), errors));
          }
        });
    return missed;
  }

  private static void checkP99(
      RunResult run,
      List<RunResult.Window> windows,
      RequestClass requestClass,
      List<String> missed) {
    double p99 = run.getTraffic(requestClass).latency().p99();
    if (p99 > MAX_P99_MILLIS) {
      missed.add("%s p99 %.0f ms".formatted(requestClass.getLabel(), p99));
      return;
    }
    for (RunResult.Window window : windows) {
      double windowP99 = window.getLatency(requestClass).p99();
      if (windowP99 > MAX_P99_MILLIS) {
        missed.add(
            "%s p99 %.0f ms in the minute from %.0f s"
                .formatted(requestClass.getLabel(), windowP99, window.startSeconds()));
      }
    }
  }

  private static void checkQueue(RunResult run, RequestClass requestClass, List<String> missed) {
    double median =
        run.windows().isEmpty() ? 0 : run.windows().getLast().getLatency(requestClass).p50();
    if (median > MAX_FINAL_MEDIAN_MILLIS) {
      missed.add("%s median %.0f ms in the last window".formatted(requestClass.getLabel(), median));
    }
  }
}
