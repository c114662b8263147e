package com.kavra.search.cluster.search.serving;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.cluster.search.protocol.ItemOutcome;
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
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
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

  private static final CompletableFuture<Void> NO_WAIT = CompletableFuture.completedFuture(null);

  private final Transport transport;
  private final SerialExecutor executor;
  private final Scheduler scheduler;
  private final ClusterMapSource mapSource;
  private final ReadableReplica.Directory replicas;
  private final BarrierTracker barrierTracker = new BarrierTracker();
  private final CoverResolver coverResolver = new CoverResolver();
  private final WorkerProgress workerProgress = new WorkerProgress();
  private final ReadTable reads;
  private final JitterMeter jitterMeter;
  private final SlowItemMonitor slowItemMonitor;
  private volatile int servingPercent = 100;
  private volatile @Nullable ExternalReads externalReads;

  /**
   * The reads of other nodes that this one runs outside this server. Probes and releases name them
   * too.
   */
  public interface ExternalReads {
    /** Returns false for a read that is unknown, or that waits for an unresponsive node. */
    boolean isWorking(NodeId sender, long requestId);

    void cancelRead(NodeId sender, long requestId);
  }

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
    reads = new ReadTable(executor, scheduler);
    slowItemMonitor = new SlowItemMonitor(executor);
    jitterMeter = new JitterMeter(executor.getMonotonicNanos());
    transport.register(ReadMessages.PROBE, this::handleProbe);
    transport.register(
        ReadMessages.SERVING_PERCENT, (_, _) -> CompletableFuture.completedFuture(servingPercent));
    transport.registerOneWay(ReadMessages.RELEASE, this::handleRelease);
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

  /**
   * Serves each item of the frames of {@code type} with {@code itemHandler}.
   *
   * @param memoryEstimator returns the size of an item's result
   */
  public <Q, R> void registerFrame(
      MessageType<ReadRequest<Frame<Q>>, ReadResponse<List<ItemOutcome<R>>>> type,
      ReadHandler<Q, R> itemHandler,
      ToLongFunction<R> memoryEstimator) {
    FrameExecution.Context<Q, R> context =
        new FrameExecution.Context<>(
            itemHandler,
            memoryEstimator,
            () -> shouldReject(/* hasCredit= */ true),
            slowItemMonitor,
            executor);
    transport.register(
        type,
        (sender, request) ->
            handleLatestRead(
                sender,
                request.requestId(),
                request,
                new FrameExecution<>(context, request.body())));
  }

  /**
   * Completes with the result of a {@linkplain ItemOutcome.Deferred deferred} item. Fails with a
   * 503 if its lease has expired.
   */
  public <R> CompletableFuture<R> awaitDeferredItem(
      NodeId coordinator, long requestId, long executionId, Class<R> resultType) {
    ActiveRead read = reads.findRead(coordinator, requestId);
    CompletableFuture<?> result = read == null ? null : read.findItemResult();
    if (read == null || result == null || read.getArrivalNanos() != executionId) {
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    read.setExpiryNanos(executor.getMonotonicNanos() + ReadMessages.MAX_TIMEOUT.toNanos());
    return result
        .whenComplete(
            (_, failure) -> {
              ActiveRead.Pin pin = read.getPin();
              if (failure == null && pin != null) {
                read.setExpiryNanos(executor.getMonotonicNanos() + pin.lease().toNanos());
              } else {
                read.close();
              }
            })
        .thenApply(resultType::cast);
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
                read -> read.runPhase(() -> servePointInTime(read, message, source, handler))));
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
    ActiveRead read = reads.findRead(coordinator, requestId);
    ActiveRead.Pin pin = read == null ? null : read.getPin();
    if (read == null || pin == null) {
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    read.setExpiryNanos(executor.getMonotonicNanos() + ReadMessages.MAX_TIMEOUT.toNanos());
    return read.runPhase(() -> phase.apply(contextType.cast(pin.context())))
        .whenComplete(
            (_, _) -> read.setExpiryNanos(executor.getMonotonicNanos() + pin.lease().toNanos()));
  }

  /**
   * Returns whether this node has too many simple searches to accept another.
   *
   * @param hasCredit whether credit limits that search, so that only a very long queue does here
   */
  public boolean shouldReject(boolean hasCredit) {
    return scheduler.shouldShedLoad()
        && !areWorkersStalled()
        && (!hasCredit || isQueueFarTooLong());
  }

  /**
   * Counts the arrival of a search whose tasks have {@code shape}, and returns whether to refuse
   * it.
   */
  private boolean shouldRefuseShape(int shape, boolean hasCredit) {
    return scheduler.shouldShedLoad(shape)
        && (!hasCredit || isQueueFarTooLong() || scheduler.isCostlyBacklog(shape));
  }

  private boolean isQueueFarTooLong() {
    return scheduler.estimateQueueDelayNanos() > ReadMessages.MAX_TOLERATED_QUEUE_DELAY.toNanos();
  }

  /**
   * Asks coordinators for only {@code share}, from 0 to 1, of the reads that another replica can
   * serve.
   */
  public void setServingShare(double share) {
    servingPercent = Math.clamp(Math.round(100 * share), 0, 100);
  }

  /**
   * Returns false while this node warms up, is slow or stalled, or refuses even reads with credit.
   */
  public boolean isInFullService() {
    return servingPercent == 100 && !areWorkersStalled() && !shouldReject(/* hasCredit= */ true);
  }

  public JitterMeter getJitterMeter() {
    return jitterMeter;
  }

  public void setExternalReads(ExternalReads newReads) {
    externalReads = newReads;
  }

  /** Returns the number of reads that are in progress or have pinned snapshots. */
  public int getOpenReadCount() {
    return reads.getSize();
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
            ReadableReplica covering =
                handler.needsBarrier() ? null : findCoveringReplica(request, target);
            barriers.add(
                covering != null
                    ? CompletableFuture.completedFuture(new BarrierOutcome(covering, ""))
                    : passBarrier(request, target, sender, planningId));
          }
          int taskCount = barriers.size() * handler.countSearches(request.body());
          scheduler.addPendingTasks(taskCount);
          return Futures.collectAll(barriers)
              .thenCompose(
                  outcomes -> {
                    scheduler.addPendingTasks(-taskCount);
                    return read.runPhase(() -> serveRead(read, request, outcomes, handler));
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
    reads.releaseReads(sender, request.releasedIds());
    if (areWorkersStalled()) {
      return failAsStalled();
    }
    // A search sends one request for each index, and its earlier ones may have filled the queue.
    IndexId indexId = request.indexId();
    if (reads.getSize() >= MAX_READ_COUNT
        || (!reads.hasSearch(request.searchId())
            && handler.shouldRefuse(
                request.body(),
                shape ->
                    shouldRefuseShape(
                        ActiveRead.combineShape(shape, indexId), request.hasCredit())))) {
      return CompletableFuture.completedFuture(createRefusal(request.hasCredit()));
    }
    ActiveRead read =
        new ActiveRead(
            scheduler,
            workerProgress,
            executor,
            request.searchId(),
            /* hasLocalCoordinator= */ sender.equals(transport.getLocalNodeId()),
            request.indexId(),
            new ActiveRead.TaskTraits(
                ActiveRead.combineShape(handler.computeShape(request.body()), indexId),
                request.hasCredit(),
                handler.precedesQuery()),
            TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis()));
    if (!reads.tryAddRead(sender, request.requestId(), read)) {
      return CompletableFuture.failedFuture(ActiveRead.createClosedException());
    }
    return starter
        .apply(read)
        .whenComplete(
            (response, _) -> {
              if (response == null || !response.pinned()) {
                reads.closeRead(sender, request.requestId());
              }
            });
  }

  private void startBarrier(NodeId sender, ReadMessages.StartBarrier message) {
    ReadableReplica replica = replicas.findReplica(message.shardId());
    if (replica != null) {
      barrierTracker.awaitBarrier(replica, sender, message.requestId(), message.requestId());
    }
  }

  /**
   * Returns the replica of {@code target} if its newest snapshot answers all of it. A refusal or a
   * redirect must follow a barrier, or a replica that lags could give it for ever.
   */
  private @Nullable ReadableReplica findCoveringReplica(
      ReadRequest<?> request, ShardTarget target) {
    ReadableReplica replica = replicas.findReplica(target.shardId());
    if (replica == null) {
      return null;
    }
    ShardSnapshot snapshot;
    try {
      snapshot = replica.acquireSnapshot();
    } catch (ReadBarrierException _) {
      return null;
    }
    try {
      return !snapshot.servingState().isSuspended()
              && snapshot.schema().epoch() >= request.schemaEpoch()
              && coverResolver
                  .resolve(snapshot.partitions(), target, request.newestGeneration())
                  .cover()
                  .isComplete()
          ? replica
          : null;
    } finally {
      snapshot.release();
    }
  }

  private CompletableFuture<BarrierOutcome> passBarrier(
      ReadRequest<?> request, ShardTarget target, NodeId sender, long planningId) {
    ReadableReplica replica = replicas.findReplica(target.shardId());
    if (replica == null) {
      return CompletableFuture.completedFuture(new BarrierOutcome(null, "no replica is open"));
    }
    return barrierTracker
        .awaitBarrier(replica, sender, planningId, request.requestId())
        .thenCompose(_ -> awaitFenceEnd(replica, request, target))
        .handle(
            (_, failure) ->
                failure == null
                    ? new BarrierOutcome(replica, "")
                    : new BarrierOutcome(
                        null, String.valueOf(KavraException.unwrap(failure).getMessage())));
  }

  /** Delays a read of a partition that was just fenced. A later snapshot is as fresh. */
  private CompletableFuture<Void> awaitFenceEnd(
      ReadableReplica replica, ReadRequest<?> request, ShardTarget target) {
    CompletableFuture<Void> fenceEnd = replica.getFenceEnd();
    return fenceEnd.isDone() || findCoveringReplica(request, target) != null ? NO_WAIT : fenceEnd;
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
    return mapSource.getMap().getFeatureVersion().isAtLeast(FeatureVersion.V6)
        ? resolution.cover().withCompactEncoding()
        : resolution.cover();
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
    WorkerLoad load = findLoad();
    return new ReadResponse<>(
        Status.ANSWERED,
        scheduler.estimateQueueDelayNanos(),
        load,
        load == null ? 0 : jitterMeter.computeJitterPercent(nowNanos),
        servingPercent,
        read.computeTiming(nowNanos),
        pin != null,
        covers,
        body);
  }

  private @Nullable WorkerLoad findLoad() {
    return mapSource.getMap().getFeatureVersion().isAtLeast(FeatureVersion.V6)
        ? scheduler.getWorkerLoad()
        : null;
  }

  private <R> ReadResponse<R> createRefusal(boolean hasCredit) {
    return reads.getSize() >= MAX_READ_COUNT || shouldReject(hasCredit)
        ? createEmptyResponse(Status.OVERLOADED, List.of())
        : new ReadResponse<>(
            Status.OVERLOADED,
            /* queueDelayNanos= */ 0,
            findLoad(),
            /* jitterPercent= */ 0,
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
        /* load= */ null,
        /* jitterPercent= */ 0,
        servingPercent,
        ReadTiming.NONE,
        false,
        covers,
        null);
  }

  private void handleRelease(NodeId sender, List<Long> requestIds) {
    reads.releaseReads(sender, requestIds);
    ExternalReads external = externalReads;
    if (external != null) {
      requestIds.forEach(requestId -> external.cancelRead(sender, requestId));
    }
  }

  private CompletableFuture<List<Long>> handleProbe(NodeId sender, List<Long> requestIds) {
    if (areWorkersStalled()) {
      return failAsStalled();
    }
    ExternalReads external = externalReads;
    List<Long> waitingIds = new ArrayList<>();
    for (Long requestId : requestIds) {
      ActiveRead read = reads.findRead(sender, requestId);
      if (read == null
          ? external == null || !external.isWorking(sender, requestId)
          : !read.isWorking()) {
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
}
