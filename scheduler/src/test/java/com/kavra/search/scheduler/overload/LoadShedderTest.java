package com.kavra.search.scheduler.overload;

import static com.kavra.search.scheduler.overload.LoadShedder.Tolerance.BURST;
import static com.kavra.search.scheduler.overload.LoadShedder.Tolerance.INTERVAL;
import static com.kavra.search.scheduler.overload.LoadShedder.Tolerance.WARM_UP;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.overload.LoadShedder.Tolerance;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadShedderTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long LONG_DELAY = 100 * MILLISECOND;

  private final LoadShedder shedder = new LoadShedder(Duration.ofMillis(20), 0);

  @Test
  void queuesBurstsThatDrain() {
    for (long millis = 0; millis < 10_000; millis++) {
      // A pause of 500 ms in each second, at 60% of the capacity.
      long delay = Math.max(0, 300 * MILLISECOND - millis % 1000 * 400_000);
      assertThat(shedder.shouldReject(delay, BURST, millis * MILLISECOND)).isFalse();
    }
  }

  @Test
  void queuesAFewClientsThatAreSlowForLessThanASecond() {
    for (long millis = 0; millis < 10_000; millis++) {
      long delay = millis % 900 == 0 ? 0 : LONG_DELAY;
      assertThat(shedder.shouldReject(delay, INTERVAL, millis * MILLISECOND)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.02, 1.05, 1.1, 1.2, 1.3})
  void growingQueueIsShedBeforeItsDelayPasses100Milliseconds(double load) {
    long nowNanos = 0;
    while (!shedder.shouldReject((long) ((load - 1) * nowNanos), BURST, nowNanos)) {
      nowNanos += MILLISECOND;
    }
    assertThat((long) ((load - 1) * nowNanos)).isLessThanOrEqualTo(LONG_DELAY + MILLISECOND);
  }

  @ParameterizedTest
  @EnumSource(names = {"BURST", "INTERVAL"})
  void rejectsASurgeAtOnceButQueuesTheBurstAfterAPause(Tolerance tolerance) {
    for (long millis = 0; millis < 5_000; millis++) {
      shedder.shouldReject(0, tolerance, millis * MILLISECOND);
    }
    for (int i = 0; i < 400; i++) {
      assertThat(
              shedder.shouldReject(
                  LONG_DELAY, tolerance, 5_300 * MILLISECOND + i * MILLISECOND / 4))
          .isFalse();
    }

    for (int i = 0; i < 1000; i++) {
      shedder.shouldReject(LONG_DELAY, tolerance, 5_400 * MILLISECOND + i * MILLISECOND / 10);
    }

    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, 5_500 * MILLISECOND)).isTrue();
  }

  @Test
  void warmUpToleratesAQueueWithinTheOverloadLimitForTenSeconds() {
    for (long millis = 0; millis < 10_000; millis++) {
      assertThat(shedder.shouldReject(LONG_DELAY, WARM_UP, millis * MILLISECOND)).isFalse();
    }

    assertThat(shedder.shouldReject(LONG_DELAY, WARM_UP, 10_000 * MILLISECOND)).isTrue();
  }

  @Test
  void warmUpToleratesASurgeWithinTheOverloadLimitButNotALongQueue() {
    long nowNanos = 0;
    for (;
        nowNanos < 5500 * MILLISECOND;
        nowNanos += nowNanos < 5000 * MILLISECOND ? MILLISECOND : MILLISECOND / 4) {
      assertThat(shedder.shouldReject(LONG_DELAY, WARM_UP, nowNanos)).isFalse();
    }

    assertThat(shedder.shouldReject(11 * LONG_DELAY, WARM_UP, nowNanos)).isTrue();
  }

  @Test
  void warmUpRejectsARequestThatWouldQueueForTwoSeconds() {
    for (long millis = 0; millis < 3_000; millis++) {
      shedder.shouldReject(20 * LONG_DELAY, WARM_UP, millis * MILLISECOND);
    }

    assertThat(shedder.shouldReject(20 * LONG_DELAY, WARM_UP, 3_000 * MILLISECOND)).isTrue();
  }

  @Test
  void ordinaryBurstsDoNotProlongAnOverload() {
    for (long millis = 0; millis <= 300; millis++) {
      shedder.shouldReject(LONG_DELAY, BURST, millis * MILLISECOND);
    }
    assertThat(shedder.isShedding(300 * MILLISECOND)).isTrue();

    for (long millis = 301; millis < 5_000; millis++) {
      long delay = millis % 700 == 0 ? 40 * MILLISECOND : 0;
      assertThat(shedder.shouldReject(delay, BURST, millis * MILLISECOND)).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BURST", "INTERVAL"})
  void doesNotJoinBurstsAcrossAnIdlePeriod(Tolerance tolerance) {
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, 0)).isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, 5_000 * MILLISECOND)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"BURST, 200", "INTERVAL, 1000"})
  void holdsTheTargetDelayUnderOverloadAndThenRecovers(Tolerance tolerance, long toleratedMillis) {
    for (long millis = 0; millis < toleratedMillis; millis++) {
      assertThat(shedder.shouldReject(LONG_DELAY, tolerance, millis * MILLISECOND)).isFalse();
    }
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, toleratedMillis * MILLISECOND)).isTrue();
    assertThat(
            shedder.shouldReject(20 * MILLISECOND, tolerance, (toleratedMillis + 1) * MILLISECOND))
        .isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, (toleratedMillis + 2) * MILLISECOND))
        .isTrue();

    assertThat(shedder.shouldReject(0, tolerance, 2_500 * MILLISECOND)).isFalse();
    assertThat(shedder.shouldReject(50 * MILLISECOND, tolerance, 2_501 * MILLISECOND)).isFalse();
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, 2_502 * MILLISECOND)).isTrue();
    assertThat(shedder.shouldReject(LONG_DELAY, tolerance, 7_600 * MILLISECOND)).isFalse();
  }
}
