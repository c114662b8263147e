package com.kavra.search.scheduler;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SerialExecutor} with one daemon thread of its own, on the system clocks. */
public final class ThreadSerialExecutor implements SerialExecutor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadSerialExecutor.class);

  private final ScheduledThreadPoolExecutor executor;
  private volatile long threadId;

  public ThreadSerialExecutor(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = Thread.ofPlatform().name(threadName).daemon().unstarted(task);
              threadId = thread.threadId();
              return thread;
            },
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    // A thread inherits the kernel priority of its creator, which must not be a background thread.
    executor.prestartCoreThread();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    Future<?> future =
        executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(/* mayInterruptIfRunning= */ false);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  /** Returns the CPU time of the thread, or -1 once it has ended. */
  public long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
  }

  /** Stops the thread once the tasks that are already due have run. Does not wait for them. */
  @Override
  public void close() {
    executor.shutdown();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOGGER.error("Uncaught failure in a task", e);
    }
  }
}
