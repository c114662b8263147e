package com.kavra.search.cluster.snapshot;

import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.repository.FileCopier;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the rate and the concurrency of one node's copies in one direction. Confined to the
 * control executor.
 */
final class CopyLimits {
  private static final int MAX_CONCURRENT_FILES = 4;

  private final SnapshotContext context;
  private final Map<String, RateLimiter> rateLimitersByRepository = new HashMap<>();
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningCount;

  CopyLimits(SnapshotContext context) {
    this.context = context;
  }

  FileCopier createCopier(RepositoryInfo repository, long bytesPerSecond) {
    RateLimiter rateLimiter =
        rateLimitersByRepository.computeIfAbsent(
            repository.name(), _ -> RateLimiter.create((double) bytesPerSecond));
    rateLimiter.setRate((double) bytesPerSecond);
    return new FileCopier(rateLimiter);
  }

  /** Applies {@code copy} to each of {@code files}, and completes when none is running any more. */
  <T, R> CompletableFuture<List<R>> copyFiles(
      List<T> files, SnapshotContext.FileFunction<T, R> copy) {
    return Futures.collectAll(
        files.stream().map(file -> context.callBlocking(this::enqueueTask, file, copy)).toList());
  }

  private void enqueueTask(Runnable task) {
    waitingTasks.add(task);
    startNextTask();
  }

  private void startNextTask() {
    if (runningCount < MAX_CONCURRENT_FILES && !waitingTasks.isEmpty()) {
      runningCount++;
      CompletableFuture.runAsync(waitingTasks.remove(), context.environment().fileExecutor())
          .whenCompleteAsync(
              (_, _) -> {
                runningCount--;
                startNextTask();
              },
              context.getExecutor());
    }
  }
}
