package com.kavra.search.engine.storage.state;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that run one at a time and in order: on a helper thread if one is enabled and gets to them,
 * and otherwise in {@link #finishTasks}. So nobody waits for a helper to be scheduled.
 *
 * <p>Tasks hold this object's monitor, which also guards the state that they change. The other
 * methods are called by one thread at a time.
 */
final class DeferredTasks {
  private static final int MAX_PENDING_COUNT = 4_096;

  private final Executor helperExecutor;
  private final int tasksPerWakeUp;
  private final @Nullable DeferredTasks nextStage;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isHelperScheduled = new AtomicBoolean();
  private volatile boolean isHelperEnabled;
  private @Nullable Throwable failure;

  /** The tasks submitted since the queue was last known to be empty. */
  private int submittedCount;

  /**
   * Creates a queue in which {@code tasksPerWakeUp} tasks are worth waking a thread for. When it is
   * empty, that thread runs the tasks of {@code nextStage}.
   */
  DeferredTasks(Executor helperExecutor, int tasksPerWakeUp, @Nullable DeferredTasks nextStage) {
    this.nextStage = nextStage;
    this.helperExecutor = helperExecutor;
    this.tasksPerWakeUp = tasksPerWakeUp;
  }

  /** Lets a helper thread run tasks until the next {@link #finishTasks}. Thread-safe. */
  void enableHelper() {
    isHelperEnabled = true;
  }

  void submit(Runnable task) {
    tasks.add(task);
    submittedCount++;
    if (submittedCount == MAX_PENDING_COUNT) {
      submittedCount = 0;
      runTasks();
    } else if (submittedCount % tasksPerWakeUp == 0
        && isHelperEnabled
        && !isHelperScheduled.getAndSet(true)) {
      helperExecutor.execute(this::runAsHelper);
    }
  }

  /** Returns when every submitted task has run, and throws if one has ever failed. */
  synchronized void finishTasks() {
    submittedCount = 0;
    isHelperEnabled = false;
    runTasks();
    if (failure != null) {
      throw new IllegalStateException("a deferred part of a write failed", failure);
    }
  }

  private void runAsHelper() {
    do {
      runTasks();
      if (nextStage != null && !nextStage.isHelperScheduled.getAndSet(true)) {
        nextStage.runAsHelper();
      }
    } while (!tasks.isEmpty());
    isHelperScheduled.set(false);
  }

  private synchronized void runTasks() {
    try {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }
}
