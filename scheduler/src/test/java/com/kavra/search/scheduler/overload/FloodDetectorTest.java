package com.kavra.search.scheduler.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FloodDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  private final FloodDetector detector = new FloodDetector(/* workerCount= */ 2, 0);

  @Test
  void reportsOnlyTheShapeWhoseLongSlicesFillTheWorkers() {
    long nowNanos = 0;
    for (int i = 0; i < 10; i++) {
      nowNanos += MILLISECOND;
      detector.recordLongSlice(7, 2 * MILLISECOND, nowNanos);
    }

    assertThat(detector.isFlooding(() -> 7, nowNanos)).isTrue();
    assertThat(detector.isFlooding(() -> 8, nowNanos)).isFalse();
    assertThat(detector.isFlooding(() -> 7, nowNanos + 100 * MILLISECOND)).isFalse();
  }

  @Test
  void toleratesLongSlicesThatTakeAFifthOfTheTime() {
    for (long nowNanos = 0; nowNanos < 1000 * MILLISECOND; nowNanos += 5 * MILLISECOND) {
      detector.recordLongSlice(7, 2 * MILLISECOND, nowNanos);
      assertThat(detector.isFlooding(() -> 7, nowNanos)).isFalse();
    }
  }

  @Test
  void toleratesAPauseThatLengthensTheSliceOfEveryWorker() {
    detector.recordLongSlice(7, 300 * MILLISECOND, 0);
    detector.recordLongSlice(7, 300 * MILLISECOND, 0);

    assertThat(detector.isFlooding(() -> 7, 0)).isFalse();
  }
}
