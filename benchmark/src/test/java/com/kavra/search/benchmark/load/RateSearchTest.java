package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.kavra.search.benchmark.load.RateSearch.Durations;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  private static final Duration STEP = Duration.ofSeconds(10);
  private static final Duration CONFIRMATION = Duration.ofMinutes(2);

  private final AtomicLong clockNanos = new AtomicLong();

  @ParameterizedTest
  @ValueSource(doubles = {90, 1_000, 37_000})
  void findsTheCapacityFromEitherSide(double capacity) {
    assertThat(findRate(plan -> plan.rate() <= capacity).orElseThrow())
        .isBetween(capacity / 1.07, capacity);
  }

  @Test
  void oneSpoiledStepDoesNotCapTheSearch() {
    AtomicInteger runCount = new AtomicInteger();

    assertThat(
            findRate(plan -> runCount.incrementAndGet() > 1 && plan.rate() <= 5_000).orElseThrow())
        .isGreaterThan(4_500);
  }

  @Test
  void reportsOnlyARateThatTheLongRunConfirms() {
    assertThat(
            findRate(plan -> plan.rate() <= (plan.purpose() == Purpose.STEP ? 5_000 : 3_500))
                .orElseThrow())
        .isBetween(3_150.0, 3_500.0);
    assertThat(findRate(plan -> plan.purpose() == Purpose.STEP && plan.rate() < 5_000)).isEmpty();
  }

  @Test
  void endsWithinTheTimeLimitAndKeepsTimeForAConfirmation() {
    Duration limit = Duration.ofSeconds(200);

    OptionalDouble rate = findRate(new Durations(STEP, CONFIRMATION, limit), _ -> true);

    assertThat(rate.orElseThrow()).isGreaterThan(1_000);
    assertThat(Duration.ofNanos(clockNanos.get())).isBetween(CONFIRMATION, limit);
  }

  @Test
  void confirmsTheStartRateIfStepsHaveNoLength() {
    OptionalDouble rate =
        findRate(
            new Durations(Duration.ZERO, CONFIRMATION, Duration.ofHours(1)),
            plan -> plan.purpose() == Purpose.CONFIRMATION && plan.rate() < 950);

    assertThat(rate).hasValue(900);
  }

  private OptionalDouble findRate(Predicate<TrafficPlan> runner) {
    return findRate(new Durations(STEP, CONFIRMATION, Duration.ofHours(1)), runner);
  }

  private OptionalDouble findRate(Durations durations, Predicate<TrafficPlan> runner) {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return clockNanos.get();
          }
        };
    Predicate<TrafficPlan> timedRunner =
        plan -> {
          clockNanos.addAndGet(plan.duration().toNanos());
          return runner.test(plan);
        };
    return new RateSearch(Variant.MAIN, durations, ticker, timedRunner).findRate(1_000);
  }
}
