package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.deployment.ServerUsage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateLimitsTest {
  private final Recorder recorder = new Recorder(Duration.ofSeconds(5));

  @Test
  void searchLimitAllowsOnePercentOfSlowRequests() {
    recordLatency(RequestClass.SIMPLE_SEARCH, 5, 995);
    recordLatency(RequestClass.SIMPLE_SEARCH, 80, 5);
    assertThat(findMissedLimits(Variant.MAIN, Freshness.IMMEDIATE)).isEmpty();

    recordLatency(RequestClass.SIMPLE_SEARCH, 80, 10);

    assertThat(findMissedLimits(Variant.MAIN, Freshness.IMMEDIATE))
        .containsExactly("simple search p99 80 ms");
  }

  @Test
  void oneSlowMinuteMissesTheLimitThatTheWholeRunMeets() {
    recordLatency(RequestClass.SIMPLE_SEARCH, 5, 1_000);
    long dueNanos = Duration.ofSeconds(119).toNanos();
    recorder.recordSuccess(RequestClass.SIMPLE_SEARCH, dueNanos, dueNanos + 80_000_000, 1);

    assertThat(findMissedLimits(Variant.MAIN, Freshness.IMMEDIATE))
        .containsExactly("simple search p99 80 ms in the minute from 60 s");
  }

  @Test
  void waivedWriteLimitStillRejectsAGrowingQueue() {
    recordLatency(RequestClass.WRITE, 300, 10);
    assertThat(findMissedLimits(Variant.MAIN, Freshness.IMMEDIATE)).hasSize(1);
    assertThat(findMissedLimits(Variant.MAIN, Freshness.PERIODIC_REFRESH)).isEmpty();

    recordLatency(RequestClass.WRITE, 4_000, 20);

    assertThat(findMissedLimits(Variant.MAIN, Freshness.PERIODIC_REFRESH)).hasSize(1);
  }

  @Test
  void onlyExpensiveSearchesBesideOtherTrafficMayBeRejected() {
    recorder.recordError(RequestClass.EXPENSIVE_SEARCH, "429", 0, 1);
    assertThat(findMissedLimits(Variant.EXPENSIVE, Freshness.IMMEDIATE)).isEmpty();
    assertThat(findMissedLimits(Variant.EXPENSIVE_ALONE, Freshness.IMMEDIATE)).hasSize(1);

    recorder.recordError(RequestClass.SIMPLE_SEARCH, "429", 0, 1);

    assertThat(findMissedLimits(Variant.EXPENSIVE, Freshness.IMMEDIATE))
        .containsExactly("simple search errors {429=1}");
  }

  @Test
  void backlogGrowsOnlyIfFlushesNeverBringItBack() {
    assertThat(RateLimits.isBacklogGrowing(List.of(0L, 200_000L, 10L, 200_000L, 10L, 200_000L)))
        .isFalse();
    assertThat(
            RateLimits.isBacklogGrowing(
                List.of(0L, 200_000L, 150_000L, 350_000L, 300_000L, 500_000L)))
        .isTrue();
  }

  private void recordLatency(RequestClass requestClass, long millis, int count) {
    for (int request = 0; request < count; request++) {
      recorder.recordSuccess(requestClass, 0, millis * 1_000_000, 1);
    }
  }

  private List<String> findMissedLimits(Variant variant, Freshness freshness) {
    RunResult run =
        new RunResult(
            variant,
            TrafficPlan.Purpose.STEP,
            100,
            5,
            recorder.summarizeTraffic(),
            recorder.summarizeWindows(Duration.ofSeconds(5).toNanos()),
            recorder.summarizeSurge(TrafficPlan.Surge.NONE),
            new RunResult.GeneratorUsage(0, 1, recorder.summarizeSendLag()),
            new ServerUsage(1, 0, 0, 0, 0, 0, List.of(), List.of()),
            new RunResult.Completions(0, 0),
            List.of());
    return RateLimits.findMissedLimits(
        run, recorder.summarizeWindows(600_000_000_000L, 12), freshness);
  }
}
