package com.kavra.search.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.aggregation.AggregationAdvisor;
import com.kavra.search.cluster.shard.aggregation.WriteAggregator;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapReservation;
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
 * <p>An entry has a fixed cost of one to two milliseconds of CPU over all replicas, so small
 * entries start a minimum interval apart when writes overlap. They do not wait for the entries in
 * flight, which would add a round trip to a write's latency. An idle shard, or one with a single
 * sequential client, adds no delay. Confined to the writer thread, except for {@link #submitBatch}.
 */
final class WriteBatcher {
  /** Enough for sending, syncing and applying entries to overlap. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;

  /**
   * The multiple of the size limit in a bulk load. The threads that apply an entry take
   * milliseconds to start and to finish. With more, a follower would slow its leader before it is
   * far enough behind to apply later.
   */
  private static final double LOADING_ENTRY_SCALE = 3.5;

  /** Fewer, so that batches accumulate into such entries. */
  private static final int MAX_LOADING_ENTRIES_IN_FLIGHT = 4;

  /** An entry stays below this share of its budget, which small heaps lower. */
  private static final int LOADING_BUDGET_DIVISOR = 8;

  /**
   * With more coordinators than this in an entry, the minimum interval grows in proportion, up to
   * twice. In a wide cluster each has a few writes for every shard, so entries are small.
   */
  private static final int SESSIONS_PER_INTERVAL = 6;

  /** A slow shard has about this many small entries in flight, because each one slows it more. */
  private static final int ENTRIES_PER_LATENCY = 2;

  private static final int MAX_MULTIPLE_OF_MIN_INTERVAL = 3;
  private static final int LATENCY_SMOOTHING_DIVISOR = 16;

  /** The copies that a leader makes of a batch, beside one for each follower. */
  private static final int LEADER_COPY_COUNT = 4;

  /** The messages of one tick of the aggregators arrive within about this time. */
  private static final long AGGREGATOR_WINDOW_NANOS = Duration.ofMillis(3).toNanos();

  /** For this long after an aggregated batch, direct ones wait for the aggregators' next tick. */
  private static final long AGGREGATION_EXPIRY_NANOS = Duration.ofMillis(50).toNanos();

  private static final Duration THROTTLE_CHECK_INTERVAL = Duration.ofMillis(5);

  private static final LeaderReply<BatchResult> NOT_LEADER_REFUSAL =
      new LeaderReply.Failed<>(LeaderReply.Reason.NOT_LEADER, "the replica is not the leader");

  private final ReplicatedGroup<EntryResult> group;
  private final Supplier<ShardEngine> engineSupplier;
  private final Supplier<ShardMetadata> metadataSupplier;
  private final SerialExecutor writerExecutor;
  private final ShardSettings settings;

  private final FlushWait flushWait;
  private final PhaseTimes phaseTimes;
  private final AggregationAdvisor aggregationAdvisor;
  private final Queue<QueuedBatch> queue = new ArrayDeque<>();
  private final Queue<QueuedBatch> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicLong arrivedBytes = new AtomicLong();
  private BooleanSupplier throttle = () -> false;
  private long queuedBytes;
  private final AtomicInteger entriesInFlight = new AtomicInteger();
  private long nextEntryNanos;
  private long meanLatencyNanos;
  private long aggregationEndNanos;
  private boolean doWritesOverlap;
  private volatile boolean isPacing;
  private volatile boolean isClosed;

  private record QueuedBatch(
      WriteBatch batch,
      CompletableFuture<LeaderReply<BatchResult>> reply,
      long arrivalNanos,
      boolean isAggregated) {}

  WriteBatcher(
      ReplicatedGroup<EntryResult> group,
      Supplier<ShardEngine> engineSupplier,
      Supplier<ShardMetadata> metadataSupplier,
      SerialExecutor writerExecutor,
      ShardSettings settings) {
    this.group = group;
    this.engineSupplier = engineSupplier;
    this.metadataSupplier = metadataSupplier;
    this.writerExecutor = writerExecutor;
    this.settings = settings;
    phaseTimes = group.getPhaseTimes();
    nextEntryNanos = writerExecutor.getMonotonicNanos();
    aggregationEndNanos = nextEntryNanos;
    aggregationAdvisor = new AggregationAdvisor(settings.aggregationMode(), nextEntryNanos);
    flushWait =
        new FlushWait(
            writerExecutor,
            () -> !isClosed && group.getStatus().isLeader() && readReplicaHeaps().isBufferFull(),
            this::appendEntries);
  }

  /** Queues {@code batch} for the next entry, or refuses it. The future never fails. */
  CompletableFuture<LeaderReply<BatchResult>> submitBatch(WriteBatch batch, boolean isAggregated) {
    CompletableFuture<LeaderReply<BatchResult>> reply = new CompletableFuture<>();
    long nowNanos = writerExecutor.getMonotonicNanos();
    aggregationAdvisor.recordBatch(batch, nowNanos);
    arrivals.add(new QueuedBatch(batch, reply, nowNanos, isAggregated));
    if (isClosed) {
      // The writer thread may have ended, and an unanswered batch would keep its memory reserved.
      refuseArrivals();
    } else if (arrivedBytes.addAndGet(batch.getSizeBytes()) >= settings.pipelineThresholdBytes() / 2
        || (entriesInFlight.get() < MAX_ENTRIES_IN_FLIGHT && !isPacing)) {
      // The end of an entry or of a pause takes the arrivals, so small ones need not wake the
      // thread.
      writerExecutor.execute(this::appendEntries);
    }
    return reply;
  }

  AggregationAdvisor getAggregationAdvisor() {
    return aggregationAdvisor;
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
    flushWait.runRetryActions();
    refuseArrivals();
  }

  private void refuseArrivals() {
    for (QueuedBatch arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
      arrival.reply().complete(NOT_LEADER_REFUSAL);
    }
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
    LeaderReply<BatchResult> heapRefusal = readReplicaHeaps().findRefusal(batch);
    if (isClosed || !group.getStatus().isLeader()) {
      reply.complete(NOT_LEADER_REFUSAL);
    } else if (metadataSupplier.get().getServingState().isSuspended()) {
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
    } else if (heapRefusal == null) {
      enqueueBatch(arrival);
    } else if (!heapRefusal.equals(ReplicaHeaps.BUFFER_FULL_REFUSAL)
        || !flushWait.tryPostpone(() -> admitBatch(arrival))) {
      reply.complete(heapRefusal);
    }
  }

  /** Several coordinators may send large batches at once, which none of them can account for. */
  private void enqueueBatch(QueuedBatch arrival) {
    long sizeBytes = arrival.batch().getSizeBytes();
    try {
      if (sizeBytes > ReplicaHeaps.MIN_BATCH_LIMIT_BYTES) {
        HeapReservation reservation =
            HeapReservation.reserveBytes(
                (LEADER_COPY_COUNT + group.getFollowerProgress().size()) * sizeBytes);
        arrival.reply().thenRun(reservation::close);
      }
    } catch (KavraException e) {
      arrival.reply().complete(new LeaderReply.Failed<>(LeaderReply.Reason.BUSY, e.getMessage()));
      return;
    }
    if (arrival.isAggregated()) {
      aggregationEndNanos = arrival.arrivalNanos() + AGGREGATION_EXPIRY_NANOS;
    }
    queue.add(arrival);
    queuedBytes += sizeBytes;
  }

  private void appendEntries() {
    admitArrivals();
    long maxEntryBytes = computeMaxEntryBytes();
    int maxEntryCount =
        maxEntryBytes > settings.maxEntryBytes()
            ? MAX_LOADING_ENTRIES_IN_FLIGHT
            : MAX_ENTRIES_IN_FLIGHT;
    while (!queue.isEmpty() && entriesInFlight.get() < maxEntryCount) {
      long remainingNanos = nextEntryNanos - writerExecutor.getMonotonicNanos();
      if (remainingNanos > 0 && shouldAwaitInterval()) {
        pauseAppends(Duration.ofNanos(remainingNanos));
        return;
      }
      long tickNanos = computeNanosUntilEndOfTick();
      if (tickNanos > 0) {
        pauseAppends(Duration.ofNanos(Math.min(tickNanos, AGGREGATOR_WINDOW_NANOS)));
        return;
      }
      if (group.isThrottled() || throttle.getAsBoolean()) {
        pauseAppends(THROTTLE_CHECK_INTERVAL);
        return;
      }
      appendEntry(pollEntryMembers(maxEntryBytes));
    }
  }

  private void appendEntry(List<QueuedBatch> members) {
    ReplicaHeaps heaps = readReplicaHeaps();
    boolean isBufferFull = heaps.isBufferFull();
    WriteBudget budget =
        heaps.createBudget().withEntryVersion(metadataSupplier.get().getFeatureVersion());
    ShardEntry entry =
        new ShardEntry.Writes(
            Math.max(0, writerExecutor.getEpochMillis()),
            isBufferFull,
            isBufferFull ? budget.withFullBuffer() : budget,
            members.stream().map(QueuedBatch::batch).toList());
    entriesInFlight.incrementAndGet();
    long nowNanos = writerExecutor.getMonotonicNanos();
    nextEntryNanos = nowNanos + computeIntervalNanos(members);
    members.forEach(
        member -> phaseTimes.recordDuration(Phase.BATCH_QUEUE, nowNanos - member.arrivalNanos()));
    var _ =
        group
            .appendOnExecutor(entry.encode())
            .whenComplete(
                (result, failure) -> {
                  long latencyNanos = writerExecutor.getMonotonicNanos() - nowNanos;
                  meanLatencyNanos += (latencyNanos - meanLatencyNanos) / LATENCY_SMOOTHING_DIVISOR;
                  finishEntry(members, result, failure);
                });
  }

  /** A large entry is worth its cost. At a fixed depth, entries would grow with the rate. */
  private boolean shouldAwaitInterval() {
    int entryCount = entriesInFlight.get();
    return (doWritesOverlap || entryCount > 0)
        && queuedBytes < (long) Math.max(1, entryCount) * settings.pipelineThresholdBytes();
  }

  /**
   * Returns how long to wait, so that one entry holds the batches of one tick of the aggregators.
   */
  private long computeNanosUntilEndOfTick() {
    long nowNanos = writerExecutor.getMonotonicNanos();
    if (nowNanos - aggregationEndNanos >= 0 || queuedBytes >= settings.maxEntryBytes()) {
      return 0;
    }
    long tickNanos = WriteAggregator.TICK_INTERVAL.toNanos();
    return queue.stream()
        .mapToLong(
            queued ->
                queued.arrivalNanos()
                    - nowNanos
                    + (queued.isAggregated() ? AGGREGATOR_WINDOW_NANOS : tickNanos))
        .min()
        .orElseThrow();
  }

  private long computeIntervalNanos(List<QueuedBatch> members) {
    long sessionCount =
        members.stream()
            .filter(queued -> !queued.isAggregated())
            .mapToLong(queued -> queued.batch().sessionId())
            .distinct()
            .count();
    long minNanos = settings.minEntryInterval().toNanos();
    return Math.max(
        Math.clamp(minNanos * sessionCount / SESSIONS_PER_INTERVAL, minNanos, 2 * minNanos),
        Math.min(meanLatencyNanos / ENTRIES_PER_LATENCY, MAX_MULTIPLE_OF_MIN_INTERVAL * minNanos));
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

  private long computeMaxEntryBytes() {
    if (isClosed || !engineSupplier.get().isBulkLoading()) {
      return settings.maxEntryBytes();
    }
    return Math.clamp(
        readReplicaHeaps().createBudget().indexingBytes() / LOADING_BUDGET_DIVISOR,
        settings.maxEntryBytes(),
        (long) (LOADING_ENTRY_SCALE * settings.maxEntryBytes()));
  }

  private List<QueuedBatch> pollEntryMembers(long maxEntryBytes) {
    List<QueuedBatch> members = new ArrayList<>();
    long entryBytes = 0;
    do {
      QueuedBatch next = queue.remove();
      members.add(next);
      entryBytes += next.batch().getSizeBytes();
    } while (!queue.isEmpty()
        && entryBytes + queue.element().batch().getSizeBytes() <= maxEntryBytes);
    queuedBytes -= entryBytes;
    return members;
  }

  private void finishEntry(
      List<QueuedBatch> members, @Nullable EntryResult result, @Nullable Throwable failure) {
    entriesInFlight.decrementAndGet();
    if (failure instanceof RefusedException refusal
        && refusal.getReason() == RefusedException.Reason.DISK_FULL
        && tryAppendDeletes(members, refusal)) {
      return;
    }
    doWritesOverlap =
        members.size() > 1 || entriesInFlight.get() > 0 || !queue.isEmpty() || !arrivals.isEmpty();
    writerExecutor.execute(this::appendEntries);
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
   * If only some of {@code members} are deletes, which need no disk reserve, appends those and
   * refuses the rest.
   */
  private boolean tryAppendDeletes(List<QueuedBatch> members, RefusedException refusal) {
    List<QueuedBatch> deletes = new ArrayList<>();
    List<QueuedBatch> others = new ArrayList<>();
    members.forEach(member -> (member.batch().hasOnlyDeletes() ? deletes : others).add(member));
    if (deletes.isEmpty() || others.isEmpty()) {
      return false;
    }
    others.forEach(member -> member.reply().complete(LeaderReply.fromFailure(refusal)));
    appendEntry(deletes);
    return true;
  }

  private ReplicaHeaps readReplicaHeaps() {
    return new ReplicaHeaps(
        engineSupplier.get(), group.getStatus().voters(), group.getFollowerProgress());
  }
}
