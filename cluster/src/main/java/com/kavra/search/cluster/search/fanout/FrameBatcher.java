package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Gathers the concurrent reads of each index into {@link Frame}s. Thread-safe.
 *
 * <p>A read of an idle index is sent at once, and alone. Reads that arrive while the previous frame
 * or read is in flight wait for its end, and for at most a tick from its start. So frames grow with
 * the load and with the round trip. See journal/frames.md.
 */
public final class FrameBatcher<Q, R> {

  /**
   * A frame costs a message for each shard, so those of a busy index are at least this far apart.
   */
  private static final long MIN_TICK_NANOS_PER_SHARD = 300_000;

  /**
   * For the coordinator of forwarded searches, divided by the nodes for each coordinator. That is
   * down to half of {@link #MIN_TICK_NANOS_PER_SHARD}.
   */
  private static final long SHARED_TICK_NANOS_PER_SHARD = 1_250_000;

  /** A frame leaves this share of a tick early if it can carry the follow-ups of an earlier one. */
  private static final int EARLY_TICK_DIVISOR = 3;

  /** The tick while rounds are fast, unless the index has more than 26 shards. */
  private static final long USUAL_TICK_NANOS = Duration.ofMillis(8).toNanos();

  /** Slow rounds get a longer tick, since slow machines spend most of their time on packets. */
  private static final int TICKS_PER_SLOW_ROUND = 4;

  /** One round moves the estimate of the median by this fraction of itself. */
  private static final int ROUND_STEP_DIVISOR = 16;

  private static final long FORCED_TICK_NANOS = Duration.ofMillis(2).toNanos();

  private final ReadDispatcher dispatcher;
  private final SerialExecutor executor;
  private final MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> type;
  private final boolean forcesFrames;
  private final Duration maxDelay;
  private final Map<IndexId, IndexQueue> queues = new ConcurrentHashMap<>();

  /** One read that may become an item of a frame. Its methods are called in the read's scope. */
  public interface Candidate<Q, R, T> {
    /** Returns the read's item. May be called on any thread. */
    Frame.Item<Q> createItem(boolean coversPlan);

    /** Runs the read without a frame. */
    CompletableFuture<T> readAlone();

    /**
     * Continues the read with the replies to its frame, which cover the plan exactly once (I6).
     *
     * @param waitNanos how long the read waited before the frame was sent
     */
    CompletableFuture<T> continueRead(List<NodeReply<ItemOutcome<R>>> replies, long waitNanos);
  }

  /**
   * @param maxDelay the longest wait of a read for its frame
   * @param forcesFrames whether every read waits for a tick and travels in a frame, for tests
   */
  public FrameBatcher(
      ReadDispatcher dispatcher,
      SerialExecutor executor,
      MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> type,
      Duration maxDelay,
      boolean forcesFrames) {
    this.dispatcher = dispatcher;
    this.executor = executor;
    this.type = type;
    this.maxDelay = maxDelay;
    this.forcesFrames = forcesFrames;
  }

  /**
   * Reads the partitions of {@code plan}, which is one of {@link ReadDispatcher#getPlan}. Must be
   * called from a task of {@code scope}, at most once in each attempt of the read.
   */
  public <T> CompletableFuture<T> readPartitions(
      ReadScope scope, ReadPlan plan, Candidate<Q, R, T> candidate) {
    if (!isWorthAFrame(plan)) {
      return candidate.readAlone();
    }
    FrameMember<Q, R, T> member = new FrameMember<>(scope, candidate, executor.getMonotonicNanos());
    queues.computeIfAbsent(plan.index().id(), _ -> new IndexQueue()).addMember(plan, member);
    return member.getResult();
  }

  /** Returns the shortest time between two frames of a busy index, unless they are full. */
  public static long computeMinTickNanos(Duration maxDelay, int shardCount) {
    return Math.min(maxDelay.toNanos(), MIN_TICK_NANOS_PER_SHARD * shardCount);
  }

  /** Forgets the indices that have been deleted. */
  public void retainIndices(ClusterMap map) {
    queues.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
  }

  private boolean isWorthAFrame(ReadPlan plan) {
    ClusterMap map = dispatcher.getMap();
    // Whether a pending change affects a read depends on the read: see PendingEpochReads.
    if (!map.getFeatureVersion().isAtLeast(FeatureVersion.V6)
        || map.findSchemaChange(plan.index().id()).isPresent()) {
      return false;
    }
    // Reads of only local replicas send no message, and share their barriers anyway.
    NodeId localNode = dispatcher.getTransport().getLocalNodeId();
    for (ReadPlan.Route route : plan.routes()) {
      if (forcesFrames || !route.replicas().contains(localNode)) {
        return true;
      }
    }
    return false;
  }

  /** The reads of one index that wait for the next frame. */
  private final class IndexQueue {
    @GuardedBy("this")
    private List<FrameMember<Q, R, ?>> members = new ArrayList<>();

    /** The plan of {@link #members}, if there are any. */
    @GuardedBy("this")
    private ReadPlan plan;

    /** Identifies the batch that {@link #members} will become. */
    @GuardedBy("this")
    private long batchNumber;

    @GuardedBy("this")
    private long lastSendNanos;

    @GuardedBy("this")
    private boolean isLastInFlight;

    /** The median duration of a batch, within the range that affects the tick. */
    @GuardedBy("this")
    private long roundNanos = USUAL_TICK_NANOS * TICKS_PER_SLOW_ROUND;

    /** The tick that the settings of {@link #plan} prescribe, or 0. */
    @GuardedBy("this")
    private long fixedTickNanos;

    @SuppressWarnings({"NullAway.Init"}) // The plan is set with the first member.
    IndexQueue() {}

    @SuppressWarnings("ReferenceEquality") // There is one plan for each cluster map.
    void addMember(ReadPlan memberPlan, FrameMember<Q, R, ?> member) {
      long nowNanos = member.getArrivalNanos();
      Runnable previousBatch = () -> {};
      Runnable action = () -> {};
      synchronized (this) {
        if (!members.isEmpty() && plan != memberPlan) {
          previousBatch = sealBatch(nowNanos);
        }
        if (plan != memberPlan) {
          fixedTickNanos =
              TimeUnit.MILLISECONDS.toNanos(
                  memberPlan
                      .index()
                      .settings()
                      .getValue(IndexSetting.SEARCH_FRAME_INTERVAL_MILLIS));
        }
        plan = memberPlan;
        members.add(member);
        long remainingNanos =
            forcesFrames
                ? FORCED_TICK_NANOS
                : isLastInFlight ? lastSendNanos + computeTickNanos(nowNanos) - nowNanos : 0;
        if (remainingNanos <= 0 || members.size() == Frame.MAX_ITEM_COUNT) {
          action = sealBatch(nowNanos);
        } else if (members.size() == 1) {
          action = createTimer(remainingNanos);
        }
      }
      previousBatch.run();
      action.run();
    }

    @GuardedBy("this")
    private long computeTickNanos(long nowNanos) {
      return fixedTickNanos > 0
          ? fixedTickNanos
          : Math.clamp(
              roundNanos / TICKS_PER_SLOW_ROUND,
              computeShortestTickNanos(nowNanos),
              maxDelay.toNanos());
    }

    @GuardedBy("this")
    private long computeShortestTickNanos(long nowNanos) {
      if (fixedTickNanos > 0) {
        return fixedTickNanos;
      }
      int shardCount = plan.routes().size();
      long tickNanos = computeMinTickNanos(maxDelay, shardCount);
      ReadDispatcher.CoordinatorRole role = dispatcher.findCoordinatorRole(nowNanos);
      return role == null
          ? tickNanos
          : Math.clamp(
              SHARED_TICK_NANOS_PER_SHARD
                  * shardCount
                  * role.count()
                  / Math.max(1, dispatcher.getMap().getNodes().size()),
              Math.min(tickNanos, MIN_TICK_NANOS_PER_SHARD / 2 * shardCount),
              tickNanos);
    }

    private void recordBatchEnd(long endedNumber, long sendNanos, boolean hasFollowUps) {
      long nowNanos = executor.getMonotonicNanos();
      Runnable action;
      synchronized (this) {
        long stepNanos =
            Long.signum(nowNanos - sendNanos - roundNanos) * roundNanos / ROUND_STEP_DIVISOR;
        roundNanos =
            TICKS_PER_SLOW_ROUND
                * Math.clamp(
                    (roundNanos + stepNanos) / TICKS_PER_SLOW_ROUND,
                    USUAL_TICK_NANOS,
                    Math.max(USUAL_TICK_NANOS, maxDelay.toNanos()));
        boolean isLast = endedNumber == batchNumber - 1;
        if (members.isEmpty()) {
          isLastInFlight &= !isLast;
          return;
        }
        long tickNanos = isLast ? computeShortestTickNanos(nowNanos) : computeTickNanos(nowNanos);
        long remainingNanos = lastSendNanos + tickNanos - nowNanos;
        if (hasFollowUps && remainingNanos <= tickNanos / EARLY_TICK_DIVISOR) {
          action = sealBatch(nowNanos);
        } else if (isLast) {
          action = remainingNanos > 0 ? createTimer(remainingNanos) : sealBatch(nowNanos);
        } else {
          return;
        }
      }
      action.run();
    }

    /**
     * Returns the action that sends the current batch after {@code delayNanos}, if it still waits.
     */
    @GuardedBy("this")
    private Runnable createTimer(long delayNanos) {
      long dueNumber = batchNumber;
      return () -> executor.schedule(Duration.ofNanos(delayNanos), () -> sendIfWaiting(dueNumber));
    }

    private void sendIfWaiting(long dueNumber) {
      Runnable action;
      synchronized (this) {
        if (dueNumber != batchNumber) {
          return;
        }
        action = sealBatch(executor.getMonotonicNanos());
      }
      action.run();
    }

    /** Returns the action that sends the batch. All its reads have begun by now (I5). */
    @GuardedBy("this")
    private Runnable sealBatch(long nowNanos) {
      List<FrameMember<Q, R, ?>> batch = members;
      ReadPlan batchPlan = plan;
      long sealedNumber = batchNumber++;
      members = new ArrayList<>();
      lastSendNanos = nowNanos;

      isLastInFlight = true;
      IntConsumer endListener =
          followUpCount -> {
            recordBatchEnd(
                sealedNumber,
                nowNanos,
                /* hasFollowUps= */ followUpCount >= batchPlan.routes().size());
            if (followUpCount > 0) {
              dispatcher.getCoalescer().flushDueWithin(ReadScope.MAX_FOLLOW_UP_HOLD_NANOS);
            }
          };
      return batch.size() == 1 && !forcesFrames
          ? () -> batch.getFirst().readAlone(() -> endListener.accept(0))
          : () -> new FrameRead<>(dispatcher, type, batchPlan, batch, endListener).start();
    }
  }
}
