package com.kavra.search.simulation.cluster;

import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import java.time.Duration;

/** An executor that leaves it to {@link #runTask} to run each task when it is due. */
public abstract class InterceptingExecutor implements SerialExecutor {
  private final SerialExecutor delegate;

  protected InterceptingExecutor(SerialExecutor delegate) {
    this.delegate = delegate;
  }

  protected abstract void runTask(Runnable task);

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
}
