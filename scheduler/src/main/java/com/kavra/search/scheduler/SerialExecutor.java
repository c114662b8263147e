package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs tasks one at a time in submission order, and supplies the time. Protocol code has no other
 * access to threads or clocks, so the simulation can run it unchanged.
 *
 * <p>All methods are thread-safe. {@link #execute} never runs the task before it returns. Tasks
 * submitted after shutdown are discarded.
 */
public interface SerialExecutor extends Executor {
  /** Runs {@code task} on this executor once {@code delay} has elapsed. */
  ScheduledTask schedule(Duration delay, Runnable task);

  /** Returns a monotonic time, for measuring durations on this node only. */
  long getMonotonicNanos();

  /** Returns the wall-clock time. It can jump, so no safety property may depend on it. */
  long getEpochMillis();

  /** Calls {@code operation} on this executor, and returns the outcome of its future. */
  default <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, this).thenCompose(result -> result);
  }

  /** A task that has been scheduled. */
  interface ScheduledTask {
    /** Prevents the task from running, unless it has started. */
    void cancel();
  }
}
