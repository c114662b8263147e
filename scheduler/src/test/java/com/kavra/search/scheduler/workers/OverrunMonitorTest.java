package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.SearchClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverrunMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final CompletableFuture<Boolean> INITIALIZER_RELEASE = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource({"LOW_PRIORITY_POOL,SIMPLE", "LOW_PRIORITY_POOL,EXPENSIVE", "COOPERATIVE,EXPENSIVE"})
  void stepThatNeverReturnsLosesItsWorkerAndCanBeCancelled(
      ExpensiveWorkMode mode, SearchClass searchClass) {
    try (CoreScheduler scheduler = CoreScheduler.start(new SchedulerConfig(1, mode))) {
      FakeTask endless = createEndlessStep();
      scheduler.submit(endless, searchClass, 0);
      FakeTask next = FakeTask.createInstant();
      scheduler.submit(next, searchClass, 0);

      assertThat(next.outcome).succeedsWithin(TIMEOUT);
      assertThat(endless.outcome).isNotDone();
      endless.cancelled = true;
      await().atMost(TIMEOUT).until(endless.outcome::isCancelled);
    }
  }

  @Test
  void partOfAStepCanBeCancelledWhileItsTaskIsNot() {
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      FakeTask endless = createEndlessStep();
      FakeTask task =
          new FakeTask(
              slice -> CurrentTask.callCancellably(() -> true, () -> endless.runSlice(slice)));

      scheduler.submit(task, SearchClass.SIMPLE, 0);

      await().atMost(TIMEOUT).until(task.outcome::isCancelled);
    }
  }

  @Test
  void evictsTheOldestOfTooManyOverrunningTasks() {
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      List<FakeTask> tasks =
          Stream.generate(OverrunMonitorTest::createEndlessStep)
              .limit(OverrunMonitor.TARGET_DETACHED_TASK_COUNT + 1)
              .toList();
      tasks.forEach(task -> scheduler.submit(task, SearchClass.SIMPLE, 0));

      await().atMost(TIMEOUT).until(tasks.getFirst().outcome::isDone);
      assertThat(KavraException.from(tasks.getFirst().outcome.exceptionNow()).getType())
          .isEqualTo(ErrorType.BUSY);
      assertThat(tasks.get(1).outcome).isNotDone();
      tasks.forEach(task -> task.cancelled = true);
    }
  }

  @Test
  void overrunningTasksOfOneSearchDoNotEvictEachOther() {
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      int taskCount = OverrunMonitor.TARGET_DETACHED_TASK_COUNT + 2;
      CompletableFuture<Void> evictionCpuUsed = new CompletableFuture<>();
      FakeTask oldest =
          new FakeTask(
              slice -> {
                FakeTask.createSingleStep(Duration.ofMillis(500)).runSlice(slice);
                evictionCpuUsed.complete(null);
                // The monitor decides on an eviction before it detaches the last task.
                while (scheduler.getOverrunCount() < taskCount) {
                  CurrentTask.pollPreemption();
                }
                CurrentTask.pollPreemption();
                return true;
              });
      scheduler.submit(oldest, SearchClass.SIMPLE, 0);
      assertThat(evictionCpuUsed).succeedsWithin(TIMEOUT);
      List<FakeTask> others =
          Stream.generate(OverrunMonitorTest::createEndlessStep).limit(taskCount - 1).toList();
      try {
        for (FakeTask task : others) {
          task.searchKey = oldest.searchKey;
          scheduler.submit(task, SearchClass.SIMPLE, 0);
        }

        assertThat(oldest.outcome).succeedsWithin(TIMEOUT);
      } finally {
        others.forEach(task -> task.cancelled = true);
      }
    }
  }

  @Test
  void cancellationLetsAStaticInitializerFinish() {
    try (CoreScheduler scheduler =
        CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE))) {
      FakeTask initializing =
          new FakeTask(
              _ -> {
                while (SlowlyInitialized.IS_INITIALIZED) {
                  CurrentTask.pollPreemption();
                }
                return true;
              });
      scheduler.submit(initializing, SearchClass.SIMPLE, 0);
      FakeTask next = FakeTask.createInstant();
      scheduler.submit(next, SearchClass.SIMPLE, 0);
      assertThat(next.outcome).succeedsWithin(TIMEOUT);

      initializing.cancelled = true;
      INITIALIZER_RELEASE.complete(true);

      await().atMost(TIMEOUT).until(initializing.outcome::isDone);
      assertThat(initializing.outcome).isCancelled();
      assertThat(SlowlyInitialized.IS_INITIALIZED).isTrue();
    }
  }

  private static final class SlowlyInitialized {
    static final boolean IS_INITIALIZED;

    static {
      while (!INITIALIZER_RELEASE.isDone()) {
        Thread.onSpinWait();
      }
      CurrentTask.pollPreemption();
      IS_INITIALIZED = true;
    }
  }

  private static FakeTask createEndlessStep() {
    return new FakeTask(
        _ -> {
          while (true) {
            CurrentTask.pollPreemption();
          }
        });
  }
}
