package com.kavra.search.server.http;

import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one read that could stall an I/O thread, such as parsing, compiling or
 * rendering, on the search workers. A step loses its worker if it overruns. Thread-safe.
 *
 * @param shape the {@linkplain SearchTask#computeShape shape} of the steps
 * @param dedicatedExecutor if not null, runs the steps in place of the workers
 */
public record ReadOffloader(
    Scheduler scheduler,
    MemoryAccount memoryAccount,
    Cancellation cancellation,
    int shape,
    @Nullable Executor dedicatedExecutor) {

  /** Calls {@code step} in a task of its own. */
  public <T> CompletableFuture<T> submitStep(Supplier<T> step) {
    if (dedicatedExecutor != null) {
      CompletableFuture<T> result = CompletableFuture.supplyAsync(step, dedicatedExecutor);
      cancellation.add(result);
      return result;
    }
    Task<T> task = new Task<>(this, step);
    scheduler.submit(task, SearchClass.SIMPLE, System.identityHashCode(memoryAccount));
    return task.result;
  }

  /** Returns whether the calling thread runs a task of this read. */
  boolean isInStep() {
    return CurrentTask.isChargedTo(memoryAccount);
  }

  private static final class Task<T> implements SearchTask {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final ReadOffloader read;
    private final Supplier<T> step;
    private @Nullable T value;

    Task(ReadOffloader read, Supplier<T> step) {
      this.read = read;
      this.step = step;
    }

    @Override
    public boolean runSlice(TimeSlice slice) {
      value = step.get();
      return true;
    }

    @Override
    public void complete() {
      result.complete(value);
    }

    @Override
    public void abort(Throwable cause) {
      result.completeExceptionally(cause);
    }

    @Override
    public int computeShape() {
      return read.shape;
    }

    @Override
    public MemoryAccount getMemoryAccount() {
      return read.memoryAccount;
    }

    @Override
    public boolean isCancelled() {
      return read.cancellation.isCancelled();
    }
  }
}
