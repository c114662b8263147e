package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One frame on its coordinator. It is a read with a scope of its own, so a single {@link FanOut}
 * selects replicas, hedges, fails over and follows moved partitions for all its members. The frame
 * keeps its snapshots pinned until every member has ended its attempt. Thread-safe.
 */
final class FrameRead<Q, R> implements ReadDispatcher.Read<Boolean> {
  /** The members report their own timeouts, so the frame outlives the last of them. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofMillis(200);

  /** Merging this many replies takes about a millisecond, for which no I/O thread should stop. */
  private static final int ITEM_REPLIES_PER_TASK = 384;

  private final ReadDispatcher dispatcher;
  private final MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> type;
  private final ReadPlan plan;
  private final List<FrameMember<Q, R, ?>> members;

  /** Gets the number of follow-ups that the members have begun, and that are held until it runs. */
  private final IntConsumer roundEndListener;

  private final CompletableFuture<Boolean> lifetime = new CompletableFuture<>();
  private final AtomicInteger openShareCount;
  private final List<Share> shares = new ArrayList<>();

  /** By whether the targets are the whole plan. Confined to the frame's scope. */
  private final Map<Boolean, Frame<Q>> frames = new HashMap<>();

  /** Written before the first request is sent. */
  private final int[] itemShapes;

  private long sendNanos;

  FrameRead(
      ReadDispatcher dispatcher,
      MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> type,
      ReadPlan plan,
      List<FrameMember<Q, R, ?>> members,
      IntConsumer roundEndListener) {
    this.dispatcher = dispatcher;
    this.type = type;
    this.plan = plan;
    this.members = members;
    this.roundEndListener = roundEndListener;
    openShareCount = new AtomicInteger(members.size());
    itemShapes = new int[members.size()];
  }

  void start() {
    sendNanos = dispatcher.getNowNanos();
    long timeoutNanos = 0;
    for (FrameMember<Q, R, ?> member : members) {
      timeoutNanos = Math.max(timeoutNanos, member.getScope().getRemainingNanos(sendNanos));
    }
    dispatcher.getMetrics().frames().increment();
    dispatcher.getMetrics().frameItems().add(members.size());
    var _ =
        dispatcher
            .runRead(TIMEOUT_MARGIN.plusNanos(timeoutNanos), this)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    members.forEach(
                        member -> member.getScope().execute(() -> member.failRead(failure)));
                  }
                });
  }

  /** Called once: a failure of the fan-out goes to the members, which start again by themselves. */
  @Override
  public CompletableFuture<Boolean> start(ReadScope scope, ClusterMap map) {
    for (FrameMember<Q, R, ?> member : members) {
      Share share = new Share(scope, shares.size());
      shares.add(share);
      member.getScope().attachShare(share);
    }
    scope.inheritCredit(members.getFirst().getScope());
    scope.coalesceReleases();
    if (!lifetime.isDone()) {
      var _ =
          scope
              .readPartitions(
                  plan,
                  new ReadOperation<>(
                      type,
                      ReplicaSelector.COORDINATOR_AFFINITY,
                      _ -> 0, // Each member reserves its own part.
                      coversPlan -> frames.computeIfAbsent(coversPlan, this::createFrame)))
              .whenComplete(this::deliverOutcome);
    }
    return lifetime;
  }

  private Frame<Q> createFrame(boolean coversPlan) {
    List<Frame.Item<Q>> items = new ArrayList<>(members.size());
    for (FrameMember<Q, R, ?> member : members) {
      items.add(member.createItem(coversPlan));
      itemShapes[items.size() - 1] = items.getLast().shape();
    }
    return new Frame<>(items);
  }

  private void deliverOutcome(
      @Nullable List<NodeReply<List<ItemOutcome<R>>>> replies, @Nullable Throwable failure) {
    if (replies != null) {
      dispatcher.recordRound(plan.index().id(), replies);
    }
    Delivery delivery = new Delivery(replies, failure);
    int taskCount =
        replies == null
            ? 0
            : Math.min(
                dispatcher.getScheduler().getWorkerCount(),
                members.size() * replies.size() / ITEM_REPLIES_PER_TASK);
    if (taskCount == 0) {
      delivery.run();
    }
    for (int i = 0; i < taskCount; i++) {
      dispatcher
          .getScheduler()
          .submit(new DeliveryTask(delivery), SearchClass.SIMPLE, /* affinityKey= */ i);
    }
  }

  /**
   * Returns the items to repeat after the frame may have ended two nodes: those of familiar shapes,
   * if it has another item that is the more probable cause.
   */
  private BitSet findExemptItems(Throwable failure) {
    BitSet familiarItems = new BitSet();
    if (KavraException.unwrap(failure) instanceof SuspectedCrashCauseException) {
      for (int i = 0; i < members.size(); i++) {
        familiarItems.set(
            i, dispatcher.getFamiliarShapes().containsShape(plan.index().id(), itemShapes[i]));
      }
    }
    return familiarItems.cardinality() == members.size() ? new BitSet(0) : familiarItems;
  }

  private List<NodeReply<ItemOutcome<R>>> selectItem(
      List<NodeReply<List<ItemOutcome<R>>>> replies, int itemIndex) {
    boolean isAnswered = true;
    List<NodeReply<ItemOutcome<R>>> selected = new ArrayList<>(replies.size());
    for (NodeReply<List<ItemOutcome<R>>> reply : replies) {
      isAnswered &= reply.body().get(itemIndex) instanceof ItemOutcome.Answered;
      if (reply.body().get(itemIndex) instanceof ItemOutcome.Deferred) {
        dispatcher.getMetrics().deferredItems().increment();
      }
      selected.add(
          new NodeReply<>(
              reply.request().createItemReference(itemIndex),
              reply.routes(),
              reply.freshnessNanos(),
              reply.roundTripNanos(),
              reply.timing(),
              reply.body().get(itemIndex)));
    }
    if (isAnswered) {
      dispatcher.getFamiliarShapes().addShape(plan.index().id(), itemShapes[itemIndex]);
    }
    return selected;
  }

  /** Continues each member with the outcome of the fan-out. Several threads may run it at once. */
  private final class Delivery implements Runnable {
    private final @Nullable List<NodeReply<List<ItemOutcome<R>>>> replies;
    private final @Nullable Throwable failure;
    private final BitSet exemptItems;
    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger endedCount = new AtomicInteger();
    private final AtomicInteger followUpCount = new AtomicInteger();

    Delivery(@Nullable List<NodeReply<List<ItemOutcome<R>>>> replies, @Nullable Throwable failure) {
      this.replies = replies;
      this.failure = failure;
      exemptItems = failure == null ? new BitSet(0) : findExemptItems(failure);
    }

    @Override
    public void run() {
      for (int i = startedCount.getAndIncrement();
          i < shares.size();
          i = startedCount.getAndIncrement()) {
        Share share = shares.get(i);
        ReadScope scope = members.get(i).getScope();
        scope.execute(
            () -> {
              try {
                followUpCount.addAndGet(scope.holdFollowUps(() -> continueMember(share)));
              } finally {
                if (endedCount.incrementAndGet() == shares.size()) {
                  roundEndListener.accept(followUpCount.get());
                }
              }
            });
      }
    }

    private void continueMember(Share share) {
      FrameMember<Q, R, ?> member = members.get(share.itemIndex);
      if (member.getScope().isClosed()) {
        share.cancelItem();
        return;
      }
      share.isDelivered = true;
      if (exemptItems.get(share.itemIndex)) {
        member.readAlone(() -> {});
        return;
      }
      member.getScope().inheritOutcome(share.frameScope);
      if (replies != null) {
        member.continueRead(selectItem(replies, share.itemIndex), sendNanos);
      } else if (failure != null) {
        member.failRead(KavraException.unwrap(failure));
      }
    }
  }

  /** One member's hold on the frame. */
  private final class Share implements ReadScope.FrameShare {
    private final ReadScope frameScope;
    private final int itemIndex;
    private final AtomicBoolean isReleased = new AtomicBoolean();
    private volatile boolean isDelivered;

    Share(ReadScope frameScope, int itemIndex) {
      this.frameScope = frameScope;
      this.itemIndex = itemIndex;
    }

    @Override
    public ReadScope getFrameScope() {
      return frameScope;
    }

    @Override
    public void release(boolean needsPromptRelease) {
      if (isReleased.getAndSet(true)) {
        return;
      }
      if (needsPromptRelease) {
        frameScope.requirePromptRelease();
      }
      if (openShareCount.decrementAndGet() == 0) {
        if (!isDelivered) {
          frameScope.requirePromptRelease(); // The item may be deferred, and still running.
        }
        lifetime.complete(true);
      } else if (!isDelivered) {
        cancelItem();
      }
    }

    void cancelItem() {
      frameScope.cancelItem(itemIndex);
    }
  }
}
