package com.kavra.search.cluster.search.serving;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Frame} on the node that serves it. Each item is a read of its own on the frame's
 * snapshots, with its own memory account, cost level and failure. Thread-safe.
 *
 * <p>The reply leaves when all items have ended, or when some have and the others are slow. Those
 * continue, and the coordinator asks for their results by a follow-up.
 */
final class FrameExecution<Q, R> implements ReadHandler<Frame<Q>, List<ItemOutcome<R>>> {
  /** Results beyond this are deferred, so that each search reserves its own large reply. */
  private static final long MAX_REPLY_BYTES = 256 << 10;

  /** How long the frame waits for the first follow-up of a deferred item. */
  private static final Duration LEASE = Duration.ofSeconds(2);

  /** What all frames of one message type share. */
  record Context<Q, R>(
      ReadHandler<Q, R> itemHandler,
      ToLongFunction<R> memoryEstimator,
      BooleanSupplier refusesCheapestReads,
      SlowItemMonitor monitor,
      SerialExecutor clock) {}

  private final Context<Q, R> context;
  private final CompletableFuture<List<ItemOutcome<R>>> reply = new CompletableFuture<>();

  /** One bit for each item that the node has refused. Written before the barrier. */
  private long refusedItemBits;

  @GuardedBy("this")
  private @Nullable ActiveRead frameRead;

  /** Null for an item that has not ended, or whose result is too large. */
  @GuardedBy("this")
  private final List<@Nullable ItemOutcome<R>> outcomes;

  @GuardedBy("this")
  private int runningCount;

  @GuardedBy("this")
  private long replyBytes;

  @GuardedBy("this")
  private boolean hasReplied;

  private volatile long lastProgressNanos;

  FrameExecution(Context<Q, R> context, Frame<Q> frame) {
    this.context = context;
    runningCount = frame.items().size();
    outcomes = new ArrayList<>(Collections.nCopies(runningCount, null));
  }

  /** A node that sheds only costly shapes refuses their items, and serves the rest of the frame. */
  @Override
  public boolean shouldRefuse(Frame<Q> frame, IntPredicate isShapeRefused) {
    List<Frame.Item<Q>> items = frame.items();
    for (int i = 0; i < items.size(); i++) {
      refusedItemBits |= isShapeRefused.test(items.get(i).shape()) ? 1L << i : 0;
    }
    return Long.bitCount(refusedItemBits) == items.size()
        || (refusedItemBits != 0 && context.refusesCheapestReads.getAsBoolean());
  }

  @Override
  public int countSearches(Frame<Q> frame) {
    return frame.items().size();
  }

  @Override
  public CompletableFuture<List<ItemOutcome<R>>> executeRead(ActiveRead read, Frame<Q> frame) {
    List<ActiveRead> itemReads = read.openItems(frame.items());
    synchronized (this) {
      frameRead = read;
    }
    for (int i = 0; i < itemReads.size(); i++) {
      int itemIndex = i;
      ActiveRead itemRead = itemReads.get(i);
      Q body = frame.items().get(i).body();
      CompletableFuture<R> result = itemRead.createItemResult();
      CompletableFuture<R> execution =
          (refusedItemBits >>> i & 1) == 0
              ? itemRead.runPhase(() -> context.itemHandler.executeRead(itemRead, body))
              : CompletableFuture.failedFuture(createRefusal());
      var _ =
          execution.whenComplete(
              (value, failure) -> {
                if (failure == null) {
                  result.complete(value);
                  recordResult(itemIndex, itemRead, value);
                } else {
                  result.completeExceptionally(failure);
                  recordOutcome(itemIndex, createFailure(failure), /* byteCount= */ 0);
                }
              });
    }
    return reply;
  }

  boolean hasReplied() {
    return reply.isDone();
  }

  /** Returns whether an item that has not ended needs much CPU time. */
  boolean waitsForLongItem() {
    ActiveRead read;
    synchronized (this) {
      read = frameRead;
    }
    List<ActiveRead> itemReads = read == null ? List.of() : read.getItems();
    return IntStream.range(0, itemReads.size())
        .anyMatch(i -> itemReads.get(i).hasLongTask() && findOutcome(i) == null);
  }

  synchronized int getEndedCount() {
    return outcomes.size() - runningCount;
  }

  synchronized long getBarrierNanos() {
    return frameRead == null ? 0 : frameRead.getBarrierNanos();
  }

  /** Returns when the last item ended. */
  long getLastProgressNanos() {
    return lastProgressNanos;
  }

  /** Sends the reply, unless it was sent, and defers the items that have no outcome. */
  void sendReply() {
    ActiveRead read;
    synchronized (this) {
      read = frameRead;
      if (hasReplied || read == null) {
        return;
      }
      hasReplied = true;
    }
    long nowNanos = context.clock.getMonotonicNanos();
    List<ActiveRead> itemReads = read.getItems();
    List<ItemOutcome<R>> finalOutcomes = new ArrayList<>(itemReads.size());
    boolean hasOpenItem = false;
    for (ActiveRead itemRead : itemReads) {
      ItemOutcome<R> outcome = findOutcome(finalOutcomes.size());
      ActiveRead.Pin pin = itemRead.getPin();
      if (outcome == null) {
        outcome = new ItemOutcome.Deferred<>(itemRead.getArrivalNanos());
        itemRead.setExpiryNanos(nowNanos + LEASE.toNanos());
        hasOpenItem = true;
      } else if (pin != null && outcome instanceof ItemOutcome.Answered) {
        itemRead.setExpiryNanos(nowNanos + pin.lease().toNanos());
        hasOpenItem = true;
      } else {
        itemRead.close();
      }
      finalOutcomes.add(outcome);
    }
    if (hasOpenItem) {
      // The frame expires with its last item.
      read.pinSnapshots(Duration.ZERO, /* context= */ this);
    }
    reply.complete(finalOutcomes);
  }

  private synchronized @Nullable ItemOutcome<R> findOutcome(int itemIndex) {
    return outcomes.get(itemIndex);
  }

  private void recordResult(int itemIndex, ActiveRead itemRead, R value) {
    ReadTiming timing = itemRead.computeTiming(context.clock.getMonotonicNanos());
    recordOutcome(
        itemIndex,
        new ItemOutcome.Answered<>(value, timing),
        context.memoryEstimator.applyAsLong(value));
  }

  private void recordOutcome(int itemIndex, ItemOutcome<R> outcome, long byteCount) {
    boolean isFirst;
    boolean isLast;
    synchronized (this) {
      if (replyBytes + byteCount <= MAX_REPLY_BYTES) {
        replyBytes += byteCount;
        outcomes.set(itemIndex, outcome);
      }
      isFirst = runningCount == outcomes.size();
      isLast = --runningCount == 0;
    }
    if (isLast) {
      sendReply();
      return;
    }
    lastProgressNanos = context.clock.getMonotonicNanos();
    if (isFirst) {
      context.monitor.watchFrame(this);
    }
  }

  private ItemOutcome<R> createFailure(Throwable failure) {
    return new ItemOutcome.Failed<>(KavraException.from(failure));
  }

  /** A 503 makes the coordinator send the search alone, which any replica may refuse or accept. */
  private static KavraException createRefusal() {
    return new KavraException(
        ErrorType.UNAVAILABLE, "the node has more searches of this cost than it can serve");
  }
}
