package com.kavra.search.scheduler.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long LONG_DELAY = 100 * MILLISECOND;

  private final LoadShedder shedder = new LoadShedder(Duration.ofMillis(20), 0);

  @Test
  void queuesBurstsThatDrain() {
    for (long millis = 0; millis < 10_000; millis++) {
      long delay = millis % 900 == 0 ? 0 : LONG_DELAY;
      assertThat(shedder.shouldReject(delay, millis * MILLISECOND)).isFalse();
    }
  }

  @Test
  void rejectsASurgeAtOnceButQueuesTheBurstAfterAPause() {
    for (long millis = 0; millis < 5_000; millis++) {
      shedder.shouldReject(0, millis * MILLISECOND);
    }
    for (int i = 0; i < 400; i++) {
      assertThat(shedder.shouldReject(LONG_DELAY, 5_300 * MILLISECOND + i * MILLISECOND / 4))
          .isFalse();
    }

    for (int i = 0; i < 1000; i++) {
      shedder.shouldReject(LONG_DELAY, 5_400 * MILLISECOND + i * MILLISECOND / 10);
    }

    assertThat(shedder.shouldReject(LONG_DELAY, 5_500 * MILLISECOND)).isTrue();
  }

  @Test
  void warmUpToleratesAQueueWithinTheOverloadLimitForTenSeconds() {
    for (long millis = 0; millis < 10_000; millis++) {
      assertThat(shedder.shouldReject(LONG_DELAY, /* isWarmingUp= */ true, millis * MILLISECOND))
          .isFalse();
    }

    assertThat(shedder.shouldReject(LONG_DELAY, /* isWarmingUp= */ true, 10_000 * MILLISECOND))
        .isTrue();
  }

  @Test
  void warmUpToleratesASurgeWithinTheOverloadLimitButNotALongQueue() {
    long nowNanos = 0;
    for (;
        nowNanos < 5500 * MILLISECOND;
        nowNanos += nowNanos < 5000 * MILLISECOND ? MILLISECOND : MILLISECOND / 4) {
      assertThat(shedder.shouldReject(LONG_DELAY, /* isWarmingUp= */ true, nowNanos)).isFalse();
    }

    assertThat(shedder.shouldReject(11 * LONG_DELAY, /* isWarmingUp= */ true, nowNanos)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Without a surge, a warm-up tolerates any delay for 10 s",
      withExceptions = AssertionError.class)
  void warmUpRejectsARequestThatWouldQueueForTwoSeconds() {
    for (long millis = 0; millis < 3_000; millis++) {
      shedder.shouldReject(20 * LONG_DELAY, /* isWarmingUp= */ true, millis * MILLISECOND);
    }

    assertThat(shedder.shouldReject(20 * LONG_DELAY, /* isWarmingUp= */ true, 3_000 * MILLISECOND))
        .isTrue();
  }

  @Test
  void doesNotJoinBurstsAcrossAnIdlePeriod() {
    assertThat(shedder.shouldReject(LONG_DELAY, 0)).isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, 5_000 * MILLISECOND)).isFalse();
  }

  @Test
  void holdsTheTargetDelayUnderOverloadAndThenRecovers() {
    for (long millis = 0; millis < 1_000; millis++) {
      assertThat(shedder.shouldReject(LONG_DELAY, millis * MILLISECOND)).isFalse();
    }
    assertThat(shedder.shouldReject(LONG_DELAY, 1_000 * MILLISECOND)).isTrue();
    assertThat(shedder.shouldReject(20 * MILLISECOND, 1_001 * MILLISECOND)).isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, 1_002 * MILLISECOND)).isTrue();

    assertThat(shedder.shouldReject(0, 2_500 * MILLISECOND)).isFalse();
    assertThat(shedder.shouldReject(50 * MILLISECOND, 2_501 * MILLISECOND)).isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, 2_502 * MILLISECOND)).isTrue();
    assertThat(shedder.shouldReject(LONG_DELAY, 7_600 * MILLISECOND)).isFalse();
  }
}
