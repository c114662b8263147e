package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Passes tasks to another executor, but starts none of them while it is paused. Thread-safe. */
final class PausableExecutor implements Executor {
  private final Executor delegate;
  private final int capacity;

  @GuardedBy("this")
  private final List<Runnable> heldTasks = new ArrayList<>();

  @GuardedBy("this")
  private boolean paused;

  PausableExecutor(Executor delegate, int capacity) {
    this.delegate = delegate;
    this.capacity = capacity;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (heldTasks.size() >= capacity) {
      throw new RejectedExecutionException(capacity + " tasks already wait for indexing to resume");
    }
    // The check runs when the task starts, so that a pause also holds the tasks already queued.
    delegate.execute(
        () -> {
          if (!holdIfPaused(task)) {
            task.run();
          }
        });
  }

  synchronized boolean isPaused() {
    return paused;
  }

  synchronized void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      List<Runnable> releasedTasks = List.copyOf(heldTasks);
      heldTasks.clear();
      releasedTasks.forEach(this::execute);
    }
  }

  private synchronized boolean holdIfPaused(Runnable task) {
    if (paused) {
      heldTasks.add(task);
    }
    return paused;
  }
}
