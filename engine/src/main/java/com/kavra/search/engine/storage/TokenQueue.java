package com.kavra.search.engine.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The part of applying a write that no outcome depends on: adding tokens to the buffer, and
 * counting them. In a large log entry a helper thread does it while the writer continues with the
 * next writes. In a small one the writer does it itself, and no thread is woken.
 *
 * <p>Tasks run one at a time and in order, holding this object's monitor, which also guards the
 * state that they change. The writer calls {@link #finishTasks} before it publishes or reads that
 * state, and never waits for the second thread to be scheduled. See journal/storage-speed.md.
 */
final class TokenQueue {
  /** Enough work, about 300 µs, to be worth waking a thread for. */
  private static final int TASKS_PER_WAKE_UP = 64;

  private static final int MAX_PENDING_COUNT = 4_096;

  private final Executor executor;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isHelperScheduled = new AtomicBoolean();
  private @Nullable Throwable failure;

  /** The tasks submitted since the last {@link #finishTasks}. Writer thread only. */
  private int submittedCount;

  private boolean isHelperEnabled;

  TokenQueue(Executor executor) {
    this.executor = executor;
  }

  /** Lets a helper thread run tasks until the next {@link #finishTasks}. Writer thread only. */
  void enableHelper() {
    isHelperEnabled = true;
  }

  /** Adds a task. Writer thread only. */
  void submit(Runnable task) {
    tasks.add(task);
    submittedCount++;
    if (submittedCount == MAX_PENDING_COUNT) {
      submittedCount = 0;
      runTasks();
    } else if (isHelperEnabled
        && submittedCount % TASKS_PER_WAKE_UP == 0
        && !isHelperScheduled.getAndSet(true)) {
      executor.execute(this::runAsHelper);
    }
  }

  /** Returns when every submitted task has run. Writer thread only. */
  synchronized void finishTasks() {
    submittedCount = 0;
    isHelperEnabled = false;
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
