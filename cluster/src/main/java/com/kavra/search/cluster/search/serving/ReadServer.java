package com.kavra.search.cluster.search.serving;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.protocol.PartitionCoverage;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.PreparedRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.protocol.ReadResponse.Status;
import com.kavra.search.cluster.search.protocol.ReadTiming;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.shard.ReadableReplica;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves read sub-requests from this node's replicas. For each target it passes the read barrier,
 * takes one snapshot (I5) and works out which partitions that snapshot covers (I6); a {@link
 * ReadHandler} then computes the result.
 *
 * <p>Thread-safe, with no thread of its own: the work up to the handler is done by whichever thread
 * completes the barrier.
 */
public final class ReadServer {
  private static final int MAX_READ_COUNT = 131_072;
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);

  /** Between the queue's target delay and the wait after which an overloaded node drops a task. */
  private static final Duration MAX_LATER_ROUND_QUEUE_DELAY = Duration.ofMillis(35);

  private final Transport transport;
  private final SerialExecutor executor;
  private final Scheduler scheduler;
  private final ClusterMapSource mapSource;
  private final ReadableReplica.Directory replicas;
  private final BarrierTracker barrierTracker = new BarrierTracker();
  private final CoverResolver coverResolver = new CoverResolver();
  private final WorkerProgress workerProgress = new WorkerProgress();
  private final Map<ReadKey, ActiveRead> reads = new ConcurrentHashMap<>();

  /** The {@link ReadRequest#searchId} of each of {@link #reads}. */
  private final Multiset<Long> openSearchIds = ConcurrentHashMultiset.create();

  private final AtomicBoolean sweepScheduled = new AtomicBoolean();
  private volatile int servingPercent = 100;

  private record ReadKey(NodeId coordinator, long requestId) {}

  /** A replica that has passed its barrier, or else the reason why there is none. */
  private record BarrierOutcome(@Nullable ReadableReplica replica, String failure) {}

  public ReadServer(
      Transport transport,
      SerialExecutor executor,
      Scheduler scheduler,
      ClusterMapSource mapSource,
      ReadableReplica.Directory replicas) {
    this.transport = transport;
    this.executor = executor;
    this.scheduler = scheduler;
    this.mapSource = mapSource;
    this.replicas = replicas;
    transport.register(ReadMessages.PROBE, this::handleProbe);
    transport.register(
        ReadMessages.SERVING_PERCENT, (_, _) -> CompletableFuture.completedFuture(servingPercent));
    transport.registerOneWay(ReadMessages.RELEASE, this::releaseReads);
    transport.registerOneWay(ReadMessages.START_BARRIER, this::startBarrier);
  }

  /** Serves the reads of {@code type} with {@code handler}. */
  public <Q, R> void register(
      MessageType<ReadRequest<Q>, ReadResponse<R>> type, ReadHandler<Q, R> handler) {
    transport.register(
        type, (sender, request) -> handleLatestRead(sender, request.requestId(), request, handler));
  }

  /** Like {@link #register}, for reads whose barriers may have passed before they arrive. */
  public <Q, R> void registerPrepared(
      MessageType<PreparedRequest<Q>, ReadResponse<R>> type, ReadHandler<Q, R> handler) {
    transport.register(
        type,
        (sender, prepared) ->
            handleLatestRead(sender, prepared.planningId(), prepared.request(), handler));
  }

  /** Like {@link #register}, for reads of the snapshots that {@code source} keeps. */
  public <Q, R> void registerPointInTime(
      MessageType<PointInTimeRequest<Q>, ReadResponse<R>> type,
      ViewSource source,
      ReadHandler<Q, R> handler) {
    transport.register(
        type,
        (sender, message) ->
            handleRead(
                sender,
                message.request(),
                handler,
                read -> runPhase(read, () -> servePointInTime(read, message, source, handler))));
  }

  /**
   * Runs a further phase of a read that pinned its snapshots with a context of {@code contextType},
   * and renews the lease. Fails with a 503 if the lease has expired.
   */
  public <C, R> CompletableFuture<R> continuePinnedRead(
      NodeId coordinator,
      long requestId,
      Class<C> contextType,
      Function<C, CompletableFuture<R>> phase) {
    ActiveRead read = reads.get(new ReadKey(coordinator, requestId));
    ActiveRead.Pin pin = read == null ? null : read.getPin();
    if (read == null || pin == null) {
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    read.setExpiryNanos(executor.getMonotonicNanos() + ReadMessages.MAX_TIMEOUT.toNanos());
    return runPhase(read, () -> phase.apply(contextType.cast(pin.context())))
        .whenComplete(
            (_, _) -> read.setExpiryNanos(executor.getMonotonicNanos() + pin.lease().toNanos()));
  }

  /** Returns whether this node has too many simple searches to accept another. */
  public boolean shouldReject(boolean toleratesQueueing) {
    return scheduler.shouldShedLoad() && mayReject(toleratesQueueing);
  }

  private boolean mayReject(boolean toleratesQueueing) {
    return !areWorkersStalled()
        && (!toleratesQueueing
            || scheduler.estimateQueueDelayNanos()
                > ReadMessages.MAX_TOLERATED_QUEUE_DELAY.toNanos());
  }

  /**
   * The queue of a shedding node crosses its target delay many times a second. If only a costly
   * level sheds, the first round was not limited by it, so the later one gets no tolerance.
   */
  private boolean toleratesLaterRound(ReadRequest<?> request) {
    return request.isLaterRound()
        && scheduler.isSheddingLoad()
        && scheduler.estimateQueueDelayNanos() <= MAX_LATER_ROUND_QUEUE_DELAY.toNanos();
  }

  /**
   * Asks coordinators for only {@code share}, from 0 to 1, of the reads that another replica can
   * serve.
   */
  public void setServingShare(double share) {
    servingPercent = Math.clamp(Math.round(100 * share), 0, 100);
  }

  /** Returns the number of reads that are in progress or have pinned snapshots. */
  public int getOpenReadCount() {
    return reads.size();
  }

  private <Q, R> CompletableFuture<ReadResponse<R>> handleLatestRead(
      NodeId sender, long planningId, ReadRequest<Q> request, ReadHandler<Q, R> handler) {
    return handleRead(
        sender,
        request,
        handler,
        read -> {
          List<CompletableFuture<BarrierOutcome>> barriers =
              new ArrayList<>(request.targets().size());
          for (ShardTarget target : request.targets()) {
            barriers.add(passBarrier(target, sender, planningId, request.requestId()));
          }
          scheduler.addPendingTasks(barriers.size());
          return Futures.collectAll(barriers)
              .thenCompose(
                  outcomes -> {
                    scheduler.addPendingTasks(-barriers.size());
                    return runPhase(read, () -> serveRead(read, request, outcomes, handler));
                  });
        });
  }

  private <Q, R> CompletableFuture<ReadResponse<R>> servePointInTime(
      ActiveRead read,
      PointInTimeRequest<Q> message,
      ViewSource source,
      ReadHandler<Q, R> handler) {
    List<ShardTarget> targets = message.request().targets();
    source.acquireViews(message.reference(), targets).forEach(read::addView);
    read.finishViews(/* isCoverComplete= */ true);
    List<PartitionCoverage> covers =
        Collections.nCopies(targets.size(), PartitionCoverage.COMPLETE);
    return handler
        .executeRead(read, message.request().body())
        .thenApply(body -> createResponse(read, covers, body));
  }

  /** Admits and registers a read, which {@code starter} then serves. */
  private <Q, R> CompletableFuture<ReadResponse<R>> handleRead(
      NodeId sender,
      ReadRequest<Q> request,
      ReadHandler<Q, R> handler,
      Function<ActiveRead, CompletableFuture<ReadResponse<R>>> starter) {
    releaseReads(sender, request.releasedIds());
    if (areWorkersStalled()) {
      return failAsStalled();
    }
    // A search sends one request for each index, and its earlier ones may have filled the queue.
    boolean isSheddable =
        handler.isSheddable(request.body()) && !openSearchIds.contains(request.searchId());
    int shape = 31 * handler.computeShape(request.body()) + request.indexId().hashCode();
    if (reads.size() >= MAX_READ_COUNT
        || (isSheddable
            && scheduler.shouldShedLoad(shape)
            && mayReject(request.toleratesQueueing())
            && !toleratesLaterRound(request))) {
      return CompletableFuture.completedFuture(createRefusal());
    }
    ActiveRead read =
        new ActiveRead(
            scheduler,
            workerProgress,
            executor,
            request.searchId(),
            /* hasLocalCoordinator= */ sender.equals(transport.getLocalNodeId()),
            request.indexId(),
            new ActiveRead.TaskTraits(shape, request.toleratesQueueing(), handler.precedesQuery()),
            TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis()));
    ReadKey key = new ReadKey(sender, request.requestId());
    openSearchIds.add(request.searchId());
    if (reads.putIfAbsent(key, read) != null) {
      openSearchIds.remove(request.searchId());
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    scheduleSweep();
    return starter
        .apply(read)
        .whenComplete(
            (response, _) -> {
              if (response == null || !response.pinned()) {
                closeRead(key);
              }
            });
  }

  private void startBarrier(NodeId sender, ReadMessages.StartBarrier message) {
    ReadableReplica replica = replicas.findReplica(message.shardId());
    if (replica != null) {
      barrierTracker.awaitBarrier(replica, sender, message.requestId(), message.requestId());
    }
  }

  private CompletableFuture<BarrierOutcome> passBarrier(
      ShardTarget target, NodeId sender, long planningId, long requestId) {
    ReadableReplica replica = replicas.findReplica(target.shardId());
    if (replica == null) {
      return CompletableFuture.completedFuture(new BarrierOutcome(null, "no replica is open"));
    }
    return barrierTracker
        .awaitBarrier(replica, sender, planningId, requestId)
        .handle(
            (_, failure) ->
                failure == null
                    ? new BarrierOutcome(replica, "")
                    : new BarrierOutcome(
                        null, String.valueOf(KavraException.unwrap(failure).getMessage())));
  }

  private <Q, R> CompletableFuture<ReadResponse<R>> serveRead(
      ActiveRead read,
      ReadRequest<Q> request,
      List<BarrierOutcome> outcomes,
      ReadHandler<Q, R> handler) {
    List<PartitionCoverage> covers = new ArrayList<>(outcomes.size());
    boolean coverComplete = true;
    for (int i = 0; i < outcomes.size(); i++) {
      PartitionCoverage cover = openView(read, request, request.targets().get(i), outcomes.get(i));
      if (cover == null) {
        return CompletableFuture.completedFuture(
            createEmptyResponse(Status.STALE_SCHEMA, List.of()));
      }
      covers.add(cover);
      coverComplete &= cover.isComplete();
    }
    read.finishViews(coverComplete);
    if (read.getViews().isEmpty()) {
      return CompletableFuture.completedFuture(createEmptyResponse(Status.ANSWERED, covers));
    }
    return handler
        .executeRead(read, request.body())
        .thenApply(body -> createResponse(read, covers, body));
  }

  /** Adds a view of the target to {@code read}. Returns null if the request's schema is stale. */
  private @Nullable PartitionCoverage openView(
      ActiveRead read, ReadRequest<?> request, ShardTarget target, BarrierOutcome outcome) {
    ReadableReplica replica = outcome.replica();
    if (replica == null) {
      return createFailedCover(target, outcome.failure());
    }
    ShardSnapshot snapshot;
    try {
      snapshot = replica.acquireSnapshot();
    } catch (ReadBarrierException e) {
      return createFailedCover(target, String.valueOf(e.getMessage()));
    }
    if (request.toleratesNextEpoch()
        && snapshot.schema().getOldestServedEpoch() == request.schemaEpoch() + 1) {
      IndexMetadata index = mapSource.getMap().findIndex(request.indexId());
      if (index == null || index.schema().epoch() < request.schemaEpoch()) {
        snapshot.release();
        var _ = mapSource.refreshMap();
        return createFailedCover(
            target, "the cluster map lacks schema epoch " + request.schemaEpoch());
      }
      if (index.schema().epoch() == request.schemaEpoch()
          && snapshot.schema().isReadableSuccessorOf(index.schema())) {
        snapshot = snapshot.withPreviousSchema(index.schema());
      }
    }
    long schemaEpoch = snapshot.schema().epoch();
    if (snapshot.servingState().isSuspended()
        || snapshot.schema().getOldestServedEpoch() > request.schemaEpoch()) {
      snapshot.release();
      return null;
    }
    CoverResolver.Resolution resolution =
        coverResolver.resolve(snapshot.partitions(), target, request.newestGeneration());
    if (resolution.readable().getSize() == 0) {
      snapshot.release();
    } else if (schemaEpoch < request.schemaEpoch()) {
      snapshot.release();
      return createFailedCover(target, "schema epoch " + request.schemaEpoch() + " is not applied");
    } else {
      read.addView(
          new ShardView(
              target.shardId(),
              snapshot.withSchemaOf(request.schemaEpoch()),
              resolution.readable(),
              resolution.wholeShard(),
              /* snapshotOrdinal= */ 0));
    }
    return resolution.cover();
  }

  private PartitionCoverage createFailedCover(ShardTarget target, String reason) {
    return PartitionCoverage.createFailed(
        "shard " + target.shardId() + " on node " + transport.getLocalNodeId() + ": " + reason);
  }

  private <R> ReadResponse<R> createResponse(
      ActiveRead read, List<PartitionCoverage> covers, R body) {
    ActiveRead.Pin pin = read.getPin();
    long nowNanos = executor.getMonotonicNanos();
    if (pin != null) {
      read.setExpiryNanos(nowNanos + pin.lease().toNanos());
    }
    return new ReadResponse<>(
        Status.ANSWERED,
        scheduler.estimateQueueDelayNanos(),
        servingPercent,
        read.computeTiming(nowNanos),
        pin != null,
        covers,
        body);
  }

  private <R> ReadResponse<R> createRefusal() {
    return reads.size() >= MAX_READ_COUNT || scheduler.shouldShedLoad()
        ? createEmptyResponse(Status.OVERLOADED, List.of())
        : new ReadResponse<>(
            Status.OVERLOADED,
            /* queueDelayNanos= */ 0,
            servingPercent,
            ReadTiming.NONE,
            false,
            List.of(),
            null);
  }

  private <R> ReadResponse<R> createEmptyResponse(Status status, List<PartitionCoverage> covers) {
    return new ReadResponse<>(
        status,
        scheduler.estimateQueueDelayNanos(),
        servingPercent,
        ReadTiming.NONE,
        false,
        covers,
        null);
  }

  /** Keeps the snapshots of {@code read} until the future of {@code phase} has completed. */
  private static <T> CompletableFuture<T> runPhase(
      ActiveRead read, Supplier<CompletableFuture<T>> phase) {
    if (!read.tryRetain()) {
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    CompletableFuture<T> result;
    try {
      result = phase.get();
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    }
    return result.handle(
        (value, failure) -> {
          read.release();
          if (failure != null) {
            throw translateFailure(KavraException.unwrap(failure));
          }
          return value;
        });
  }

  /**
   * Makes a failure that only this replica's files cause retryable on another replica. The JVM
   * reports an unreadable page of a mapped file as an {@link InternalError}.
   */
  private static RuntimeException translateFailure(Throwable failure) {
    return failure instanceof DamagedFileException || failure instanceof InternalError
        ? new KavraException(ErrorType.UNAVAILABLE, "a file of the replica is damaged", failure)
        : new CompletionException(failure);
  }

  private CompletableFuture<List<Long>> handleProbe(NodeId sender, List<Long> requestIds) {
    if (areWorkersStalled()) {
      return failAsStalled();
    }
    List<Long> waitingIds = new ArrayList<>();
    for (Long requestId : requestIds) {
      ActiveRead read = reads.get(new ReadKey(sender, requestId));
      if (read == null || !read.isWorking()) {
        waitingIds.add(requestId);
      }
    }
    return CompletableFuture.completedFuture(waitingIds);
  }

  private boolean areWorkersStalled() {
    return workerProgress.isStalled(executor.getMonotonicNanos());
  }

  private <T> CompletableFuture<T> failAsStalled() {
    return CompletableFuture.failedFuture(
        ErrorType.UNAVAILABLE.createException(
            "the search workers of node %s have stalled", transport.getLocalNodeId()));
  }

  private void releaseReads(NodeId sender, List<Long> requestIds) {
    for (long requestId : requestIds) {
      closeRead(new ReadKey(sender, requestId));
    }
  }

  private void closeRead(ReadKey key) {
    ActiveRead read = reads.remove(key);
    if (read != null) {
      openSearchIds.remove(read.getSearchId());
      read.close();
    }
  }

  private void scheduleSweep() {
    if (!sweepScheduled.get() && sweepScheduled.compareAndSet(false, true)) {
      executor.schedule(SWEEP_INTERVAL, this::closeExpiredReads);
    }
  }

  /** Ends the reads whose coordinator has died, or never came back for its pinned snapshots. */
  private void closeExpiredReads() {
    sweepScheduled.set(false);
    long nowNanos = executor.getMonotonicNanos();
    reads.forEach(
        (key, read) -> {
          if (read.isExpired(nowNanos)) {
            closeRead(key);
          }
        });
    closeReadsOverUndoLimit();
    if (!reads.isEmpty()) {
      scheduleSweep();
    }
  }

  /**
   * A shard keeps every value that was overwritten since its oldest open snapshot. The reads of a
   * node may hold as much of those as one request may reserve. Coordinators repeat the reads that
   * end here.
   */
  private void closeReadsOverUndoLimit() {
    record Holder(ReadKey key, ShardId shardId, long undoBytes) {}
    List<Holder> holders = new ArrayList<>();
    reads.forEach(
        (key, read) -> {
          for (ShardView view : read.getFinishedViews()) {
            long undoBytes = view.snapshot().engine().getUndoBytes();
            if (undoBytes > 0) {
              holders.add(new Holder(key, view.shardId(), undoBytes));
            }
          }
        });
    holders.sort(Comparator.comparingLong(Holder::undoBytes));
    Map<ShardId, Long> bytesByShard = new HashMap<>();
    long totalBytes = 0;
    for (Holder holder : holders) {
      totalBytes += holder.undoBytes - bytesByShard.getOrDefault(holder.shardId, 0L);
      bytesByShard.put(holder.shardId, holder.undoBytes);
      if (totalBytes > scheduler.getMemoryBudget().getMaxRequestBytes()) {
        closeRead(holder.key);
      }
    }
  }
}
