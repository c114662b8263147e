package com.kavra.search.replication.group.leader;

import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The futures of one leader's term that wait for their entry to be applied and then quorum-applied.
 *
 * <p>Only this leader writes entries of its term, and it writes them in order, so the oldest
 * unapplied command belongs to the next command entry of the term.
 *
 * <p>Confined to the group's executor.
 */
final class PendingAppends<R> {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_BYTES = 64L << 20;
  private static final int MAX_COUNT = 4096;

  private record Unapplied<R>(CompletableFuture<R> future, int sizeBytes, long startNanos) {}

  private record Applied<T>(
      CompletableFuture<T> future,
      long index,
      @Nullable T result,
      int sizeBytes,
      long startNanos,
      long appliedNanos) {
    void complete() {
      future.complete(result);
    }
  }

  private final Deque<Unapplied<R>> unapplied = new ArrayDeque<>();
  private final Deque<Applied<?>> applied = new ArrayDeque<>();
  private final PhaseTimes phaseTimes;
  private long pendingBytes;

  PendingAppends(PhaseTimes phaseTimes) {
    this.phaseTimes = phaseTimes;
  }

  boolean isFull() {
    return pendingBytes >= MAX_BYTES || unapplied.size() + applied.size() >= MAX_COUNT;
  }

  boolean hasUnappliedCommands() {
    return !unapplied.isEmpty();
  }

  CompletableFuture<R> addCommand(int sizeBytes, long nowNanos) {
    CompletableFuture<R> future = new CompletableFuture<>();
    unapplied.add(new Unapplied<>(future, sizeBytes, nowNanos));
    pendingBytes += sizeBytes;
    return future;
  }

  /** Adds a waiter for {@code index}, which is the last applied index. */
  CompletableFuture<Void> addWaiter(long index, long nowNanos) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    applied.add(new Applied<>(future, index, null, 0, nowNanos, nowNanos));
    return future;
  }

  /** Records the result of the oldest unapplied command. */
  void recordResult(long index, R result, long nowNanos) {
    Unapplied<R> command = unapplied.remove();
    phaseTimes.recordDuration(Phase.ENTRY_COMMIT, nowNanos - command.startNanos);
    applied.add(
        new Applied<>(
            command.future, index, result, command.sizeBytes, command.startNanos, nowNanos));
  }

  void acknowledge(long quorumAppliedIndex, long nowNanos) {
    while (!applied.isEmpty() && applied.element().index <= quorumAppliedIndex) {
      Applied<?> entry = applied.remove();
      pendingBytes -= entry.sizeBytes;
      phaseTimes.recordDuration(Phase.ENTRY_QUORUM, nowNanos - entry.appliedNanos);
      entry.complete();
    }
  }

  /** Fails the futures that have waited too long. Their entries still count as pending. */
  void expireFutures(long nowNanos) {
    failFutures(nowNanos - TIMEOUT_NANOS, "the entry was not quorum-applied before the timeout");
  }

  /** Fails every future. */
  void failAll(long nowNanos, String message) {
    failFutures(nowNanos, message);
  }

  private void failFutures(long latestStartNanos, String message) {
    // Collected first, because a future's dependents may append.
    List<CompletableFuture<?>> futures = new ArrayList<>();
    applied.stream()
        .filter(entry -> entry.startNanos - latestStartNanos <= 0)
        .forEach(entry -> futures.add(entry.future));
    unapplied.stream()
        .filter(entry -> entry.startNanos - latestStartNanos <= 0)
        .forEach(entry -> futures.add(entry.future));
    futures.forEach(future -> future.completeExceptionally(new OutcomeUnknownException(message)));
  }
}
