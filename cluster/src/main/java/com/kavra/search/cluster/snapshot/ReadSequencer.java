package com.kavra.search.cluster.snapshot;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the reads of each repository one at a time, and each only once for all who wait for it. That
 * bounds the heap and the threads of reads that decode a whole snapshot. Thread-safe.
 */
final class ReadSequencer<T> {
  private record Key(String repositoryName, String snapshotId) {}

  private final Map<Key, CompletableFuture<T>> pendingReads = new HashMap<>();
  private final Map<String, CompletableFuture<T>> lastReadsByRepository = new HashMap<>();

  /** Returns the result of {@code read}, or of an unfinished read of the same snapshot. */
  CompletableFuture<T> submitRead(
      String repositoryName, String snapshotId, Supplier<CompletableFuture<T>> read) {
    Key key = new Key(repositoryName, snapshotId);
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<?> previous;
    synchronized (this) {
      CompletableFuture<T> pending = pendingReads.putIfAbsent(key, result);
      if (pending != null) {
        return pending.copy();
      }
      previous = lastReadsByRepository.put(repositoryName, result);
    }
    var _ =
        (previous == null
                ? CompletableFuture.completedFuture(true)
                : previous.handle((_, _) -> true))
            .thenCompose(_ -> read.get())
            .whenComplete(
                (value, failure) -> {
                  removeRead(key, result);
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result.copy();
  }

  private synchronized void removeRead(Key key, CompletableFuture<T> result) {
    pendingReads.remove(key);
    lastReadsByRepository.remove(key.repositoryName(), result);
  }
}
