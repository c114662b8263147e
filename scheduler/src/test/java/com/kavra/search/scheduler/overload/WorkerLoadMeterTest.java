package com.kavra.search.scheduler.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WorkerLoadMeterTest {
  private static final long MILLISECOND = Duration.ofMillis(1).toNanos();

  private long nowNanos;
  private long totalIdleNanos;
  private final WorkerLoadMeter meter =
      new WorkerLoadMeter(2, () -> totalIdleNanos, () -> false, 0);

  @Test
  void reportsTheBusyShareOfAllWorkers() {
    assertThat(runTasks(100, /* busyWorkerCount= */ 1, /* waitMillis= */ 0).busyPercent())
        .isEqualTo(50);
  }

  @Test
  void burstAfterIdleTimeStaysAtTheTarget() {
    var _ = runTasks(100, /* busyWorkerCount= */ 0, /* waitMillis= */ 0);

    WorkerLoad load = runTasks(100, /* busyWorkerCount= */ 2, /* waitMillis= */ 50);

    assertThat(load.deductIdleTime(load.idleNanos()).standingDelayNanos())
        .isEqualTo(WorkerLoad.TARGET_DELAY_NANOS);
  }

  @Test
  void lastingQueueIsReportedInFull() {
    var _ = runTasks(100, /* busyWorkerCount= */ 0, /* waitMillis= */ 0);

    WorkerLoad load = runTasks(5000, /* busyWorkerCount= */ 2, /* waitMillis= */ 50);

    assertThat(load.deductIdleTime(load.idleNanos()).standingDelayNanos())
        .isBetween(49 * MILLISECOND, 50 * MILLISECOND);
  }

  /** Starts one task in each millisecond, and returns the last load. */
  private WorkerLoad runTasks(int taskCount, int busyWorkerCount, int waitMillis) {
    WorkerLoad load = WorkerLoad.IDLE;
    for (int i = 0; i < taskCount; i++) {
      nowNanos += MILLISECOND;
      meter.recordWait(waitMillis * MILLISECOND);
      totalIdleNanos += (2 - busyWorkerCount) * MILLISECOND;
      load = meter.getLoad(nowNanos);
    }
    return load;
  }
}
