package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One call of {@link WriteCoordinator#write}, from admission until every write has an outcome.
 *
 * <p>Writes to one id keep their order (I3) because a chunk starts only when the previous one has
 * ended, and within a chunk they stay in one list through every redirect and retry. Built on the
 * calling thread, then confined to the coordinator's executor.
 */
final class PendingBulk {
  private final List<PendingWrite> writes;
  private final long deadlineNanos;
  private final int maxChunkBytes;
  private final Consumer<WriteGroup> chunkConsumer;
  private final Runnable completionAction;
  private final CompletableFuture<List<WriteOutcome>> result = new CompletableFuture<>();
  private int nextPosition;
  private int unfinishedCount;
  private boolean hasUnknownOutcome;

  PendingBulk(
      List<WriteRequest> requests,
      long deadlineNanos,
      int maxChunkBytes,
      Consumer<WriteGroup> chunkConsumer,
      Runnable completionAction) {
    this.deadlineNanos = deadlineNanos;
    this.maxChunkBytes = maxChunkBytes;
    this.chunkConsumer = chunkConsumer;
    this.completionAction = completionAction;
    writes = new ArrayList<>(requests.size());
    for (WriteRequest request : requests) {
      writes.add(new PendingWrite(request));
    }
  }

  List<PendingWrite> getWrites() {
    return writes;
  }

  CompletableFuture<List<WriteOutcome>> getResult() {
    return result;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /** Hands over the next writes that validation has not failed, or completes the result. */
  void startNextChunk() {
    List<PendingWrite> chunk = new ArrayList<>();
    long chunkBytes = 0;
    for (; nextPosition < writes.size(); nextPosition++) {
      PendingWrite write = writes.get(nextPosition);
      if (write.outcome == null) {
        chunkBytes += PendingWrite.estimateSizeBytes(write.request);
        if (chunkBytes > maxChunkBytes && !chunk.isEmpty()) {
          break;
        }
        chunk.add(write);
      }
    }
    unfinishedCount = chunk.size();
    if (chunk.isEmpty()) {
      completeResult();
    } else if (hasUnknownOutcome) {
      // That write could still apply, after a later write to the same id.
      new WriteGroup(this, chunk)
          .fail(
              ErrorType.UNAVAILABLE.createException(
                  "not attempted, because the outcome of an earlier write of this request is unknown"));
    } else {
      chunkConsumer.accept(new WriteGroup(this, chunk));
    }
  }

  /** Records that {@code count} more writes of the current chunk have their outcome. */
  void markFinished(int count) {
    unfinishedCount -= count;
    if (count > 0 && unfinishedCount == 0) {
      startNextChunk();
    }
  }

  void markOutcomeUnknown() {
    hasUnknownOutcome = true;
  }

  private void completeResult() {
    List<WriteOutcome> outcomes = new ArrayList<>(writes.size());
    for (PendingWrite write : writes) {
      outcomes.add(requireNonNull(write.outcome));
    }
    completionAction.run();
    result.complete(outcomes);
  }
}
