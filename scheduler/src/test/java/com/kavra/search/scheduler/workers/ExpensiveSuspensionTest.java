package com.kavra.search.scheduler.workers;

import static com.kavra.search.scheduler.workers.ExpensiveSuspension.HOLD_NANOS;
import static com.kavra.search.scheduler.workers.ExpensiveSuspension.MAX_WAIT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.scheduler.workers.ExpensiveSuspension.State;
import org.junit.jupiter.api.Test;

final class ExpensiveSuspensionTest {
  /** A coordinator begins to refuse searches only above this load. */
  private static final WorkerLoad FULL_LOAD =
      new WorkerLoad(100, WorkerLoad.TARGET_DELAY_NANOS, 0, false);

  private final ExpensiveSuspension suspension = new ExpensiveSuspension(0);

  @Test
  void busyWorkersWithoutAStandingQueueSuspendNothing() {
    assertThat(suspension.updateState(new WorkerLoad(100, 0, 0, false), 1))
        .isEqualTo(State.RUNNING);
  }

  @Test
  void shortQueueSuspendsSearchesAndRefusesNone() {
    assertThat(suspension.updateState(FULL_LOAD, MAX_WAIT_NANOS)).isEqualTo(State.WAITING);
    assertThat(suspension.updateState(WorkerLoad.IDLE, MAX_WAIT_NANOS + HOLD_NANOS - 1))
        .isEqualTo(State.WAITING);
    assertThat(suspension.updateState(WorkerLoad.IDLE, MAX_WAIT_NANOS + HOLD_NANOS))
        .isEqualTo(State.RUNNING);
  }

  @Test
  void lastingQueueRefusesTheSuspendedSearches() {
    for (long nowNanos = 0; nowNanos < MAX_WAIT_NANOS; nowNanos += HOLD_NANOS / 2) {
      assertThat(suspension.updateState(FULL_LOAD, nowNanos)).isEqualTo(State.WAITING);
    }

    assertThat(suspension.updateState(FULL_LOAD, MAX_WAIT_NANOS)).isEqualTo(State.REJECTED);
  }
}
