package com.kavra.search.replication.files;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits how many asynchronous operations run at once, in order of arrival. Thread-safe. */
public final class AsyncSemaphore {
  @GuardedBy("this")
  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();

  @GuardedBy("this")
  private int freePermitCount;

  public AsyncSemaphore(int permitCount) {
    freePermitCount = permitCount;
  }

  /** Starts {@code operation} when a permit is free, and holds the permit until it completes. */
  public <T> CompletableFuture<T> runWithPermit(Supplier<CompletableFuture<T>> operation) {
    return acquirePermit()
        .thenCompose(_ -> operation.get())
        .whenComplete((_, _) -> releasePermit());
  }

  private synchronized CompletableFuture<Void> acquirePermit() {
    if (freePermitCount > 0) {
      freePermitCount--;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    waiting.add(permit);
    return permit;
  }

  private void releasePermit() {
    CompletableFuture<Void> next;
    synchronized (this) {
      next = waiting.poll();
      freePermitCount += next == null ? 1 : 0;
    }
    if (next != null) {
      next.complete(null);
    }
  }
}
