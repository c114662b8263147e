package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate and the concurrency of one node's copies in one direction. Confined to the
 * control executor.
 */
final class CopyLimits {
  private static final int MAX_CONCURRENT_FILES = 4;

  private final SnapshotContext context;
  private final Map<String, RateLimiter> copyLimitersByRepository = new HashMap<>();
  private final Map<String, RateLimiter> verificationLimitersByRepository = new HashMap<>();
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private final Map<StallDetector, Transfer> runningTasks = new HashMap<>();

  CopyLimits(SnapshotContext context) {
    this.context = context;
  }

  Transfer createTransfer(RepositoryInfo repository, long bytesPerSecond) {
    return new Transfer(
        new FileCopier(
            updateLimiter(copyLimitersByRepository, repository, bytesPerSecond),
            updateLimiter(
                verificationLimitersByRepository,
                repository,
                Math.max(bytesPerSecond, repository.getRestoreBytesPerSecond()))));
  }

  private static RateLimiter updateLimiter(
      Map<String, RateLimiter> limiters, RepositoryInfo repository, long bytesPerSecond) {
    RateLimiter rateLimiter =
        limiters.computeIfAbsent(
            repository.name(), _ -> RateLimiter.create((double) bytesPerSecond));
    rateLimiter.setRate((double) bytesPerSecond);
    return rateLimiter;
  }

  /**
   * A stalled task does not count, so that a hung mount blocks no other repository or later job.
   */
  private void startWaitingTasks() {
    while (!waitingTasks.isEmpty()
        && runningTasks.keySet().stream().filter(task -> !task.isStalled()).count()
            < MAX_CONCURRENT_FILES) {
      waitingTasks.remove().run();
    }
  }

  /** The file operations that copy one checkpoint. */
  final class Transfer {
    final FileCopier copier;
    private @Nullable Throwable firstFailure;

    private Transfer(FileCopier copier) {
      this.copier = copier;
    }

    /** Returns whether an operation is making no progress. It may yet continue. */
    boolean isStalled() {
      return runningTasks.entrySet().stream()
          .anyMatch(task -> task.getValue().equals(this) && task.getKey().isStalled());
    }

    /**
     * Applies {@code copy} to each of {@code files}, and completes when none is running any more.
     * The first failure cancels the rest, and is the result.
     */
    <T, R> CompletableFuture<List<R>> copyFiles(
        List<T> files, SnapshotContext.CopyFunction<T, R> copy) {
      return Futures.collectAll(
              files.stream()
                  .map(file -> runTask(stallDetector -> copy.copyFile(file, stallDetector)))
                  .toList())
          .exceptionallyCompose(_ -> failedFuture(requireNonNull(firstFailure)));
    }

    <R> CompletableFuture<R> runTask(SnapshotContext.FileFunction<StallDetector, R> task) {
      CompletableFuture<StallDetector> admission = new CompletableFuture<>();
      CompletableFuture<R> result =
          admission.thenCompose(stallDetector -> startTask(stallDetector, task));
      waitingTasks.add(() -> admission.complete(new StallDetector()));
      startWaitingTasks();
      return result;
    }

    private <R> CompletableFuture<R> startTask(
        StallDetector stallDetector, SnapshotContext.FileFunction<StallDetector, R> task) {
      runningTasks.put(stallDetector, this);
      CompletableFuture<R> result =
          context.callBlocking(context.environment().fileExecutor(), stallDetector, task);
      context.watchForStall(stallDetector, result, CopyLimits.this::startWaitingTasks);
      return result.whenComplete(
          (_, failure) -> {
            if (failure != null && firstFailure == null) {
              firstFailure = failure;
              copier.cancel();
            }
            runningTasks.remove(stallDetector);
            startWaitingTasks();
          });
    }
  }
}
