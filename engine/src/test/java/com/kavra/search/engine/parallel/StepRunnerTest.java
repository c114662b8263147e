package com.kavra.search.engine.parallel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.engine.parallel.StepRunner.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StepRunnerTest {
  private static final Executor NEW_THREADS = Thread.ofPlatform()::start;

  @Test
  void resultsArriveInOrderAlthoughALaterStepEndsFirst() {
    CountDownLatch secondEnded = new CountDownLatch(1);
    Step<Integer> first =
        new Step<>(
            0,
            _ -> {
              Uninterruptibles.awaitUninterruptibly(secondEnded);
              return 1;
            });
    Step<Integer> second =
        new Step<>(
            0,
            _ -> {
              secondEnded.countDown();
              return 2;
            });
    List<Integer> results = new ArrayList<>();

    createRunner(NEW_THREADS).runSteps(List.of(first, second).iterator(), results::add);

    assertThat(results).containsExactly(1, 2);
  }

  @Test
  void callerRunsEveryStepIfTheExecutorIsPausedOrFull() {
    List<Runnable> heldTasks = new ArrayList<>();
    Executor full =
        _ -> {
          throw new RejectedExecutionException("the queue is full");
        };
    for (Executor executor : List.of(heldTasks::add, full)) {
      int[] visitCounts = new int[10_001];

      createRunner(executor)
          .forEachRange(
              visitCounts.length,
              (from, to) -> IntStream.range(from, to).forEach(index -> visitCounts[index]++));

      assertThat(visitCounts).containsOnly(1);
    }
    assertThat(heldTasks).hasSize(3);
  }

  @Test
  void pendingStepsStayWithinTheHeapLimitAndALargerOneRunsAlone() {
    AtomicLong usedBytes = new AtomicLong();
    Iterator<Step<Long>> steps =
        new SplittableRandom(1)
            .longs(2_000, 1, 120)
            .mapToObj(
                bytes ->
                    new Step<>(
                        bytes,
                        _ -> {
                          assertThat(usedBytes.addAndGet(bytes))
                              .isLessThanOrEqualTo(Math.max(bytes, 100));
                          return bytes;
                        }))
            .iterator();

    createRunner(NEW_THREADS).runSteps(steps, bytes -> usedBytes.addAndGet(-bytes));

    assertThat(usedBytes).hasValue(0);
  }

  @Test
  void failureIsThrownOnceNoStepIsRunning() {
    CountDownLatch secondStarted = new CountDownLatch(1);
    AtomicBoolean hasSecondEnded = new AtomicBoolean();
    RuntimeException failure = new CancellationException("the first step failed");
    Runnable first =
        () -> {
          Uninterruptibles.awaitUninterruptibly(secondStarted);
          throw failure;
        };
    Runnable second =
        () -> {
          secondStarted.countDown();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
          hasSecondEnded.set(true);
        };

    assertThatThrownBy(() -> createRunner(NEW_THREADS).runAll(List.of(first, second)))
        .isSameAs(failure);
    assertThat(hasSecondEnded).isTrue();
  }

  private static StepRunner createRunner(Executor executor) {
    return new StepRunner(executor, /* helperCount= */ 3, /* maxHeapBytes= */ 100, () -> () -> {});
  }
}
