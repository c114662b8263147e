package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"0, 100, 1000", "2000, 100, 7000", "60000, 100, 21000", "60000, 6001, 1000"})
  void compilationExtendsTheIntervalWithinLimits(
      long compilationMillis, long delayMillis, long expectedMillis) {
    AtomicLong nowNanos = new AtomicLong();
    LoadShedder compilingShedder =
        new LoadShedder(
            Duration.ofMillis(20),
            () -> Math.min(nowNanos.get(), compilationMillis * MILLISECOND),
            0);

    while (!compilingShedder.shouldReject(delayMillis * MILLISECOND, nowNanos.get())) {
      // After 4 s the clients send the requests that the queue has held back.
      nowNanos.addAndGet(nowNanos.get() < 4000 * MILLISECOND ? MILLISECOND : MILLISECOND / 4);
    }

    assertThat(nowNanos).hasValue(expectedMillis * MILLISECOND);
  }

  @Test
  void compilationDoesNotExtendTheIntervalAfterASurge() {
    AtomicLong nowNanos = new AtomicLong();
    LoadShedder compilingShedder = new LoadShedder(Duration.ofMillis(20), nowNanos::get, 0);

    while (!compilingShedder.shouldReject(
        nowNanos.get() < 15_000 * MILLISECOND ? 0 : LONG_DELAY, nowNanos.get())) {
      nowNanos.addAndGet(nowNanos.get() < 5000 * MILLISECOND ? MILLISECOND : MILLISECOND / 4);
    }

    assertThat(nowNanos).hasValue(16_000 * MILLISECOND);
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
