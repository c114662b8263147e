package com.kavra.search.simulation.cluster;

import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import java.time.Duration;
import java.util.function.Consumer;

/** An executor that leaves it to {@code taskRunner} to run each task when it is due. */
public record InterceptingExecutor(SerialExecutor delegate, Consumer<Runnable> taskRunner)
    implements SerialExecutor {
  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> taskRunner.accept(task));
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    return delegate.schedule(delay, () -> taskRunner.accept(task));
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
