package com.kavra.search.cluster.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget();

  @Test
  void continuesThroughTheRestartsOfManyNodes() {
    assertThat(countAttempts(60, 1000, /* wasInterrupted= */ true)).isEqualTo(103);
  }

  @Test
  void endsAfterThirtySecondsWithoutAMajority() {
    assertThat(countAttempts(1, Long.MAX_VALUE, /* wasInterrupted= */ false)).isEqualTo(32);
  }

  @Test
  void endsAfterThreeSlowAttemptsOnAFullRepository() {
    assertThat(countAttempts(100, 1000, /* wasInterrupted= */ false)).isEqualTo(3);
  }

  @Test
  void countsOutagesSeparatelyIfFilesWereStoredBetweenThem() {
    for (int outage = 0; outage < 20; outage++) {
      assertThat(
              budget.recordFailure(Duration.ofHours(outage).toNanos(), 1000 - 40L * outage, false))
          .isTrue();
    }
  }

  private int countAttempts(int intervalSeconds, long missingBytes, boolean wasInterrupted) {
    int attemptCount = 1;
    while (budget.recordFailure(
        Duration.ofSeconds(intervalSeconds).toNanos() * attemptCount,
        missingBytes,
        wasInterrupted)) {
      attemptCount++;
    }
    return attemptCount;
  }
}
