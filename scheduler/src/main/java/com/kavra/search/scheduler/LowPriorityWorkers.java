package com.kavra.search.scheduler;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The threads that run expensive slices in {@link ExpensiveWorkMode#LOW_PRIORITY_POOL}. A thread
 * cannot raise its priority, so there is a pool for each priority, and a {@link PriorityGovernor}
 * says which one works. Thread-safe.
 */
final class LowPriorityWorkers implements AutoCloseable {

  private final ExpensiveQueue queue;
  private final ThreadLocal<BackgroundPacer> pacers;
  private final Consumer<TaskEntry> endedTaskConsumer;
  private final int workerCount;
  private final PriorityGovernor governor = new PriorityGovernor(System.nanoTime());
  private final WorkerPool weightedPool;
  private final WorkerPool idlePool;

  LowPriorityWorkers(
      int workerCount,
      ExpensiveQueue queue,
      LongSupplier simpleQueueDelayNanos,
      Consumer<TaskEntry> endedTaskConsumer,
      OverrunMonitor monitor) {
    pacers =
        ThreadLocal.withInitial(
            () ->
                BackgroundPacer.create(
                    BackgroundPacer.Policy.EXPENSIVE_SEARCH, simpleQueueDelayNanos));
    this.workerCount = workerCount;
    this.queue = queue;
    this.endedTaskConsumer = endedTaskConsumer;
    weightedPool =
        new WorkerPool(workerCount, KernelPriority.LOW, "expensive-", new Work(false), monitor);
    idlePool = new WorkerPool(workerCount, KernelPriority.IDLE, "scan-", new Work(true), monitor);
  }

  /** Wakes a worker for a task that has just been added to the queue. */
  void wakeWorker() {
    updateState();
    getActivePool().wakeWorker(0);
  }

  @Override
  public void close() {
    weightedPool.close();
    idlePool.close();
  }

  private void updateState() {
    if (governor.updateState(System.nanoTime())) {
      for (int i = 0; i < workerCount; i++) {
        getActivePool().wakeWorker(i);
      }
    }
  }

  private WorkerPool getActivePool() {
    return governor.getState() == PriorityGovernor.State.IDLE ? idlePool : weightedPool;
  }

  private final class Work implements WorkerPool.Work {
    private final boolean idlePriority;

    Work(boolean idlePriority) {
      this.idlePriority = idlePriority;
    }

    @Override
    public void runStep(int workerIndex) {
      ExpensiveQueue.Turn turn = queue.poll();
      if (turn == null) {
        return;
      }
      TaskEntry entry = turn.entry();
      long startNanos = System.nanoTime();
      long cpuNanos = entry.runSlice(startNanos, ExpensiveQueue.SLICE_NANOS);
      long nowNanos = System.nanoTime();
      governor.recordSlice(nowNanos - startNanos, cpuNanos, nowNanos);

      if (!queue.finishTurn(turn, nowNanos)) {
        endedTaskConsumer.accept(entry);
      }
      updateState();
      if (!isActive(workerIndex)) {
        getActivePool().wakeWorker(0);
      }
      // The kernel may leave a weighted thread alone on a core while the workers share the others.
      if (!idlePriority) {
        pacers.get().recordWork(ExpensiveQueue.SLICE_NANOS);
      }
    }

    @Override
    public boolean isAvailable(int workerIndex) {
      return queue.getSize() > 0 && isActive(workerIndex);
    }

    private boolean isActive(int workerIndex) {
      return switch (governor.getState()) {
        case WEIGHTED -> !idlePriority;
        case IDLE -> idlePriority;
        case STARVED -> !idlePriority && workerIndex == 0;
      };
    }
  }
}
