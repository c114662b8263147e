package com.kavra.search.scheduler;

import static com.kavra.search.scheduler.ExpensiveQueue.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlicePacerTest {
  private final SlicePacer pacer = new SlicePacer();

  @Test
  void neverPausesAThreadThatGetsAThirdOfACore() {
    assertThat(runSlices(1_000, 2 * SLICE_NANOS)).isZero();
  }

  @Test
  void ignoresOneLongStall() {
    assertThat(runSlices(1, 1_000 * SLICE_NANOS)).isZero();
  }

  @Test
  void pausesForABoundedTimeWhileTheCoresAreContended() {
    assertThat(runSlices(100, 20 * SLICE_NANOS)).isEqualTo(SlicePacer.MAX_PAUSE_NANOS);
    assertThat(runSlices(100, 0)).isZero();
  }

  @Test
  void countsALateWakeUpAsWaiting() {
    long pauseNanos = 0;
    for (int slice = 0; slice < 100; slice++) {
      pacer.recordWakeUp(20 * SLICE_NANOS);
      pauseNanos = runSlices(1, 0);
    }

    assertThat(pauseNanos).isEqualTo(SlicePacer.MAX_PAUSE_NANOS);
  }

  /** Returns the pause after the last of {@code sliceCount} slices that each wait for a core. */
  private long runSlices(int sliceCount, long waitNanos) {
    long pauseNanos = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      pauseNanos = pacer.recordSlice(SLICE_NANOS + waitNanos, SLICE_NANOS);
    }
    return pauseNanos;
  }
}
