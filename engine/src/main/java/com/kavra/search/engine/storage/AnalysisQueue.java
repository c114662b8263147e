package com.kavra.search.engine.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The part of applying a write that no outcome depends on: analysing text into the buffer, and
 * counting tokens. In a large batch a second thread does it while the writer continues with the
 * next writes. In a small one the writer does it itself, and no thread is woken.
 *
 * <p>Tasks run one at a time and in order, holding this object's monitor, which also guards the
 * state that they change. The writer calls {@link #finishTasks} before it publishes or reads that
 * state, and never waits for the second thread to be scheduled. See journal/storage-speed.md.
 */
final class AnalysisQueue {
  /** Enough work, about 200 µs, to be worth waking a thread for. */
  private static final int TASKS_PER_WAKE_UP = 24;

  private static final int MAX_PENDING_COUNT = 4_096;

  private final Executor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isHelperScheduled = new AtomicBoolean();
  private @Nullable Throwable failure;

  /** The tasks submitted since the last {@link #finishTasks}. Writer thread only. */
  private int submittedCount;

  AnalysisQueue(Executor executor) {
    this.executor = executor;
  }

  /** Adds a task. Writer thread only. */
  void submit(Runnable task) {
    tasks.add(task);
    submittedCount++;
    if (submittedCount == MAX_PENDING_COUNT) {
      finishTasks();
    } else if (submittedCount % TASKS_PER_WAKE_UP == 0 && !isHelperScheduled.getAndSet(true)) {
      executor.execute(this::runAsHelper);
    }
  }

  /** Returns when every submitted task has run. Writer thread only. */
  synchronized void finishTasks() {
    submittedCount = 0;
    runTasks();
    if (failure != null) {
      throw new IllegalStateException("a document was only partly added to the buffer", failure);
    }
  }

  private void runAsHelper() {
    runTasks();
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
