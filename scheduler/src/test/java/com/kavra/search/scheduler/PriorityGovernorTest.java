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
    governor.recordSlice(SAMPLE_NANOS, SAMPLE_NANOS, 0);

    assertThat(updateState(LONG_SCAN_CPU_NANOS - 1, 0)).isEqualTo(State.WEIGHTED);
    assertThat(updateState(LONG_SCAN_CPU_NANOS, 1)).isEqualTo(State.IDLE);
    assertThat(updateState(0, MEMORY_NANOS)).isEqualTo(State.IDLE);
    assertThat(updateState(0, MEMORY_NANOS + 1)).isEqualTo(State.WEIGHTED);
  }

  @Test
  void neverTriesIdlePriorityOnSaturatedCores() {
    assertThat(recordSample(10, 0)).isEqualTo(State.STARVED);
    assertThat(recordSample(10, 2 * MEMORY_NANOS)).isEqualTo(State.STARVED);
  }

  @Test
  void leavesIdlePriorityWhenStarvedAndReturnsLater() {
    assertThat(recordSample(50, 0)).isEqualTo(State.IDLE);
    assertThat(recordSample(10, 1)).isEqualTo(State.IDLE);
    assertThat(recordSample(1, 2)).isEqualTo(State.STARVED);
    assertThat(recordSample(50, 3)).isEqualTo(State.STARVED);
    assertThat(recordSample(50, MEMORY_NANOS + 2)).isEqualTo(State.IDLE);
  }

  private State recordSample(int cpuPercent, long nowNanos) {
    governor.recordSlice(SAMPLE_NANOS, SAMPLE_NANOS * cpuPercent / 100, nowNanos);
    return updateState(LONG_SCAN_CPU_NANOS, nowNanos);
  }

  private State updateState(long taskCpuNanos, long nowNanos) {
    governor.updateState(taskCpuNanos, nowNanos);
    return governor.getState();
  }
}
