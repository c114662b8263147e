package com.kavra.search.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous operation that runs at most once at a time. Callers that arrive during a run
 * share the next one, so a result is never older than the call that asked for it.
 *
 * <p>Confined to its executor, on which the results also complete.
 */
public final class CoalescedOperation<T> {
  private final SerialExecutor executor;
  private final Supplier<CompletableFuture<T>> operation;
  private final Supplier<Duration> getSpacing;
  private long earliestStartNanos;
  private boolean running;
  private @Nullable CompletableFuture<T> nextResult;

  public CoalescedOperation(SerialExecutor executor, Supplier<CompletableFuture<T>> operation) {
    this(executor, () -> Duration.ZERO, operation);
  }

  /** {@code getSpacing} returns the least time from the start of a run to the start of the next. */
  public CoalescedOperation(
      SerialExecutor executor,
      Supplier<Duration> getSpacing,
      Supplier<CompletableFuture<T>> operation) {
    this.executor = executor;
    this.getSpacing = getSpacing;
    earliestStartNanos = executor.getMonotonicNanos();
    this.operation = operation;
  }

  /** Returns the result of a run that starts no earlier than this call. */
  public CompletableFuture<T> requestRun() {
    if (nextResult == null) {
      nextResult = new CompletableFuture<>();
      if (!running) {
        scheduleRun();
      }
    }
    return nextResult;
  }

  private void scheduleRun() {
    executor.schedule(
        Duration.ofNanos(Math.max(0, earliestStartNanos - executor.getMonotonicNanos())),
        this::startRun);
  }

  private void startRun() {
    CompletableFuture<T> result = requireNonNull(nextResult);
    nextResult = null;
    running = true;
    earliestStartNanos = executor.getMonotonicNanos() + getSpacing.get().toNanos();
    completedFuture(operation)
        .thenCompose(Supplier::get)
        .whenCompleteAsync(
            (value, failure) -> {
              running = false;
              if (nextResult != null) {
                scheduleRun();
              }
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            },
            executor);
  }
}
