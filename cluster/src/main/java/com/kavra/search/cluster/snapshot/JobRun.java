package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.snapshot.SnapshotMessages.JobReference;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One controller's attempt at a job. Confined to the control executor.
 *
 * @param isActive false once the job has left the map or the controller was deposed
 */
record JobRun(SnapshotContext context, JobReference reference, BooleanSupplier isActive) {
  private static final long MIN_POLL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_POLL_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * Repeats {@code attempt} until it has a result or fails, at intervals that grow with the time
   * spent.
   */
  <T> CompletableFuture<T> pollUntilPresent(Supplier<CompletableFuture<Optional<T>>> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(attempt, result, context.getExecutor().getMonotonicNanos());
    return result;
  }

  /**
   * Returns the index as of {@code map}, or fails the job if it is gone. The result has {@code
   * name}, even if a live reindex has since retained the index under another.
   */
  static IndexMetadata requireIndex(ClusterMap map, IndexId indexId, String name) {
    IndexMetadata index = map.findIndex(indexId);
    if (index == null) {
      throw ErrorType.SNAPSHOT_FAILED.createException("index [%s] was deleted", name);
    }
    return index.withName(name);
  }

  private <T> void runAttempt(
      Supplier<CompletableFuture<Optional<T>>> attempt,
      CompletableFuture<T> result,
      long startNanos) {
    SerialExecutor executor = context.getExecutor();
    if (!isActive.getAsBoolean()) {
      result.completeExceptionally(
          ErrorType.SNAPSHOT_FAILED.createException("the job was aborted"));
      return;
    }
    AsyncSteps.propagateFailure(
        result,
        executor
            .submit(attempt)
            .thenAcceptAsync(
                value -> {
                  if (value.isPresent()) {
                    result.complete(value.get());
                  } else {
                    long delayNanos =
                        Math.clamp(
                            (executor.getMonotonicNanos() - startNanos) / 16,
                            MIN_POLL_NANOS,
                            MAX_POLL_NANOS);
                    executor.schedule(
                        Duration.ofNanos(delayNanos),
                        () ->
                            AsyncSteps.runStep(
                                result, () -> runAttempt(attempt, result, startNanos)));
                  }
                },
                executor));
  }
}
