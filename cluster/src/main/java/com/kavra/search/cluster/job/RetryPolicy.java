package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.search.fanout.SuspectedCrashCauseException;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The retries of one step of a job. A registered job outlasts unavailability, and an unregistered
 * one only a short overload or a short outage of a remote source. A read that may have ended two
 * nodes is not repeated. Confined to the job executor.
 */
final class RetryPolicy {
  static final int MAX_UNREGISTERED_RETRY_COUNT = 10;
  private static final long MAX_STALL_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long FIRST_DELAY_MILLIS = 40;
  private static final int MAX_REGISTERED_DOUBLING_COUNT = 5;

  private final JobAttempt attempt;
  private final long startNanos;
  private final boolean isCancellable;
  private int retryCount;

  RetryPolicy(JobAttempt attempt) {
    this(attempt, /* isCancellable= */ true);
  }

  RetryPolicy(JobAttempt attempt, boolean isCancellable) {
    this.attempt = attempt;
    this.isCancellable = isCancellable;
    startNanos = attempt.getNanos();
  }

  /** Returns whether to repeat a step that has failed with {@code type}. */
  boolean allowsRetry(ErrorType type) {
    if (!attempt.isRegistered()) {
      return type == ErrorType.BUSY && retryCount < MAX_UNREGISTERED_RETRY_COUNT;
    }
    return (type == ErrorType.BUSY || type == ErrorType.UNAVAILABLE)
        && attempt.getNanos() - startNanos < MAX_STALL_NANOS
        && !(isCancellable && attempt.getLatestState().isCancelled());
  }

  CompletableFuture<Void> awaitBackoff() {
    int doublingCount =
        attempt.isRegistered() ? Math.min(retryCount, MAX_REGISTERED_DOUBLING_COUNT) : retryCount;
    retryCount++;
    return attempt.context.awaitDelay(computeDelay(doublingCount));
  }

  static Duration computeDelay(int doublingCount) {
    return Duration.ofMillis(FIRST_DELAY_MILLIS << doublingCount);
  }

  <T> CompletableFuture<T> callWithRetries(
      Supplier<CompletableFuture<T>> operation, Runnable retryListener) {
    SerialExecutor executor = attempt.context.executor();
    return executor
        .submit(
            () -> {
              attempt.checkCurrent();
              return operation.get();
            })
        .whenCompleteAsync((_, _) -> {}, executor)
        .exceptionallyCompose(
            failure -> {
              KavraException error = KavraException.from(failure);
              ErrorType type =
                  error instanceof TransientRemoteException ? ErrorType.BUSY : error.getType();
              if (error instanceof SuspectedCrashCauseException || !allowsRetry(type)) {
                return failedFuture(failure);
              }
              retryListener.run();
              return awaitBackoff().thenCompose(_ -> callWithRetries(operation, retryListener));
            });
  }
}
