package com.kavra.search.replication.group.barrier;

import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.PublishedState;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The classic Raft read barrier, kept for comparison: see {@code ReadBarrierMode.READ_INDEX}. One
 * request to the leader is in flight at a time, and serves everyone who arrived before it was sent.
 */
public final class ReadIndexBarrier implements ReadBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record Round(long readIndex, CompletableFuture<Void> future) {}

  private final GroupContext context;
  private final ReplicatedLog log;
  private final Supplier<PublishedState> publishedState;
  private final Queue<Round> answeredRounds = new ConcurrentLinkedQueue<>();

  // Guarded by this.
  private @Nullable CompletableFuture<Void> unsentRound;
  private boolean isRequestInFlight;

  public ReadIndexBarrier(
      GroupContext context, ReplicatedLog log, Supplier<PublishedState> publishedState) {
    this.context = context;
    this.log = log;
    this.publishedState = publishedState;
  }

  @Override
  public synchronized CompletableFuture<Void> await() {
    if (unsentRound == null) {
      unsentRound = new CompletableFuture<>();
    }
    if (!isRequestInFlight) {
      isRequestInFlight = true;
      context.executor().execute(this::sendRound);
    }
    return unsentRound;
  }

  @Override
  public void onPublished() {
    long appliedIndex = publishedState.get().appliedIndex();
    for (Iterator<Round> iterator = answeredRounds.iterator(); iterator.hasNext(); ) {
      Round round = iterator.next();
      if (round.readIndex <= appliedIndex || round.future.isDone()) {
        iterator.remove();
        round.future.complete(null);
      }
    }
  }

  private void sendRound() {
    CompletableFuture<Void> future = takeUnsentRound();
    if (future == null) {
      return;
    }
    var timer = context.executor().schedule(TIMEOUT, () -> failRound(future, "timed out"));
    future.whenComplete((_, _) -> timer.cancel());
    log.requestReadIndex()
        .whenComplete(
            (readIndex, failure) -> {
              if (failure == null) {
                answeredRounds.add(new Round(readIndex, future));
                onPublished();
              } else {
                failRound(future, "failed: " + failure.getMessage());
              }
              context.executor().execute(this::sendRound);
            });
  }

  private synchronized @Nullable CompletableFuture<Void> takeUnsentRound() {
    CompletableFuture<Void> future = unsentRound;
    unsentRound = null;
    isRequestInFlight = future != null;
    return future;
  }

  private void failRound(CompletableFuture<Void> future, String cause) {
    future.completeExceptionally(
        new ReadBarrierException(null, "the read index of " + context.groupId() + " " + cause));
  }
}
