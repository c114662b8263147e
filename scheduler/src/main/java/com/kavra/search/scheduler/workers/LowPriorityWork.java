package com.kavra.search.scheduler.workers;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs expensive slices in {@link ExpensiveWorkMode#LOW_PRIORITY_POOL}.
 *
 * <p>A thread that the kernel preempts in Java code holds up the JVM's next safepoint, and any lock
 * that it has. So these threads keep enough weight to finish a slice, and give way by sleeping
 * after each. A thread that then waits for a core is at a safepoint. See journal/pauses.md.
 * Thread-safe.
 */
final class LowPriorityWork implements WorkerPool.Work {
  /** Long enough for the kernel to give the core to a thread that waits for any core. */
  private static final long UNCONTENDED_SLEEP_NANOS = 20_000;

  /** A thread that has waited this long for a core, during one slice, competes with others. */
  private static final long CONTENDED_WAIT_NANOS = 300_000;

  /** How long a thread sleeps if the queue's tasks are suspended. */
  private static final long SUSPENDED_SLEEP_NANOS = 10_000_000;

  private final ExpensiveQueue queue;
  private final IntFunction<ExpensiveQueue.@Nullable Turn> turnSource;
  private final Consumer<TaskEntry> endedTaskConsumer;
  private final ThreadLocal<ThreadState> threadStates;

  private static final class ThreadState {
    final BackgroundPacer pacer;
    long wakeUpDelayNanos;

    ThreadState(BackgroundPacer pacer) {
      this.pacer = pacer;
    }
  }

  /**
   * @param turnSource polls {@code queue} for the worker with the given index
   */
  LowPriorityWork(
      ExpensiveQueue queue,
      IntFunction<ExpensiveQueue.@Nullable Turn> turnSource,
      Supplier<BackgroundPacer> pacerFactory,
      Consumer<TaskEntry> endedTaskConsumer) {
    this.queue = queue;
    this.turnSource = turnSource;
    this.endedTaskConsumer = endedTaskConsumer;
    threadStates = ThreadLocal.withInitial(() -> new ThreadState(pacerFactory.get()));
  }

  @Override
  public void runStep(int workerIndex) {
    ExpensiveQueue.Turn turn = turnSource.apply(workerIndex);
    if (turn == null) {
      if (queue.getSize() > 0) {
        LockSupport.parkNanos(SUSPENDED_SLEEP_NANOS);
      }
      return;
    }
    long startNanos = System.nanoTime();
    long cpuNanos = turn.entry().runSlice(startNanos, ExpensiveQueue.SLICE_NANOS);
    long endNanos = System.nanoTime();
    if (!queue.finishTurn(turn, endNanos)) {
      endedTaskConsumer.accept(turn.entry());
    }
    sleepAfterSlice(endNanos - startNanos - cpuNanos);
  }

  @Override
  public boolean isAvailable(int workerIndex) {
    return queue.getSize() > 0;
  }

  private void sleepAfterSlice(long preemptedNanos) {
    ThreadState state = threadStates.get();
    boolean isContended = preemptedNanos + state.wakeUpDelayNanos > CONTENDED_WAIT_NANOS;
    long sleepNanos = isContended ? ExpensiveQueue.SLICE_NANOS : UNCONTENDED_SLEEP_NANOS;
    long dueNanos = System.nanoTime() + sleepNanos;
    LockSupport.parkNanos(sleepNanos);
    state.wakeUpDelayNanos = System.nanoTime() - dueNanos;
    state.pacer.recordWork(ExpensiveQueue.SLICE_NANOS);
  }
}
