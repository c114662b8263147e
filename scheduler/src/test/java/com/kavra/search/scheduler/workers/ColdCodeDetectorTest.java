package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ColdCodeDetectorTest {
  private static final long SECOND = 1_000_000_000;

  private long compilationNanos;
  private final ColdCodeDetector detector =
      new ColdCodeDetector(
          Reflection.newProxy(
              TaskClock.class,
              (_, method, _) ->
                  method.getName().equals("getCompilationNanos") ? compilationNanos : 0L));

  @Test
  void warmUpEndsAfter8192Tasks() {
    recordEndedTasks(8191);
    assertThat(detector.isWarmingUp(0)).isTrue();

    recordEndedTasks(1);
    assertThat(detector.isWarmingUp(0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 8", "60, 68"})
  void compilationExtendsTheWarmUpWithinALimit(long compilationSeconds, long expectedEndSeconds) {
    recordEndedTasks(8192);
    compilationNanos = compilationSeconds * SECOND;

    assertThat(detector.isWarmingUp(compilationNanos)).isTrue();
    assertThat(detector.isWarmingUp((expectedEndSeconds - 1) * SECOND)).isTrue();
    assertThat(detector.isWarmingUp(expectedEndSeconds * SECOND)).isFalse();
  }

  private void recordEndedTasks(int count) {
    IntStream.range(0, count).forEach(_ -> detector.recordEndedTask());
  }
}
