package com.kavra.search.cluster.search.query;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Limits the expensive searches that one coordinator has in progress (P4).
 *
 * <p>The decision is made once, before the fan-out. If each shard decided, under overload nearly
 * every search would be rejected by some shard after the others had done their work. Thread-safe.
 */
final class ExpensiveAdmission {
  static final int MAX_WAITING_COUNT = 256;
  static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private final SerialExecutor executor;
  private final IntSupplier permitCount;

  @GuardedBy("this")
  private final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>();

  @GuardedBy("this")
  private int runningCount;

  ExpensiveAdmission(SerialExecutor executor, IntSupplier permitCount) {
    this.executor = executor;
    this.permitCount = permitCount;
  }

  /**
   * Returns a ticket that completes when the search may run, or fails with a 429. The caller passes
   * it to {@link #releaseTicket} when the search ends, whatever its state.
   */
  synchronized CompletableFuture<Void> acquireTicket() {
    if (waiters.isEmpty() && runningCount < permitCount.getAsInt()) {
      runningCount++;
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.size() >= MAX_WAITING_COUNT) {
      return CompletableFuture.failedFuture(createBusyException());
    }
    CompletableFuture<Void> ticket = new CompletableFuture<>();
    waiters.add(ticket);
    executor.schedule(MAX_WAIT, () -> rejectIfWaiting(ticket));
    return ticket;
  }

  void releaseTicket(CompletableFuture<Void> ticket) {
    if (!rejectIfWaiting(ticket)) {
      // The ticket may have left the queue a moment ago and be about to complete either way.
      ticket.thenRun(this::passOnPermit);
    }
  }

  private boolean rejectIfWaiting(CompletableFuture<Void> ticket) {
    boolean waiting;
    synchronized (this) {
      waiting = waiters.removeIf(waiter -> waiter == ticket);
    }
    return waiting && ticket.completeExceptionally(createBusyException());
  }

  private void passOnPermit() {
    CompletableFuture<Void> next;
    synchronized (this) {
      next = waiters.poll();
      runningCount -= next == null ? 1 : 0;
    }
    if (next != null) {
      // Not on this stack: a chain of searches that fail at once would otherwise recurse.
      executor.execute(() -> next.complete(null));
    }
  }

  private KavraException createBusyException() {
    return ErrorType.BUSY.createException(
        "the node coordinates its limit of %d expensive searches, and more are waiting",
        permitCount.getAsInt());
  }
}
