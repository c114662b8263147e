package com.kavra.search.scheduler;

import static com.kavra.search.scheduler.PriorityGovernor.LONG_SCAN_CPU_NANOS;
import static com.kavra.search.scheduler.PriorityGovernor.MEMORY_NANOS;
import static com.kavra.search.scheduler.PriorityGovernor.SAMPLE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.PriorityGovernor.State;
import org.junit.jupiter.api.Test;

class PriorityGovernorTest {
  private final PriorityGovernor governor = new PriorityGovernor(0);

  @Test
  void usesIdlePriorityOnlyWhileThereAreLongScans() {
    assertThat(updateState(LONG_SCAN_CPU_NANOS - 1, 0)).isEqualTo(State.WEIGHTED);
    assertThat(updateState(LONG_SCAN_CPU_NANOS, 1)).isEqualTo(State.IDLE);
    assertThat(updateState(0, MEMORY_NANOS)).isEqualTo(State.IDLE);
    assertThat(updateState(0, MEMORY_NANOS + 1)).isEqualTo(State.WEIGHTED);
  }

  @Test
  void fallsBackToTheGuaranteedShareWhenStarvedAndTriesAgain() {
    governor.recordIdleSlice(SAMPLE_NANOS, SAMPLE_NANOS / 5, 0);
    assertThat(updateState(LONG_SCAN_CPU_NANOS, 0)).isEqualTo(State.IDLE);

    governor.recordIdleSlice(SAMPLE_NANOS, SAMPLE_NANOS / 100, 1);
    assertThat(updateState(LONG_SCAN_CPU_NANOS, 1)).isEqualTo(State.STARVED);
    assertThat(updateState(LONG_SCAN_CPU_NANOS, MEMORY_NANOS + 1)).isEqualTo(State.IDLE);
  }

  private State updateState(long taskCpuNanos, long nowNanos) {
    governor.updateState(taskCpuNanos, nowNanos);
    return governor.getState();
  }
}
