package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.search.protocol.Frame;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.GroupLimitException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads that this node coordinates: gives each a {@link ReadScope}, and starts it again if
 * it was based on an out-of-date definition of an index. Thread-safe.
 */
public final class ReadDispatcher {
  private static final int MAX_ACTIVE_READ_COUNT = 16_384;
  private static final long ROLE_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private final Transport transport;
  private final SerialExecutor executor;
  private final Scheduler scheduler;
  private final ClusterMapSource mapSource;
  private final ReplicaSelector selector;
  private final Watchdog watchdog;
  private final MessageCoalescer coalescer;
  private final RepeatBudget forwardingRepeatBudget = new RepeatBudget();
  private volatile @Nullable CoordinatorRole role;
  private final FanOutMetrics metrics = new FanOutMetrics();

  private final FamiliarShapes familiarShapes = new FamiliarShapes();
  private final AtomicLong nextRequestId;
  private final AtomicLong lastPreparationNanos = new AtomicLong();
  private final AtomicInteger activeReadCount = new AtomicInteger();
  private final Map<IndexId, CachedPlan> plans = new ConcurrentHashMap<>();
  private final Map<IndexId, SearchCredit> credits = new ConcurrentHashMap<>();

  /** A read, from the resolution of index names to its answer. It may be started several times. */
  @FunctionalInterface
  public interface Read<T> {
    /**
     * Starts the read with the definitions of {@code map}, in a task of {@code scope}. May throw a
     * {@code KavraException}.
     */
    CompletableFuture<T> start(ReadScope scope, ClusterMap map);
  }

  /** This node is the one at {@code rank} of {@code count} that coordinate forwarded searches. */
  record CoordinatorRole(int rank, int count, long expiryNanos) {}

  private record CachedPlan(ClusterMap map, ReadPlan plan) {}

  public ReadDispatcher(
      Transport transport,
      SerialExecutor executor,
      Scheduler scheduler,
      ClusterMapSource mapSource,
      RandomGenerator random) {
    this.transport = transport;
    this.executor = executor;
    this.scheduler = scheduler;
    this.mapSource = mapSource;
    selector = new ReplicaSelector(transport, executor, scheduler, this::findCoordinatorRole);
    watchdog = new Watchdog(transport, executor);
    coalescer = new MessageCoalescer(executor);
    // Random, so that the ids of a restarted node do not name reads that peers still hold.
    nextRequestId = new AtomicLong(Frame.computeFrameRequestId(random.nextLong()));
    mapSource.addListener(
        map -> {
          selector.recordMap(map);
          plans.clear();
          credits.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
        });
  }

  /** Runs {@code read} with a memory account that ends with it. */
  public <T> CompletableFuture<T> runRead(Duration timeout, Read<T> read) {
    MemoryAccount memoryAccount = scheduler.getMemoryBudget().openAccount();
    CompletableFuture<T> result = runRead(timeout, memoryAccount, read);
    result.whenComplete((_, _) -> memoryAccount.close());
    return result;
  }

  /**
   * Runs {@code read}, and charges its replies to {@code memoryAccount}. Cancelling the returned
   * future cancels the read on every node.
   */
  public <T> CompletableFuture<T> runRead(
      Duration timeout, MemoryAccount memoryAccount, Read<T> read) {
    if (activeReadCount.incrementAndGet() > MAX_ACTIVE_READ_COUNT) {
      activeReadCount.decrementAndGet();
      return CompletableFuture.failedFuture(
          ErrorType.BUSY.createException(
              "the node already coordinates %d reads", MAX_ACTIVE_READ_COUNT));
    }
    Execution<T> execution = new Execution<>(read, timeout, memoryAccount);
    execution.result.whenComplete(
        (_, failure) -> {
          activeReadCount.decrementAndGet();
          execution.scope.releaseCredits(/* isAnswered= */ failure == null);
          execution.scope.releaseAllRequests();
        });
    watchdog.watchScope(execution.scope);
    execution.start();
    return execution.result;
  }

  /** Returns the plan that covers all of {@code index}, computed once for each map. */
  public ReadPlan getPlan(ClusterMap map, IndexMetadata index) {
    CachedPlan cached = plans.get(index.id());
    if (cached == null || cached.map() != map) {
      cached = new CachedPlan(map, ReadPlan.createForIndex(map, index));
      plans.put(index.id(), cached);
    }
    return cached.plan();
  }

  /** Returns whether {@code nodeId} has stopped answering this node's reads. */
  public boolean isSuspected(NodeId nodeId) {
    return selector.getPeer(nodeId, getNowNanos()).isSuspected();
  }

  /** Returns whether {@code nodeId} answers, and otherwise checks whether it has recovered. */
  public boolean isResponsive(NodeId nodeId) {
    long nowNanos = getNowNanos();
    PeerState peer = selector.getPeer(nodeId, nowNanos);
    if (peer.isSuspected()) {
      selector.probeForRecovery(peer, nowNanos);
    }
    return !peer.isSuspected() && getMap().isReachable(nodeId);
  }

  /**
   * Records that another node has chosen this one as the coordinator at {@code rank} of {@code
   * count}.
   */
  public void recordCoordinatorRole(int rank, int count) {
    long nowNanos = getNowNanos();
    CoordinatorRole current = role;
    // Renewed rarely, so that nodes with different maps do not change the replicas of each frame.
    if (current == null || current.expiryNanos - nowNanos < ROLE_LIFETIME_NANOS / 2) {
      role = new CoordinatorRole(rank, count, nowNanos + ROLE_LIFETIME_NANOS);
    }
  }

  /** Returns null unless other nodes have recently forwarded searches to this one. */
  @Nullable CoordinatorRole findCoordinatorRole(long nowNanos) {
    CoordinatorRole current = role;
    return current != null && nowNanos - current.expiryNanos < 0 ? current : null;
  }

  MessageCoalescer getCoalescer() {
    return coalescer;
  }

  RepeatBudget getForwardingRepeatBudget() {
    return forwardingRepeatBudget;
  }

  public FanOutMetrics getMetrics() {
    return metrics;
  }

  /** Returns whether the searches of {@code plan} take credit. One shard wastes no other's work. */
  public static boolean takesCredit(ReadPlan plan) {
    return plan.routes().size() > 1;
  }

  /** Returns whether a search of {@code indexId} could start. Otherwise the caller refuses it. */
  public boolean hasCredit(IndexId indexId) {
    return getCredit(indexId).hasCredit(getNowNanos());
  }

  /** Adjusts the credit for {@code indexId} to the replies to one query or frame. */
  public void recordRound(IndexId indexId, List<? extends NodeReply<?>> replies) {
    CachedPlan cached = plans.get(indexId);
    if (cached != null) {
      long roundNanos = 0;
      for (NodeReply<?> reply : replies) {
        roundNanos = Math.max(roundNanos, reply.roundTripNanos() - reply.timing().queueNanos());
      }
      updateCredit(cached.plan(), roundNanos);
    }
  }

  /** Adjusts the credit for the index of {@code plan} to the loads that its replicas report. */
  void updateCredit(ReadPlan plan, long roundNanos) {
    if (takesCredit(plan)) {
      long nowNanos = getNowNanos();
      getCredit(plan.index().id())
          .updateRate(
              roundNanos,
              strictness -> ReportedLoads.collectLoads(plan, selector, strictness, nowNanos),
              nowNanos);
    }
  }

  /**
   * Returns the highest {@link WorkerLoad#busyPercent} of a shard that this node has just searched.
   */
  public int findHighestBusyPercent() {
    var strictness = new ReportedLoads.Strictness(/* severity= */ 1, /* maxBurstNanos= */ 0);
    return plans.values().stream()
        .filter(cached -> takesCredit(cached.plan()))
        .map(
            cached ->
                ReportedLoads.collectLoads(cached.plan(), selector, strictness, getNowNanos()))
        .mapToInt(loads -> loads.highest().busyPercent())
        .max()
        .orElse(0);
  }

  SearchCredit getCredit(IndexId indexId) {
    SearchCredit credit = credits.get(indexId);
    return credit != null
        ? credit
        : credits.computeIfAbsent(indexId, _ -> new SearchCredit(getNowNanos()));
  }

  /** Asks for a newer map, and runs {@code task} after {@code delay} whether or not one came. */
  void scheduleWithFreshMap(Duration delay, Runnable task) {
    mapSource.refreshMap();
    executor.schedule(delay, task);
  }

  /** See {@link ClusterMapSource#confirmLatestMap}. */
  public CompletableFuture<ClusterMap> confirmLatestMap() {
    return mapSource.confirmLatestMap();
  }

  /** Returns an id that no other sub-request of this node has. */
  public long createRequestId() {
    return nextRequestId.getAndAdd(Frame.REQUEST_ID_STRIDE);
  }

  SerialExecutor.ScheduledTask schedule(Duration delay, Runnable task) {
    return executor.schedule(delay, task);
  }

  FamiliarShapes getFamiliarShapes() {
    return familiarShapes;
  }

  long getNowNanos() {
    return executor.getMonotonicNanos();
  }

  public ClusterMap getMap() {
    return mapSource.getMap();
  }

  Transport getTransport() {
    return transport;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Records that a read was prepared, and returns the time since the previous one. */
  long recordPreparation(long nowNanos) {
    return nowNanos - lastPreparationNanos.getAndSet(nowNanos);
  }

  Watchdog getWatchdog() {
    return watchdog;
  }

  ReplicaSelector getSelector() {
    return selector;
  }

  /** The successive starts of one read. They never overlap, and futures order them. */
  private final class Execution<T> {
    private final Read<T> read;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final ReadScope scope;
    private boolean mapRefreshed;
    private boolean wasRepeatedAfterHedge;
    private @Nullable Backoff backoff;

    Execution(Read<T> read, Duration timeout, MemoryAccount memoryAccount) {
      this.read = read;
      scope = new ReadScope(ReadDispatcher.this, result, timeout, memoryAccount);
    }

    void start() {
      scope.execute(this::runAttempt);
    }

    private void runAttempt() {
      if (scope.isClosed()) {
        return;
      }
      ClusterMap map = getMap();
      try {
        read.start(scope, map)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    handleFailure(KavraException.from(failure), map);
                  }
                });
      } catch (RuntimeException e) {
        handleFailure(KavraException.from(e), map);
      }
    }

    private void handleFailure(KavraException failure, ClusterMap usedMap) {
      if (failure instanceof StaleSchemaException
          || failure instanceof RetentionCheck.RetentionExceededException) {
        retryAfterSchemaChange(failure);
      } else if (mayDependOnMap(failure.getType()) && !mapRefreshed) {
        retryIfMapChanges(scope.confirmLatestMap(), usedMap, failure);
      } else if (failure.getType() == ErrorType.TOO_LARGE && scope.hasHedge()) {
        retryWithoutEarlyHedges(failure);
      } else {
        result.completeExceptionally(failure);
      }
    }

    /** A 413 is final, so the duplicate work and reply of a hedge must not be its cause. */
    private void retryWithoutEarlyHedges(KavraException failure) {
      if (wasRepeatedAfterHedge) {
        result.completeExceptionally(
            failure instanceof GroupLimitException
                ? new KavraException(
                    ErrorType.BUSY,
                    "the node has no memory for the replies of a stalled replica and of its substitute; retry later")
                : failure);
        return;
      }
      wasRepeatedAfterHedge = true;
      scope.discardAttempt();
      scope.markExpensive();
      start();
    }

    /** A newer map may have the index, a field, a higher limit, or an alias that allows the key. */
    private static boolean mayDependOnMap(ErrorType type) {
      return type == ErrorType.INDEX_NOT_FOUND
          || type == ErrorType.FORBIDDEN
          || type.getHttpStatus() == 400;
    }

    private void retryIfMapChanges(
        CompletableFuture<ClusterMap> refresh, ClusterMap usedMap, KavraException failure) {
      mapRefreshed = true;
      scope.discardAttempt();
      refresh.whenComplete(
          (_, refreshFailure) -> {
            if (getMap().getVersion() > usedMap.getVersion()) {
              mapRefreshed = refreshFailure == null;
              start();
            } else {
              result.completeExceptionally(
                  refreshFailure == null ? failure : KavraException.from(refreshFailure));
            }
          });
    }

    private void retryAfterSchemaChange(KavraException failure) {
      scope.discardAttempt();
      if (backoff == null) {
        backoff = new Backoff(getNowNanos());
      }
      Duration delay = backoff.computeNextDelay(getNowNanos());
      if (delay == null) {
        result.completeExceptionally(failure);
      } else {
        scheduleWithFreshMap(delay, this::start);
      }
    }
  }
}
