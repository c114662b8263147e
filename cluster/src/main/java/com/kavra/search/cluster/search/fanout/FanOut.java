package com.kavra.search.cluster.search.fanout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.search.protocol.PartitionCoverage;
import com.kavra.search.cluster.search.protocol.PointInTimeRequest;
import com.kavra.search.cluster.search.protocol.PreparedRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadRequest;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every partition of a plan exactly once (I6).
 *
 * <p>Each event (a reply, a failure, a stall, the end of a backoff) updates the {@link
 * PendingPartitions}s and then calls {@link #advance}, which sends whatever is needed now. A reply
 * is accepted whole, and only while all its pending sets are open: accepting one reply abandons
 * every other request that shares a pending set with it. Confined to its {@link ReadScope}.
 */
final class FanOut<Q, R> {
  /** Bounds the work of following redirects that are out of date on both sides. */
  private static final int MAX_REDIRECT_COUNT = 64;

  /**
   * Nodes on one host share its cores. An expensive read that ran on dozens of them at once would
   * saturate the host, where no thread priority keeps simple searches fast.
   */
  private static final int MAX_EXPENSIVE_REQUESTS_PER_HOST = 2;

  /** Early hedges are timed from the moment when one request in this many is still in flight. */
  private static final int TRAILING_DIVISOR = 4;

  private final ReadDispatcher dispatcher;
  private final ReadScope scope;
  private final ReadPlan plan;
  private final ReadOperation<Q, R> operation;
  private final CompletableFuture<List<NodeReply<R>>> result = new CompletableFuture<>();

  /** The open pending sets, and settled ones that have not been removed yet. */
  private final List<PendingPartitions> pendingSets = new ArrayList<>();

  private final Map<SubRequest, List<PendingPartitions>> pendingSetsByRequest =
      new LinkedHashMap<>();

  private final List<NodeReply<R>> replies = new ArrayList<>();

  private final List<ReplicaWeight.AbandonedRequest> abandonedRequests = new ArrayList<>(0);
  private boolean planUnchanged = true;

  /** Whether any request has failed, been redirected or been abandoned. */
  private boolean isDisturbed;

  private @Nullable ReadPreparation<Q, R> preparation;

  private @Nullable PendingEpochReads pendingEpochReads;

  private @Nullable TrialRun trial;
  private boolean hasStarted;
  private boolean hasScheduledHedges;

  private @Nullable Backoff backoff;

  private boolean backoffPending;

  private String lastFailure = "no replica responds";

  private record Outgoing(
      SubRequest request,
      List<ShardTarget> targets,
      boolean coversPlan,
      boolean expectsPendingEpoch) {}

  FanOut(ReadDispatcher dispatcher, ReadScope scope, ReadPlan plan, ReadOperation<Q, R> operation) {
    this.dispatcher = dispatcher;
    this.scope = scope;
    this.plan = plan;
    this.operation = operation;
    for (ReadPlan.Route route : plan.routes()) {
      pendingSets.add(new PendingPartitions(route.target(), route.replicas(), null, 0));
    }
  }

  /** Lets the first requests use any barrier that begins from now on. */
  void prepare(MessageType<PreparedRequest<Q>, ReadResponse<R>> type) {
    preparation =
        new ReadPreparation<>(type, dispatcher.getNowNanos(), dispatcher.createRequestId());
  }

  /** Sends the read to one node first. Must precede {@link #start}. */
  void requireTrial() {
    trial = new TrialRun(dispatcher, scope, plan, this::advance);
  }

  void startBarriers() {
    if (preparation != null && !hasStarted) {
      preparation.startBarriers(dispatcher, pendingSets, getAffinityKey());
    }
  }

  CompletableFuture<List<NodeReply<R>>> start() {
    advance();
    hasStarted = true;
    return result;
  }

  private int getAffinityKey() {
    return isWide() && !scope.isExpensive()
        ? ReplicaSelector.COORDINATOR_AFFINITY
        : operation.affinityKey();
  }

  private boolean isWide() {
    return plan.routes().size() >= ReadMessages.MIN_WIDE_READ_SHARD_COUNT;
  }

  private void advance() {
    scope.checkOwnership();
    if (result.isDone() || scope.isClosed()) {
      return;
    }
    pendingSets.removeIf(PendingPartitions::isSettled);
    if (trial != null && trial.hasPassed(pendingSetsByRequest.keySet())) {
      trial = null;
    }
    try {
      assignPendingSets().forEach(this::send);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
      return;
    }
    if (pendingSets.isEmpty()) {
      scope.failIfExpired();

      if (getAffinityKey() == ReplicaSelector.COORDINATOR_AFFINITY) {
        ReplicaWeight.recordFanOut(replies, abandonedRequests, dispatcher.getNowNanos());
      }
      if (pendingEpochReads != null) {
        var _ =
            pendingEpochReads
                .confirmUnpublished()
                .handleAsync(
                    (_, failure) ->
                        failure == null
                            ? !scope.isClosed() && result.complete(replies)
                            : result.completeExceptionally(failure),
                    scope);
      } else if (!scope.isClosed()) {
        result.complete(replies);
      }
    }
  }

  /**
   * Groups the pending sets that need a request by node. Starts a backoff for those that have no
   * node.
   */
  private List<Outgoing> assignPendingSets() {
    ClusterMap map = dispatcher.getMap();
    long nowNanos = dispatcher.getNowNanos();
    Map<PeerState, List<PendingPartitions>> pendingSetsByPeer = new LinkedHashMap<>();
    for (PendingPartitions pendingSet : pendingSets) {
      boolean isRequired = pendingSet.needsRequest();
      boolean isOptional = !isRequired && !pendingSet.isBlocked();
      if (isOptional && !pendingSet.tryBeginStragglerHedge()) {
        continue;
      }
      PeerState peer =
          pendingSet.getRedirectCount() > MAX_REDIRECT_COUNT || !mayTryAnotherReplica(pendingSet)
              ? null
              : dispatcher
                  .getSelector()
                  .selectPeer(pendingSet, getAffinityKey(), pendingSetsByPeer, map, nowNanos);
      if (isOptional && peer != null && peer.getWeight().isSlow()) {
        continue; // The hedge would only add to the load of a second slow node.
      }
      if (peer != null && !peer.isOverloaded(nowNanos)) {
        if (pendingSetsByPeer.containsKey(peer)
            || hasHostCapacity(peer, pendingSetsByPeer.keySet(), map)) {
          pendingSetsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>(1)).add(pendingSet);
        }
      } else if (peer != null && pendingSet.getOutstandingRequests().isEmpty()) {
        dispatcher.updateCredit(plan, /* roundNanos= */ 0);
        throw createOverloadedException(plan);
      } else if (isRequired) {
        startBackoff();
      }
    }
    List<Outgoing> outgoing = new ArrayList<>(pendingSetsByPeer.size());
    for (Map.Entry<PeerState, List<PendingPartitions>> entry : pendingSetsByPeer.entrySet()) {
      for (List<PendingPartitions> sets : groupByEpoch(entry.getValue())) {
        outgoing.add(createRequest(entry.getKey(), sets));
      }
    }
    return outgoing;
  }

  private boolean mayTryAnotherReplica(PendingPartitions pendingSet) {
    return scope.mayTryAnotherReplica(trial != null ? trial.getNodes() : pendingSet.getReplicas());
  }

  private Collection<List<PendingPartitions>> groupByEpoch(List<PendingPartitions> sets) {
    return pendingEpochReads == null
        ? List.of(sets)
        : sets.stream().collect(Collectors.groupingBy(this::expectsPendingEpoch)).values();
  }

  private boolean expectsPendingEpoch(PendingPartitions pendingSet) {
    return pendingEpochReads != null && pendingEpochReads.getSelectedSets().contains(pendingSet);
  }

  private boolean keepsPublishedEpoch() {
    return pendingEpochReads == null || pendingEpochReads.keepsPublishedEpoch();
  }

  /** Throws if a shard has refused the pending epoch too. */
  private void selectPendingEpoch(List<PendingPartitions> refusedSets) {
    if (pendingEpochReads == null) {
      pendingEpochReads =
          new PendingEpochReads(
              scope, dispatcher.getMap(), plan.index(), operation.dependsOnSchema());
    }
    if (!pendingEpochReads.getSelectedSets().addAll(refusedSets)) {
      throw new StaleSchemaException(plan.index());
    }
  }

  /** If not, the pending set waits for the outcome or the stall of a request to that host. */
  private boolean hasHostCapacity(PeerState peer, Set<PeerState> chosenPeers, ClusterMap map) {
    if (!scope.isExpensive()) {
      return true;
    }
    if (trial != null) {
      return chosenPeers.isEmpty()
          && Iterables.all(
              pendingSetsByRequest.keySet(), request -> request.isStalled() || request.isBlocked());
    }
    Stream<PeerState> workingPeers =
        pendingSetsByRequest.keySet().stream()
            .filter(request -> !request.isStalled())
            .map(SubRequest::getPeer);
    return Stream.concat(workingPeers, chosenPeers.stream())
            .filter(other -> map.isSameHost(other.getNodeId(), peer.getNodeId()))
            .count()
        < MAX_EXPENSIVE_REQUESTS_PER_HOST;
  }

  private Outgoing createRequest(PeerState peer, List<PendingPartitions> assignedSets) {
    SubRequest request =
        scope.addRequest(
            peer, dispatcher.createRequestId(), /* isFollowUp= */ false, this::advance);
    pendingSetsByRequest.put(request, assignedSets);
    List<ShardTarget> targets = new ArrayList<>(assignedSets.size());
    boolean hedge = false;

    for (PendingPartitions pendingSet : assignedSets) {
      hedge |= !pendingSet.getOutstandingRequests().isEmpty();
      pendingSet.getOutstandingRequests().add(request);
      targets.add(pendingSet.getTarget());
      peer.recordRequest(pendingSet.getTarget().shardId(), request.getRequestId());
    }
    dispatcher.getMetrics().subRequests().increment();

    if (hedge) {
      scope.recordHedge();
      dispatcher.getMetrics().hedgedSubRequests().increment();
    }
    return new Outgoing(
        request,
        targets,
        planUnchanged && targets.size() == plan.routes().size(),
        expectsPendingEpoch(assignedSets.getFirst()));
  }

  private void send(Outgoing outgoing) {
    SubRequest request = outgoing.request();
    ReadRequest<Q> message =
        new ReadRequest<>(
            request.getRequestId(),
            scope.getSearchId(),
            plan.index().id(),
            plan.index().schema().epoch()
                + (outgoing.expectsPendingEpoch() && !keepsPublishedEpoch() ? 1 : 0),
            /* toleratesNextEpoch= */ outgoing.expectsPendingEpoch() && keepsPublishedEpoch(),
            plan.newestGeneration(),
            Math.max(
                0, TimeUnit.NANOSECONDS.toMillis(scope.getRemainingNanos(request.getStartNanos()))),
            scope.hasCredit(),
            /* isLaterRound= */ false,
            outgoing.targets(),
            request.getPeer().takePendingReleases(),
            operation.bodyFactory().createBody(outgoing.coversPlan()));
    BiConsumer<@Nullable ReadResponse<R>, @Nullable Throwable> handler =
        (response, failure) -> handleOutcome(request, response, failure);
    ReadPlan.PointInTime pointInTime = plan.pointInTime();
    if (pointInTime != null) {
      scope.send(
          request,
          requireNonNull(operation.pointInTimeType()),
          new PointInTimeRequest<>(pointInTime.reference(), message),
          handler);
    } else if (preparation == null || hasStarted) {
      // A later request may follow a redirect, and must see the state that the redirect implies.
      scope.send(request, operation.type(), message, handler);
    } else {
      scope.send(
          request,
          preparation.type(),
          new PreparedRequest<>(preparation.planningId(), message),
          handler);
    }
  }

  private void handleOutcome(
      SubRequest request, @Nullable ReadResponse<R> response, @Nullable Throwable failure) {
    if (!request.tryFinish(response != null && response.pinned())) {
      return;
    }
    try {

      List<SubRequest> abandoned =
          response != null
              ? recordResponse(request, response)
              : recordFailure(request, KavraException.unwrap(requireNonNull(failure)));
      isDisturbed |= response == null || !response.isComplete() || !abandoned.isEmpty();
      abandoned.forEach(scope::releaseRequest);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
    if (pendingSetsByRequest.size() == plan.routes().size() / TRAILING_DIVISOR && isWide()) {
      scheduleEarlyHedges(request.getStartNanos());
    }
    // The usual reply only settles its own pending sets, which gives the others nothing to do.
    if (pendingSetsByRequest.isEmpty() || isDisturbed || scope.isExpensive()) {
      advance();
    }
  }

  /** Hedges the requests that are still in flight a little after most others were answered. */
  private void scheduleEarlyHedges(long startNanos) {
    if (hasScheduledHedges || scope.isExpensive()) {
      return;
    }
    hasScheduledHedges = true;
    StragglerDetector detector = dispatcher.getWatchdog().getStragglerDetector();
    long delayNanos = detector.computeHedgeDelayNanos(dispatcher.getNowNanos() - startNanos);
    if (delayNanos < 0
        || !dispatcher.getSelector().hasSpareTime()
        || dispatcher.getCredit(plan.index().id()).isLimited(dispatcher.getNowNanos())) {
      return;
    }
    dispatcher.schedule(
        Duration.ofNanos(delayNanos),
        () ->
            scope.execute(
                () -> {
                  if (!result.isDone()) {
                    List.copyOf(pendingSetsByRequest.keySet()).stream()
                        .filter(request -> request.getStartNanos() - startNanos < delayNanos)
                        .forEach(detector::hedgeEarly);
                  }
                }));
  }

  /** Returns the requests that the response has made useless. */
  private List<SubRequest> recordResponse(SubRequest request, ReadResponse<R> response) {
    boolean overloaded = response.status() == ReadResponse.Status.OVERLOADED;
    long nowNanos = dispatcher.getNowNanos();
    if (response.body() != null && !scope.isExpensive()) {
      long transitNanos = nowNanos - request.getStartNanos() - response.timing().getTotalNanos();
      dispatcher
          .getSelector()
          .recordDelays(request.getPeer(), transitNanos, response.queueDelayNanos(), nowNanos);
    }
    request.getPeer().recordLoad(response.queueDelayNanos(), overloaded, nowNanos);
    request.getPeer().recordWorkerLoad(response, nowNanos);
    request.getPeer().recordServingPercent(response.servingPercent());
    List<PendingPartitions> requestSets = removeRequest(request);
    if (requestSets.isEmpty()) {
      return List.of(request);
    } else if (response.status() == ReadResponse.Status.STALE_SCHEMA) {
      selectPendingEpoch(requestSets);
      return List.of();
    } else if (overloaded) {
      if (!requestSets.stream().allMatch(this::survivesRejection)) {
        dispatcher.updateCredit(plan, /* roundNanos= */ 0);
        throw createOverloadedException(plan);
      }
      requestSets.forEach(pendingSet -> pendingSet.recordFailure(request.getPeer()));
      return List.of();
    }
    List<SubRequest> abandoned = new ArrayList<>(0);
    List<ReadPlan.Route> routes = new ArrayList<>(requestSets.size());
    for (int i = 0; i < requestSets.size(); i++) {
      PendingPartitions pendingSet = requestSets.get(i);
      PartitionCoverage cover = response.covers().get(i);
      String failure = cover.failure();
      // Another shard of the same request may have caused the refusal of the published epoch.
      if (failure != null
          && pendingEpochReads != null
          && !pendingEpochReads.keepsPublishedEpoch()
          && pendingEpochReads.getSelectedSets().remove(pendingSet)) {
        continue;
      }
      if (failure != null) {
        request.getPeer().markReplicaUnavailable(pendingSet.getTarget().shardId(), nowNanos);
        recordReplicaFailure(pendingSet, request, failure);
        continue;
      }
      settlePendingSet(pendingSet, abandoned);
      routes.add(pendingSet.createRoute(cover));
      if (!cover.reports().isEmpty()) {
        dispatcher.getMetrics().redirects().increment();
        pendingSets.addAll(PartitionRouter.followReports(pendingSet, cover, dispatcher.getMap()));
      }
    }
    R body = response.body();
    if (body != null) {
      if (trial != null) {
        trial.recordAnswer();
      }
      scope.reserveReply(operation.memoryEstimator().applyAsLong(body));
      routes.removeIf(route -> route.target().partitions().getSize() == 0);
      replies.add(
          new NodeReply<>(
              request,
              routes,
              preparation == null ? request.getStartNanos() : preparation.planningNanos(),
              nowNanos - request.getStartNanos(),
              response.timing(),
              body));
    }
    return abandoned;
  }

  /**
   * A rejected hedge leaves the original request. A wide read or one with credit tries the other
   * replicas, because failing would waste the work of its other shards.
   */
  private boolean survivesRejection(PendingPartitions pendingSet) {
    return !pendingSet.getOutstandingRequests().isEmpty()
        || (pendingSet.hasFurtherAttempt() && (scope.hasCredit() || isWide()));
  }

  /** Leaves the pending sets to another replica, or throws if every replica would fail alike. */
  private List<SubRequest> recordFailure(SubRequest request, Throwable failure) {
    List<PendingPartitions> requestSets = removeRequest(request);
    if (trial != null && request.hasRun()) {
      trial.recordLostRequest();
    }
    if (!ReadScope.isRetryable(failure) && !requestSets.isEmpty()) {
      throw KavraException.from(failure);
    }
    for (PendingPartitions pendingSet : requestSets) {
      recordReplicaFailure(pendingSet, request, String.valueOf(failure.getMessage()));
    }
    return List.of();
  }

  private void recordReplicaFailure(
      PendingPartitions pendingSet, SubRequest request, String failure) {
    dispatcher.getMetrics().failovers().increment();
    pendingSet.recordFailure(request.getPeer());
    lastFailure = failure;
    scope.recordReplicaFailure();
  }

  /** Settles {@code pendingSet}, and adds the requests that still carry it to {@code abandoned}. */
  private void settlePendingSet(PendingPartitions pendingSet, List<SubRequest> abandoned) {
    pendingSet.markSettled();
    planUnchanged = false;
    while (!pendingSet.getOutstandingRequests().isEmpty()) {
      SubRequest other = pendingSet.getOutstandingRequests().getLast();
      removeRequest(other);
      abandoned.add(other);
      abandonedRequests.add(
          new ReplicaWeight.AbandonedRequest(
              other.getPeer(), dispatcher.getNowNanos() - other.getStartNanos()));
    }
  }

  /**
   * Detaches {@code request} from its pending sets. Returns them, or none if it was abandoned
   * before.
   */
  private List<PendingPartitions> removeRequest(SubRequest request) {
    List<PendingPartitions> requestSets = pendingSetsByRequest.remove(request);
    if (requestSets == null) {
      return List.of();
    }
    for (PendingPartitions pendingSet : requestSets) {
      pendingSet.getOutstandingRequests().remove(request);
    }
    return requestSets;
  }

  private void startBackoff() {
    if (backoffPending) {
      return;
    }
    if (backoff == null) {
      backoff = new Backoff(dispatcher.getNowNanos());
    }
    Duration delay = backoff.computeNextDelay(dispatcher.getNowNanos());
    if (delay == null && !pendingSets.stream().allMatch(this::mayTryAnotherReplica)) {
      throw UnresponsivePeers.createRefusal();
    } else if (delay == null) {
      throw ErrorType.UNAVAILABLE.createException(
          "not every partition of index [%s] is available: %s",
          plan.index().name(),
          plan.pointInTime() == null ? lastFailure : ReadPlan.PointInTime.UNAVAILABLE_MESSAGE);
    }
    backoffPending = true;
    dispatcher.scheduleWithFreshMap(delay, () -> scope.execute(this::endBackoff));
  }

  private void endBackoff() {
    if (plan.pointInTime() != null) {
      // No change of the map gives the snapshots another node or another schema.
      backoffPending = false;
      removeLostRequests().forEach(scope::releaseRequest);
      if (pendingSets.stream().noneMatch(PendingPartitions::needsRequest)) {
        backoff = null;
      }
      pendingSets.forEach(pendingSet -> pendingSet.resetReplicas(pendingSet.getReplicas()));
      advance();
      return;
    }
    ClusterMap map = dispatcher.getMap();
    IndexMetadata index = map.findIndex(plan.index().id());
    if (index == null || index.schema().epoch() != plan.index().schema().epoch()) {
      result.completeExceptionally(new StaleSchemaException(plan.index()));
      return;
    }
    removeLostRequests().forEach(scope::releaseRequest);
    reroutePendingSets(map);
    advance();
  }

  private List<SubRequest> removeLostRequests() {
    List<SubRequest> lost =
        pendingSetsByRequest.keySet().stream().filter(SubRequest::isLost).toList();
    for (SubRequest request : lost) {
      removeRequest(request);
    }
    return lost;
  }

  private void reroutePendingSets(ClusterMap map) {
    backoffPending = false;
    List<PendingPartitions> waitingSets =
        pendingSets.stream().filter(PendingPartitions::needsRequest).toList();
    if (waitingSets.isEmpty()) {
      backoff = null;
    }
    for (PendingPartitions pendingSet : waitingSets) {
      if (pendingSet.getOutstandingRequests().isEmpty()) {
        settlePendingSet(pendingSet, List.of());
        pendingSets.addAll(
            PartitionRouter.routeByMap(
                pendingSet, map, plan.index().id(), plan.newestGeneration()));
      } else {
        // A stalled request may still answer, so its pending set has to stay.
        pendingSet.resetReplicas(
            PartitionRouter.addKnownReplicas(pendingSet.getLocation(), map).replicas());
      }
    }
  }

  static KavraException createOverloadedException(ReadPlan plan) {
    return new KavraException(
        ErrorType.BUSY, "the nodes that hold index [" + plan.index().name() + "] are overloaded");
  }
}
