package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One read in a {@link FrameBatcher}. Its result completes in the read's scope. Thread-safe. */
final class FrameMember<Q, R, T> {
  private final ReadScope scope;
  private final FrameBatcher.Candidate<Q, R, T> candidate;
  private final long arrivalNanos;
  private final CompletableFuture<Supplier<CompletableFuture<T>>> nextStep =
      new CompletableFuture<>();
  private final CompletableFuture<T> result = nextStep.thenCompose(Supplier::get);

  FrameMember(ReadScope scope, FrameBatcher.Candidate<Q, R, T> candidate, long arrivalNanos) {
    this.scope = scope;
    this.candidate = candidate;
    this.arrivalNanos = arrivalNanos;
  }

  ReadScope getScope() {
    return scope;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  CompletableFuture<T> getResult() {
    return result;
  }

  Frame.Item<Q> createItem(boolean coversPlan) {
    return candidate.createItem(coversPlan);
  }

  /** Runs the read without a frame, and {@code endListener} after it unless the scope closes. */
  void readAlone(Runnable endListener) {
    scope.execute(
        () ->
            nextStep.complete(
                () -> candidate.readAlone().whenComplete((_, _) -> endListener.run())));
  }

  /** Must be called from a task of the scope. */
  void continueRead(List<NodeReply<ItemOutcome<R>>> replies, long sendNanos) {
    nextStep.complete(() -> candidate.continueRead(replies, sendNanos - arrivalNanos));
  }

  /** Must be called from a task of the scope. */
  void failRead(Throwable failure) {
    nextStep.completeExceptionally(failure);
  }
}
