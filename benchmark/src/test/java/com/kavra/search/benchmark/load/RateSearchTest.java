package com.kavra.search.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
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

  private static OptionalDouble findRate(Predicate<TrafficPlan> runner) {
    return new RateSearch(Variant.MAIN, Duration.ofSeconds(10), Duration.ofSeconds(120), runner)
        .findRate(1_000);
  }
}
