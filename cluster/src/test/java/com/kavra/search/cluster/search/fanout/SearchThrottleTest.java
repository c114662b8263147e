package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SearchThrottleTest {
  private static final int CAPACITY_PER_SECOND = 1000;
  private static final int QUEUE_CAPACITY = 20;

  private final SearchThrottle throttle = new SearchThrottle(0);
  private long nowNanos;
  private double queueLength;

  private record Outcomes(int acceptedCount, int refusedCount, int throttledCount) {}

  @ParameterizedTest(name = "load {0}")
  @ValueSource(doubles = {1.2, 3, 10, 50})
  void shardStaysBusyAndRefusesFewOfTheAdmittedSearches(double load) {
    var _ = runSecond(0.5, CAPACITY_PER_SECOND);
    var _ = runSecond(load, CAPACITY_PER_SECOND);

    Outcomes outcomes = runSecond(load, CAPACITY_PER_SECOND);

    assertThat(outcomes.acceptedCount).isGreaterThan(CAPACITY_PER_SECOND * 99 / 100);
    assertThat(outcomes.refusedCount).isLessThan(CAPACITY_PER_SECOND / 4);
  }

  @Test
  void admittedRateFollowsARisingCapacity() {
    for (int second = 0; second < 3; second++) {
      var _ = runSecond(3, CAPACITY_PER_SECOND / 2);
    }
    var _ = runSecond(3, CAPACITY_PER_SECOND);

    assertThat(runSecond(3, CAPACITY_PER_SECOND).acceptedCount)
        .isGreaterThan(CAPACITY_PER_SECOND * 99 / 100);
  }

  @Test
  void noSearchIsThrottledWhileTheShardsAcceptNineInTen() {
    assertThat(runSecond(1.1, CAPACITY_PER_SECOND).throttledCount).isZero();
  }

  /** Offers {@code load} times the usual capacity to a shard that counts as shedding throughout. */
  private Outcomes runSecond(double load, int capacityPerSecond) {
    int offeredCount = (int) (load * CAPACITY_PER_SECOND);
    int acceptedCount = 0;
    int refusedCount = 0;
    for (int i = 0; i < offeredCount; i++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1) / offeredCount;
      queueLength = Math.max(0, queueLength - (double) capacityPerSecond / offeredCount);
      if (!throttle.tryAdmitSearch(/* isShardShedding= */ true, nowNanos)) {
        continue;
      }
      if (queueLength < QUEUE_CAPACITY) {
        queueLength++;
        acceptedCount++;
      } else {
        throttle.recordRefusal();
        refusedCount++;
      }
    }
    return new Outcomes(acceptedCount, refusedCount, offeredCount - acceptedCount - refusedCount);
  }
}
