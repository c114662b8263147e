package com.kavra.search.simulation.scenario;

import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import java.time.Duration;

/** Continues after an injected exception, as the executors of a node do after any. */
final class CatchingExecutor implements SerialExecutor {
  static final class InjectedException extends RuntimeException {}

  private final SerialExecutor delegate;
  boolean isRunningTask;

  CatchingExecutor(SerialExecutor delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runTask(task));
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return delegate.schedule(delay, () -> runTask(task));
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos();
  }

  @Override
  public long getEpochMillis() {
    return delegate.getEpochMillis();
  }

  private void runTask(Runnable task) {
    isRunningTask = true;
    try {
      task.run();
    } catch (InjectedException _) {
      // The test checks what became of the task's requests.
    } finally {
      isRunningTask = false;
    }
  }
}
