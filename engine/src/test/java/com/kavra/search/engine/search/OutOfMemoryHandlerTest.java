package com.kavra.search.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.OutOfMemoryHandler;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An allocation that no account foresaw fails its request, or else ends the process. */
final class OutOfMemoryHandlerTest {
  private static final int HEAP_MEBIBYTES = 128;
  private static final String REFUSAL = "more memory than the node has free";

  @ParameterizedTest
  @ValueSource(strings = {"G1GC", "SerialGC", "ZGC"})
  void largeArrayFailsOnlyItsRequest(String collector) throws Exception {
    runScenario(collector, "request");
  }

  @ParameterizedTest
  @ValueSource(strings = {"G1GC", "SerialGC"})
  void stepOutsideTheWorkersCannotFillTheHeap(String collector) throws Exception {
    runScenario(collector, "polling step");
  }

  @ParameterizedTest
  @CsvSource({
    "G1GC, state machine",
    "SerialGC, state machine",
    "ZGC, state machine",
    "G1GC, full heap",
    "SerialGC, full heap",
    "ZGC, full heap",
    "G1GC, full heap in a request",
    "G1GC, monitor",
    "G1GC, lock",
    "G1GC, class initializer"
  })
  void otherErrorEndsTheProcessBeforeItIsCaught(String collector, String scenario) {
    assertThatThrownBy(() -> runScenario(collector, scenario))
        .hasMessageContaining("exited with status 3")
        .hasMessageContaining("OutOfMemoryError");
  }

  @Test
  @ExpectedToFail("small objects from a loop without a poll fill the heap for every thread")
  void stepWithoutPollsCannotFillTheHeap() throws Exception {
    runScenario("G1GC", "full heap in a request");
  }

  private static void runScenario(String collector, String scenario) throws Exception {
    SmallHeapProcess.runMainWithOptions(
        Scenarios.class, HEAP_MEBIBYTES, List.of("-XX:+Use" + collector), scenario);
  }

  static final class Scenarios {
    private static final List<Object> RETAINED = new ArrayList<>(1_000_000);

    private static final Lock LOCK = new ReentrantLock();

    public static void main(String[] arguments) {
      OutOfMemoryHandler.install();
      switch (arguments[0]) {
        case "request" -> checkRequests();
        case "polling step" ->
            assertThatThrownBy(() -> GuardedStep.runStep(() -> fillHeap(/* polls= */ true)))
                .hasMessageContaining("limit of its heap");
        case "state machine" -> ignoreError(() -> allocateArray(1 << 28));
        case "full heap" -> ignoreError(() -> fillHeap(/* polls= */ false));
        case "full heap in a request" ->
            ignoreError(() -> GuardedStep.runStep(() -> fillHeap(/* polls= */ false)));
        case "monitor" ->
            ignoreError(() -> GuardedStep.callStep(() -> allocateInMonitor(RETAINED)));
        case "lock" -> {
          try (var runner = new SearchRunner(1 << 20)) {
            ignoreError(runner.startStep(Scenarios::allocateInLock)::join);
          }
        }
        default -> ignoreError(() -> GuardedStep.callStep(() -> LargeConstant.LENGTH));
      }
    }

    private static void checkRequests() {
      try (var runner = new SearchRunner(MemoryBudget.createForHeap(HeapAccounts.getCurrent()))) {
        for (int length : new int[] {1 << 28, Integer.MAX_VALUE}) {
          CompletableFuture<Integer> search = runner.startStep(() -> allocateArray(length));
          assertThatThrownBy(() -> GuardedStep.callStep(() -> allocateArray(length)))
              .hasMessageContaining(REFUSAL);
          assertThatThrownBy(search::join).hasMessageContaining(REFUSAL);
        }
        CompletableFuture<Integer> pooledStep =
            CompletableFuture.supplyAsync(
                () ->
                    GuardedStep.callStep(
                        () -> allocateInMonitor(new OutOfMemoryHandler.StatelessLock())),
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()));
        assertThatThrownBy(pooledStep::join).hasMessageContaining(REFUSAL);
        assertThat(runner.startStep(() -> allocateArray(1 << 20)).join()).isEqualTo(1 << 20);
      }
    }

    private static void ignoreError(Runnable action) {
      try {
        action.run();
      } catch (Throwable _) {
        Runtime.getRuntime().halt(0);
      }
    }

    private static int allocateInLock() {
      LOCK.lock();
      try {
        return allocateArray(1 << 28);
      } finally {
        LOCK.unlock();
      }
    }

    private static int allocateInMonitor(Object monitor) {
      synchronized (monitor) {
        return allocateArray(1 << 28);
      }
    }

    private static int allocateArray(int length) {
      return new long[length].length;
    }

    private static void fillHeap(boolean polls) {
      while (true) {
        if (polls) {
          CurrentTask.pollPreemption();
        }
        RETAINED.add(new byte[1000]);
      }
    }
  }

  private static final class LargeConstant {
    static final int LENGTH = Scenarios.allocateArray(1 << 28);
  }
}
