package com.kavra.search.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On a shard's leader, packs the write batches of all coordinators into log entries.
 *
 * <p>An entry has a fixed cost of one to two milliseconds of CPU over all replicas, so batches wait
 * while one is in flight and then leave together. When writes overlap, small entries are also kept
 * a minimum interval apart. An idle shard, or one with a single sequential client, adds no delay.
 * Entries overlap only when they are large enough to be worth their cost. Confined to the writer
 * thread, except for {@link #submitBatch}.
 */
final class WriteBatcher {
  /** Enough for sending, syncing and applying entries to overlap. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;

  /**
   * With more coordinators than this in an entry, the minimum interval grows in proportion, up to
   * twice. In a wide cluster each has a few writes for every shard, so entries are small.
   */
  private static final int SESSIONS_PER_INTERVAL = 6;

  private static final Duration THROTTLE_CHECK_INTERVAL = Duration.ofMillis(5);

  /**
   * A replica holds a batch in its log, in two decoded forms, in a source record and in its buffer.
   */
  private static final int REPLICA_COPY_COUNT = 6;

  /** A batch of ordinary documents is smaller, and needs no check of the replicas' heaps. */
  private static final int MIN_LARGE_BATCH_BYTES = 2 << 20;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private final ReplicatedGroup<EntryResult> group;
  private final Supplier<ShardEngine> engineSupplier;
  private final BooleanSupplier isIndexDeleted;
  private final SerialExecutor writerExecutor;
  private final ShardSettings settings;
  private final Queue<QueuedBatch> queue = new ArrayDeque<>();
  private final Queue<QueuedBatch> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicLong arrivedBytes = new AtomicLong();
  private BooleanSupplier throttle = () -> false;
  private long queuedBytes;
  private final AtomicInteger entriesInFlight = new AtomicInteger();
  private long lastEntryNanos;
  private volatile boolean isPacing;
  private volatile boolean isClosed;

  private record QueuedBatch(WriteBatch batch, CompletableFuture<LeaderReply<BatchResult>> reply) {}

  WriteBatcher(
      ReplicatedGroup<EntryResult> group,
      Supplier<ShardEngine> engineSupplier,
      BooleanSupplier isIndexDeleted,
      SerialExecutor writerExecutor,
      ShardSettings settings) {
    this.group = group;
    this.engineSupplier = engineSupplier;
    this.isIndexDeleted = isIndexDeleted;
    this.writerExecutor = writerExecutor;
    this.settings = settings;
  }

  /** Queues {@code batch} for the next entry, or refuses it. The future never fails. */
  CompletableFuture<LeaderReply<BatchResult>> submitBatch(WriteBatch batch) {
    CompletableFuture<LeaderReply<BatchResult>> reply = new CompletableFuture<>();
    arrivals.add(new QueuedBatch(batch, reply));
    // The end of an entry or of a pause takes the arrivals, so small ones need not wake the thread.
    if (arrivedBytes.addAndGet(batch.getSizeBytes()) >= settings.pipelineThresholdBytes() / 2
        || (entriesInFlight.get() == 0 && !isPacing)
        || isClosed) {
      writerExecutor.execute(this::appendEntries);
    }
    return reply;
  }

  void setThrottle(BooleanSupplier throttle) {
    this.throttle = throttle;
  }

  /** Refuses the queued batches and all later ones. */
  void close() {
    isClosed = true;
    arrivals.addAll(queue);
    queue.clear();
    queuedBytes = 0;
    admitArrivals();
  }

  private void admitArrivals() {
    arrivedBytes.set(0);
    for (QueuedBatch arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
      admitBatch(arrival);
    }
  }

  private void admitBatch(QueuedBatch arrival) {
    WriteBatch batch = arrival.batch();
    CompletableFuture<LeaderReply<BatchResult>> reply = arrival.reply();
    if (isClosed || !group.getStatus().isLeader()) {
      reply.complete(
          new LeaderReply.Failed<>(LeaderReply.Reason.NOT_LEADER, "the replica is not the leader"));
    } else if (isIndexDeleted.getAsBoolean()) {
      // The replicas are about to close, which would leave the outcome of an entry unknown.
      reply.complete(
          new LeaderReply.Failed<>(LeaderReply.Reason.NOT_LEADER, "the index is deleted"));
    } else if (queuedBytes >= settings.maxQueuedBytes()) {
      reply.complete(
          new LeaderReply.Failed<>(
              LeaderReply.Reason.BUSY,
              "the shard's write queue is at its limit of "
                  + settings.maxQueuedBytes()
                  + " bytes"));
    } else if (engineSupplier.get().isBufferOverrun() && engineSupplier.get().isFlushStalled()) {
      reply.complete(
          new LeaderReply.Failed<>(
              LeaderReply.Reason.BUSY,
              "the node's write buffer is far past its limit, because its flushes or checkpoints do not finish"));
    } else if (!batch.hasColumnUpdate() && isBufferFull()) {
      reply.complete(
          new LeaderReply.Failed<>(LeaderReply.Reason.BUSY, ShardEntry.Writes.BUFFER_FULL_MESSAGE));
    } else if (batch.getSizeBytes() >= MIN_LARGE_BATCH_BYTES
        && batch.getSizeBytes() > computeMaxBatchBytes()) {
      reply.complete(
          new LeaderReply.Failed<>(
              LeaderReply.Reason.BUSY,
              "the free heap on a node of the shard limits a write to %d bytes, got %d"
                  .formatted(
                      Math.max(MIN_LARGE_BATCH_BYTES, computeMaxBatchBytes()),
                      batch.getSizeBytes())));
    } else {
      queue.add(arrival);
      queuedBytes += batch.getSizeBytes();
    }
  }

  private void appendEntries() {
    admitArrivals();
    while (!queue.isEmpty() && entriesInFlight.get() < getPipelineDepth()) {
      if (group.isThrottled() || throttle.getAsBoolean()) {
        pauseAppends(THROTTLE_CHECK_INTERVAL);
        return;
      }
      List<QueuedBatch> members = pollEntryMembers();
      boolean isBufferFull = isBufferFull();
      ShardEntry entry =
          new ShardEntry.Writes(
              Math.max(0, writerExecutor.getEpochMillis()),
              isBufferFull,
              isBufferFull ? createBudget().withFullBuffer() : createBudget(),
              members.stream().map(QueuedBatch::batch).toList());
      entriesInFlight.incrementAndGet();
      lastEntryNanos = writerExecutor.getMonotonicNanos();
      var _ =
          group
              .appendOnExecutor(entry.encode())
              .whenComplete((result, failure) -> finishEntry(members, result, failure));
    }
  }

  private int getPipelineDepth() {
    if (queuedBytes >= settings.pipelineThresholdBytes()) {
      // At a fixed depth, entries and their latency would grow with the rate.
      return (int)
          Math.min(MAX_ENTRIES_IN_FLIGHT, 1 + queuedBytes / settings.pipelineThresholdBytes());
    }
    return isPacing ? 0 : 1;
  }

  /** Continues at once, or at the end of the minimum interval if writes overlap. */
  private void scheduleNextEntry(List<QueuedBatch> finishedBatches) {
    boolean doWritesOverlap = finishedBatches.size() > 1 || !queue.isEmpty() || !arrivals.isEmpty();
    long sessionCount =
        finishedBatches.stream().mapToLong(queued -> queued.batch().sessionId()).distinct().count();
    long minNanos = settings.minEntryInterval().toNanos();
    long intervalNanos =
        Math.clamp(minNanos * sessionCount / SESSIONS_PER_INTERVAL, minNanos, 2 * minNanos);
    long remainingNanos = lastEntryNanos + intervalNanos - writerExecutor.getMonotonicNanos();
    if (doWritesOverlap && remainingNanos > 0) {
      pauseAppends(Duration.ofNanos(remainingNanos));
    }
    writerExecutor.execute(this::appendEntries);
  }

  /** Holds back small entries for {@code delay}, and then continues. */
  private void pauseAppends(Duration delay) {
    if (!isPacing) {
      isPacing = true;
      writerExecutor.schedule(
          delay,
          () -> {
            isPacing = false;
            appendEntries();
          });
    }
  }

  private List<QueuedBatch> pollEntryMembers() {
    List<QueuedBatch> members = new ArrayList<>();
    long entryBytes = 0;
    do {
      QueuedBatch next = queue.remove();
      members.add(next);
      entryBytes += next.batch().getSizeBytes();
    } while (!queue.isEmpty()
        && entryBytes + queue.element().batch().getSizeBytes() <= settings.maxEntryBytes());
    queuedBytes -= entryBytes;
    return members;
  }

  private void finishEntry(
      List<QueuedBatch> members, @Nullable EntryResult result, @Nullable Throwable failure) {
    entriesInFlight.decrementAndGet();
    scheduleNextEntry(members);
    for (int i = 0; i < members.size(); i++) {
      members
          .get(i)
          .reply()
          .complete(
              result instanceof EntryResult.Writes writes
                  ? new LeaderReply.Accepted<>(writes.results().get(i))
                  : LeaderReply.fromFailure(requireNonNull(failure)));
    }
  }

  /**
   * A follower never blocks on its buffer, so the leader stops for the fullest replica. It
   * continues without a minority whose flushes fail or hang.
   */
  private boolean isBufferFull() {
    if (engineSupplier.get().isBufferFull()) {
      return true;
    }
    List<NodeId> voters = group.getStatus().voters();
    int intactVoterCount = 1;
    boolean hasStalledFollower = false;
    for (FollowerProgress follower : group.getFollowerProgress()) {
      if (follower.isBacklogStalled()) {
        hasStalledFollower = true;
      } else if (follower.backlogBytes() > 0) {
        return true;
      } else if (voters.contains(follower.node())) {
        intactVoterCount++;
      }
    }
    return hasStalledFollower && intactVoterCount <= voters.size() / 2;
  }

  /**
   * Returns a budget that fits the replica with the smallest heap, and the one with the fullest.
   */
  private WriteBudget createBudget() {
    long heapBytes = MAX_HEAP_BYTES;
    long columnLimitBytes = engineSupplier.get().getReachedColumnLimitBytes();
    for (FollowerProgress follower : group.getFollowerProgress()) {
      heapBytes = Math.min(heapBytes, follower.maxHeapBytes());
      columnLimitBytes = Math.max(columnLimitBytes, follower.reachedMemoryLimitBytes());
    }
    return WriteBudget.createForHeap(heapBytes)
        .withHeapState(new WriteBudget.HeapState(columnLimitBytes, computeFreeHeapBytes()));
  }

  private long computeMaxBatchBytes() {
    return computeFreeHeapBytes() / REPLICA_COPY_COUNT;
  }

  private long computeFreeHeapBytes() {
    long freeBytes = engineSupplier.get().getFreeHeapBytes();
    for (FollowerProgress follower : group.getFollowerProgress()) {
      freeBytes = Math.min(freeBytes, follower.freeHeapBytes());
    }
    return freeBytes;
  }
}
