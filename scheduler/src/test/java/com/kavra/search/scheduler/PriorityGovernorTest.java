package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.PriorityGovernor.State;
import org.junit.jupiter.api.Test;

class PriorityGovernorTest {
  private static final long MILLISECOND = 1_000_000;

  private final PriorityGovernor governor = new PriorityGovernor(0);
  private long nowNanos;

  @Test
  void usesIdlePriorityOnlyWhileTheLoadIsHeavy() {
    assertThat(runSlices(100, 20, 5_000)).isEqualTo(State.WEIGHTED);
    assertThat(runSlices(100, 2, 500)).isEqualTo(State.IDLE);
    assertThat(runSlices(100, 20, 1_000)).isEqualTo(State.IDLE);
    assertThat(runSlices(100, 20, 2_000)).isEqualTo(State.WEIGHTED);
  }

  @Test
  void neverTriesIdlePriorityOnSaturatedCores() {
    for (int i = 0; i < 100; i++) {
      assertThat(runSlices(15, 1, 100)).isNotEqualTo(State.IDLE);
    }
    assertThat(governor.getState()).isEqualTo(State.STARVED);
  }

  @Test
  void leavesIdlePriorityWhenStarvedAndReturnsLater() {
    assertThat(runSlices(50, 1, 500)).isEqualTo(State.IDLE);
    assertThat(runSlices(15, 1, 500)).isEqualTo(State.IDLE);
    assertThat(runSlices(1, 1, 500)).isEqualTo(State.STARVED);
    assertThat(runSlices(50, 1, 1_000)).isEqualTo(State.STARVED);
    assertThat(runSlices(50, 1, 1_500)).isEqualTo(State.IDLE);
  }

  /** Records one slice of a millisecond in each period, and returns the state at the end. */
  private State runSlices(int cpuPercent, int periodMillis, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += periodMillis) {
      nowNanos += periodMillis * MILLISECOND;
      governor.recordSlice(MILLISECOND, MILLISECOND * cpuPercent / 100, nowNanos);
      governor.updateState(nowNanos);
    }
    return governor.getState();
  }
}
