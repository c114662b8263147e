package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.SearchClass;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoreSchedulerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @EnumSource
  void losesNoWakeUp(ExpensiveWorkMode mode) {
    try (CoreScheduler scheduler = startScheduler(2, mode)) {
      for (int i = 0; i < 4_000; i++) {
        FakeTask task = FakeTask.createInstant();
        // A repeated shape would leave the expensive queue once it is measured.
        task.shape = i % 2 * i;
        scheduler.submit(task, SearchClass.values()[i % 2], i / 2);
        task.outcome.join();
        assertThat(task.completionPriority).isEqualTo(KernelPriority.SEARCH);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, SEARCH", "25, BATCH"})
  void measuredCostOverridesTheEstimateThatASearchIsExpensive(
      int cpuMillis, KernelPriority expectedPriority) {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.LOW_PRIORITY_POOL)) {
      List<KernelPriority> priorities = new CopyOnWriteArrayList<>();
      for (int i = 0; i < 8; i++) {
        FakeTask step = FakeTask.createSingleStep(Duration.ofMillis(cpuMillis));
        FakeTask task =
            new FakeTask(
                slice -> priorities.add(KernelPriority.getCurrent()) && step.runSlice(slice));
        scheduler.submit(task, SearchClass.EXPENSIVE, 0);
        task.outcome.join();
      }

      assertThat(priorities).startsWith(KernelPriority.BATCH).endsWith(expectedPriority);
    }
  }

  @Test
  void idleWorkerTakesATaskThatIsQueuedBehindABlockedStep() {
    try (CoreScheduler scheduler = startScheduler(2, ExpensiveWorkMode.COOPERATIVE)) {
      for (int i = 0; i < 2000; i++) {
        FakeTask task = FakeTask.createInstant();
        scheduler.submit(task, SearchClass.SIMPLE, 0);
        task.outcome.join();
      }
      FakeTask next = FakeTask.createInstant();
      FakeTask blocked =
          new FakeTask(
              _ -> {
                scheduler.submit(next, SearchClass.SIMPLE, 0);
                return next.outcome.join().isAlive();
              });

      scheduler.submit(blocked, SearchClass.SIMPLE, 0);

      assertThat(blocked.outcome).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void runsFollowUpsInOrderBeforeNewTasks() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      List<Integer> order = new CopyOnWriteArrayList<>();
      List<FakeTask> tasks =
          IntStream.range(0, 4).mapToObj(index -> new FakeTask(_ -> order.add(index))).toList();
      tasks.get(1).isFollowUp = true;
      tasks.get(3).isFollowUp = true;
      CompletableFuture<Boolean> gate = new CompletableFuture<>();
      FakeTask blocker = new FakeTask(_ -> gate.join());
      blocker.isFollowUp = true;
      scheduler.submit(blocker, SearchClass.SIMPLE, 0);

      tasks.forEach(task -> scheduler.submit(task, SearchClass.SIMPLE, 0));
      gate.complete(true);

      tasks.forEach(task -> task.outcome.join());
      assertThat(order).containsExactly(1, 3, 0, 2);
    }
  }

  @Test
  void coldSchedulerShedsNothingWhileAQueueLastsOverASecond() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      for (int i = 0; i < 2500; i++) {
        scheduler.submit(FakeTask.createSingleStep(Duration.ofMillis(1)), SearchClass.SIMPLE, 0);
      }

      // Shape 1 has no measured cost, as shape 0 had none when its first tasks were queued.
      await()
          .during(Duration.ofMillis(1500))
          .failFast(() -> scheduler.shouldShedLoad(0) || scheduler.shouldShedLoad(1))
          .until(() -> !scheduler.isSheddingLoad());
    }
  }

  @Test
  void idleWorkersStealTheTasksOfOneShard() {
    try (CoreScheduler scheduler = startScheduler(3, ExpensiveWorkMode.COOPERATIVE)) {
      Phaser allRunning = new Phaser(3);
      List<FakeTask> tasks =
          IntStream.range(0, 3)
              .mapToObj(_ -> new FakeTask(_ -> allRunning.arriveAndAwaitAdvance() > 0))
              .toList();
      tasks.forEach(task -> scheduler.submit(task, SearchClass.SIMPLE, 7));

      assertThat(tasks.stream().map(task -> task.outcome.join())).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @EnumSource
  void demotesAnOverrunningSearchAndCancelsIt(ExpensiveWorkMode mode) {
    try (CoreScheduler scheduler = startScheduler(1, mode)) {
      FakeTask endless = FakeTask.createBusy(Integer.MAX_VALUE);
      scheduler.submit(endless, SearchClass.SIMPLE, 0);
      await().until(() -> scheduler.getMetrics(SearchClass.SIMPLE).demotedTasks().sum() == 1);

      FakeTask simple = FakeTask.createInstant();
      scheduler.submit(simple, SearchClass.SIMPLE, 0);
      assertThat(simple.outcome).succeedsWithin(TIMEOUT);

      endless.cancelled = true;
      await().until(endless.outcome::isCancelled);
    }
  }

  @ParameterizedTest
  @EnumSource
  void runningScanStopsAndIsRefusedWhileSimpleSearchesQueue(ExpensiveWorkMode mode) {
    try (CoreScheduler scheduler = startScheduler(1, mode)) {
      AtomicInteger sliceCount = new AtomicInteger();
      FakeTask scan = new FakeTask(_ -> sliceCount.incrementAndGet() < 0);
      scheduler.submit(scan, SearchClass.EXPENSIVE, 0);
      await().until(() -> sliceCount.get() > 0);

      for (int i = 0; i < 200; i++) {
        submitLongSearchesForever(scheduler);
      }

      assertThat(scan.outcome)
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("no CPU time for expensive ones");
    }
  }

  @ParameterizedTest
  @EnumSource
  void expensiveSearchFinishesWhileSimpleSearchesNeverStop(ExpensiveWorkMode mode) {
    try (CoreScheduler scheduler = startScheduler(1, mode)) {
      submitSimpleSearchesForever(scheduler);
      submitSimpleSearchesForever(scheduler);
      AtomicInteger remainingSlices = new AtomicInteger(20);
      FakeTask expensive = new FakeTask(_ -> remainingSlices.decrementAndGet() == 0);
      scheduler.submit(expensive, SearchClass.EXPENSIVE, 0);

      assertThat(expensive.outcome).succeedsWithin(TIMEOUT);
    }
  }

  @ParameterizedTest
  @EnumSource
  void answersBusyWhenAQueueIsFull(SearchClass searchClass) {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      CompletableFuture<Boolean> gate = new CompletableFuture<>();
      List<FakeTask> accepted = new ArrayList<>();
      FakeTask task = new FakeTask(_ -> gate.join());
      scheduler.submit(task, searchClass, 0);
      while (!task.outcome.isDone() && accepted.size() < 40_000) {
        accepted.add(task);
        task = new FakeTask(_ -> gate.join());
        scheduler.submit(task, searchClass, 0);
      }
      assertThat(KavraException.from(task.outcome.exceptionNow()).getType())
          .isEqualTo(ErrorType.BUSY);

      gate.complete(true);
      accepted.forEach(queued -> assertThat(queued.outcome).succeedsWithin(TIMEOUT));
    }
  }

  @Test
  void finishesMoreScansThanThereAreThreads() {
    try (CoreScheduler scheduler = startScheduler(2, ExpensiveWorkMode.LOW_PRIORITY_POOL)) {
      List<FakeTask> scans = Stream.generate(() -> FakeTask.createBusy(300)).limit(3).toList();
      scans.forEach(scan -> scheduler.submit(scan, SearchClass.EXPENSIVE, 0));

      scans.forEach(scan -> assertThat(scan.outcome).succeedsWithin(TIMEOUT));
    }
  }

  @Test
  void aShortTaskOvertakesAFloodOfAnotherShape() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      List<FakeTask> flood =
          Stream.generate(() -> FakeTask.createSingleStep(Duration.ofMillis(3)))
              .limit(200)
              .toList();
      FakeTask other = FakeTask.createInstant();
      other.shape = 1;
      CompletableFuture<Long> earlierCount =
          other.outcome.thenApply(
              _ -> flood.stream().filter(task -> task.outcome.isDone()).count());

      submitTogether(scheduler, Stream.concat(flood.stream(), Stream.of(other)).toList());

      assertThat(earlierCount.join()).isLessThan(100);
    }
  }

  @Test
  void aTaskOfTwoSlicesDoesNotWaitForTheWholeQueueAgain() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      AtomicInteger sliceCount = new AtomicInteger();
      FakeTask first = new FakeTask(_ -> sliceCount.incrementAndGet() == 2);
      List<FakeTask> later = Stream.generate(FakeTask::createInstant).limit(100).toList();
      CompletableFuture<Boolean> wasLastDone =
          first.outcome.thenApply(_ -> later.getLast().outcome.isDone());

      submitTogether(scheduler, Stream.concat(Stream.of(first), later.stream()).toList());

      assertThat(wasLastDone.join()).isFalse();
    }
  }

  @Test
  void floodOfLongLaterSlicesIsDeferred() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      AtomicInteger longSliceCount = new AtomicInteger();
      FakeTask longSlice = FakeTask.createSingleStep(Duration.ofMillis(2));
      Supplier<FakeTask> taskFactory =
          () -> {
            AtomicInteger sliceCount = new AtomicInteger();
            return new FakeTask(
                slice -> {
                  if (sliceCount.incrementAndGet() > 1) {
                    longSlice.runSlice(slice);
                    longSliceCount.incrementAndGet();
                  }
                  return sliceCount.get() == 3;
                });
          };
      List<FakeTask> flood = Stream.generate(taskFactory).limit(200).toList();
      // Continued tasks take turns, so each would otherwise have a long slice before this one ends.
      AtomicInteger otherSliceCount = new AtomicInteger();
      FakeTask other = new FakeTask(_ -> otherSliceCount.incrementAndGet() == 3);
      other.shape = 1;
      CompletableFuture<Integer> earlierCount = other.outcome.thenApply(_ -> longSliceCount.get());

      submitTogether(scheduler, Stream.concat(flood.stream(), Stream.of(other)).toList());

      assertThat(earlierCount.join()).isLessThan(200);
    }
  }

  @Test
  void abortsATaskThatThrows() {
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.COOPERATIVE)) {
      RuntimeException failure = new IllegalStateException("expected by the test");
      FakeTask task =
          new FakeTask(
              _ -> {
                throw failure;
              });
      scheduler.submit(task, SearchClass.SIMPLE, 0);

      assertThat(task.outcome.handle((_, cause) -> cause).join()).isSameAs(failure);
    }
  }

  @Test
  void holdsIndexingTasksWhilePaused() {
    List<Runnable> delegateQueue = new ArrayList<>();
    PausableExecutor executor = new PausableExecutor(delegateQueue::add, 8);
    AtomicInteger runCount = new AtomicInteger();
    executor.execute(runCount::incrementAndGet);
    executor.setPaused(true);
    delegateQueue.removeFirst().run();
    assertThat(runCount).hasValue(0);

    executor.setPaused(false);
    delegateQueue.removeFirst().run();
    assertThat(runCount).hasValue(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void lowersThePriorityOfBackgroundThreadsOnly() throws Exception {
    Callable<Integer> readNiceValue =
        () -> {
          String status = Files.readString(Path.of("/proc/thread-self/stat"));
          return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
        };
    int initialNiceValue = readNiceValue.call();
    try (CoreScheduler scheduler = startScheduler(1, ExpensiveWorkMode.LOW_PRIORITY_POOL)) {
      FutureTask<Integer> backgroundNiceValue = new FutureTask<>(readNiceValue);
      scheduler.getBackgroundExecutor().execute(backgroundNiceValue);

      assertThat(backgroundNiceValue.get()).isGreaterThanOrEqualTo(10);
      assertThat(readNiceValue.call()).isEqualTo(initialNiceValue);
    }
  }

  private static CoreScheduler startScheduler(int workerCount, ExpensiveWorkMode mode) {
    return CoreScheduler.start(new SchedulerConfig(workerCount, mode));
  }

  /** Submits {@code tasks} from the only worker, so that none runs before all are queued. */
  private static void submitTogether(Scheduler scheduler, List<FakeTask> tasks) {
    FakeTask submitter = FakeTask.createInstant();
    submitter.outcome.thenRun(
        () -> tasks.forEach(task -> scheduler.submit(task, SearchClass.SIMPLE, 0)));
    scheduler.submit(submitter, SearchClass.SIMPLE, 0);
  }

  private static void submitLongSearchesForever(Scheduler scheduler) {
    FakeTask task = FakeTask.createSingleStep(Duration.ofNanos(300_000));
    task.outcome.thenRun(() -> submitLongSearchesForever(scheduler));
    scheduler.submit(task, SearchClass.SIMPLE, 0);
  }

  private static void submitSimpleSearchesForever(Scheduler scheduler) {
    FakeTask task = FakeTask.createInstant();
    task.outcome.thenRun(() -> submitSimpleSearchesForever(scheduler));
    scheduler.submit(task, SearchClass.SIMPLE, 0);
  }
}
