package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.WorkerThread;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Worker threads that run the steps of one {@link Work}. A thread starts when it is first needed
 * and parks when there is no work. Thread-safe.
 *
 * <p>No wake-up is lost: a producer publishes its work and then looks for a parked worker, while a
 * worker announces that it parks and then looks for work, so one of them sees the other.
 */
final class WorkerPool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerPool.class);

  private static final Duration SEARCH_STEP_CPU_LIMIT = Duration.ofMillis(5);
  private static final Duration LOW_PRIORITY_STEP_CPU_LIMIT = Duration.ofMillis(50);

  /** Waking and parking a worker cost about 10 µs, so a wait this short is left to those awake. */
  private static final long TOLERATED_WAIT_NANOS = 400_000;

  /** What the workers do. */
  interface Work {
    /** Does one bounded step on the worker {@code workerIndex}, if there is anything to do. */
    void runStep(int workerIndex);

    /** Returns whether {@link #runStep} would find something to do. */
    boolean isAvailable(int workerIndex);

    /** Called by the monitor when a step loses the worker {@code workerIndex}. */
    default void recordOverrun(int workerIndex) {}
  }

  private enum State {
    NOT_STARTED,
    RUNNING,
    PARKED
  }

  private final Worker[] workers;
  private final KernelPriority priority;
  private final Work work;
  private final OverrunMonitor monitor;

  private final AtomicInteger awakeCount = new AtomicInteger();
  private volatile boolean closed;

  WorkerPool(
      int workerCount,
      KernelPriority priority,
      String threadNamePrefix,
      Work work,
      OverrunMonitor monitor) {
    this.priority = priority;
    this.work = work;
    this.monitor = monitor;
    workers = new Worker[workerCount];
    for (int i = 0; i < workerCount; i++) {
      workers[i] = new Worker(i, threadNamePrefix + i);
      monitor.addWorker(
          workers[i],
          priority == KernelPriority.SEARCH ? SEARCH_STEP_CPU_LIMIT : LOW_PRIORITY_STEP_CPU_LIMIT);
    }
  }

  /**
   * Called after {@code entry} was queued as one of {@code queuedCount} tasks. Wakes a worker
   * unless those that are awake will take them soon, at {@code meanStepNanos} for each.
   */
  void signalTask(TaskEntry entry, int queuedCount, long meanStepNanos) {
    int currentAwakeCount = awakeCount.get();
    if (currentAwakeCount > 0) {
      monitor.wakeIfIdle();
    }
    long toleratedBacklog = TOLERATED_WAIT_NANOS / Math.max(1, meanStepNanos);
    if (queuedCount > toleratedBacklog * currentAwakeCount
        || (currentAwakeCount < workers.length && !hasWorkerInShortStep(entry.getSubmitNanos()))) {
      wakeWorker(Math.floorMod(entry.getAffinityKey(), workers.length));
    }
  }

  /** Wakes or starts one worker, as near to {@code preferredIndex} as possible, if any is idle. */
  void wakeWorker(int preferredIndex) {
    for (int distance = 0; distance < workers.length; distance++) {
      Worker worker = getWorker(preferredIndex + distance);
      if (worker.tryActivate(State.PARKED)) {
        LockSupport.unpark(worker.thread);
        return;
      }
    }
    if (!priority.isReachableFromCurrentThread()) {
      return; // A new thread would inherit the priority. The running workers find the work.
    }
    for (int distance = 0; distance < workers.length; distance++) {
      Worker worker = getWorker(preferredIndex + distance);
      if (worker.tryActivate(State.NOT_STARTED)) {
        worker.thread.start();
        return;
      }
    }
  }

  /** Returns the sum of the times for which the workers have been parked or not started. */
  long getTotalIdleNanos() {
    long nowNanos = System.nanoTime();
    long totalNanos = 0;
    for (Worker worker : workers) {
      totalNanos += worker.getIdleNanos(nowNanos);
    }
    return totalNanos;
  }

  /** Makes every worker exit after its current step. Queued tasks are dropped. */
  @Override
  public void close() {
    closed = true;
    for (Worker worker : workers) {
      LockSupport.unpark(worker.thread);
    }
  }

  private boolean hasWorkerInShortStep(long nowNanos) {
    for (Worker worker : workers) {
      if (worker.state.get() == State.RUNNING
          && worker.thread.getStepAgeNanos(nowNanos) < TOLERATED_WAIT_NANOS) {
        return true;
      }
    }
    return false;
  }

  private Worker getWorker(int wrappingIndex) {
    return workers[wrappingIndex < workers.length ? wrappingIndex : wrappingIndex - workers.length];
  }

  private final class Worker implements OverrunMonitor.MonitoredWorker {
    private final int index;
    private volatile WorkerThread thread;

    private final AtomicReference<State> state = new AtomicReference<>(State.NOT_STARTED);

    /** The idle time that has ended. A racing reader misses the newest period once. */
    private volatile long pastIdleNanos;

    private volatile long idleStartNanos = System.nanoTime();

    Worker(int index, String threadName) {
      this.index = index;
      thread = new WorkerThread(threadName, priority, this::runSteps);
    }

    @Override
    public WorkerThread getThread() {
      return thread;
    }

    @Override
    public void replaceThread() {
      work.recordOverrun(index);
      WorkerThread replacement = new WorkerThread(thread.getName(), priority, this::runSteps);
      thread = replacement;
      replacement.start();
    }

    @Override
    public void wakeSibling() {
      if (work.isAvailable(index)) {
        wakeWorker(index);
      }
    }

    long getIdleNanos(long nowNanos) {
      return pastIdleNanos + (state.get() == State.RUNNING ? 0 : nowNanos - idleStartNanos);
    }

    boolean tryActivate(State expectedState) {
      if (state.get() != expectedState) {
        return false;
      }
      long totalIdleNanos = getIdleNanos(System.nanoTime());
      boolean activated = state.compareAndSet(expectedState, State.RUNNING);
      if (activated) {
        pastIdleNanos = totalIdleNanos;
        awakeCount.incrementAndGet();
      }
      return activated;
    }

    private void runSteps(WorkerThread ownThread) {
      while (!closed) {
        if (!work.isAvailable(index)) {
          awaitWork();
        } else if (!runStep(ownThread)) {
          // The step may have requeued its task, counting on this thread to take it.
          wakeWorker(index);
          return;
        }
      }
    }

    /** Returns false if the thread was detached during the step. */
    private boolean runStep(WorkerThread ownThread) {
      long stepNumber = ownThread.beginStep();

      try {
        work.runStep(index);
      } catch (RuntimeException | Error e) {
        LOGGER.error("Uncaught failure on {}", ownThread.getName(), e);
      }
      return ownThread.endStep(stepNumber);
    }

    private void awaitWork() {
      idleStartNanos = System.nanoTime();
      state.set(State.PARKED);
      awakeCount.decrementAndGet();
      while (state.get() == State.PARKED && !work.isAvailable(index) && !closed) {
        LockSupport.park(this);
      }
      tryActivate(State.PARKED);
    }
  }
}
