package com.kavra.search.cluster.search.fanout;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.PreparedRequest;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lifetime of one client read: its deadline and all its sub-requests. The scope closes when the
 * read's future completes for any reason, and that cancels what still runs and releases every
 * pinned snapshot.
 *
 * <p>The scope is also the executor that owns the read's state. It runs one task at a time, on the
 * thread that finds it idle, so ownership costs no hand-off. The futures that it returns complete
 * in its tasks. {@link #readPartitions} and {@link #sendFollowUp} must be called from one; the
 * other methods are thread-safe.
 */
public final class ReadScope implements Executor {
  /** A node keeps the memory of a reply reserved until the read is released. */
  private static final long MAX_DEFERRED_RELEASE_BYTES = 128 << 10;

  /**
   * By this time a fast network has let a prepared read start, and on a busy connection another
   * read has started its barrier. Either saves a message.
   */
  private static final long BARRIER_START_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** The searches that a node forwards in this time share a packet. */
  private static final long FORWARDING_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  /** The longest wait of a follow-up for those of the other searches of its frame. */
  static final long MAX_FOLLOW_UP_HOLD_NANOS = Duration.ofMillis(4).toNanos();

  /** Longer than the time between two frames of a busy index. */
  private static final long RELEASE_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  private record BarrierStart(FanOut<?, ?> fanOut, long dueNanos) {}

  /** The hold of one attempt of a read on the frame that carries it. */
  interface FrameShare {
    ReadScope getFrameScope();

    /** Ends the hold. Later calls have no effect. */
    void release(boolean needsPromptRelease);
  }

  private final AtomicReference<@Nullable BarrierStart> barrierStart = new AtomicReference<>();
  private final Executor owner = MoreExecutors.newSequentialExecutor(Runnable::run);
  private final MemoryAccount memoryAccount;
  private final ReadDispatcher dispatcher;
  private final CompletableFuture<?> result;
  private final long searchId;
  private final Duration timeout;
  private final long deadlineNanos;
  private final AtomicLong replyBytes = new AtomicLong();
  private final AtomicLong temporaryBytes = new AtomicLong();
  private volatile boolean expensive;
  private volatile boolean hasReplicaFailed;
  private volatile boolean hasHedge;
  private volatile boolean coalescesReleases;
  private volatile boolean isConfirmingMap;
  private volatile boolean needsPromptRelease;
  private final UnresponsivePeers unresponsivePeers = new UnresponsivePeers();
  private volatile boolean hasCredit;
  private volatile @Nullable FrameShare frameShare;

  /** The indices for which the search has been admitted. */
  private final Set<IndexId> admittedIndices = new HashSet<>();

  private final Queue<SearchCredit> heldCredits = new ConcurrentLinkedQueue<>();

  private volatile @Nullable SearchRequest singleIndexSearch;
  private @Nullable Thread ownerThread;
  private boolean holdsFollowUps;
  private int heldFollowUpCount;

  @GuardedBy("this")
  private final List<SubRequest> requests = new ArrayList<>(2);

  /** The index of the first request that was sent after the last moment with none in flight. */
  @GuardedBy("this")
  private int roundStartIndex;

  @GuardedBy("this")
  private int totalRequestCount;

  ReadScope(
      ReadDispatcher dispatcher,
      CompletableFuture<?> result,
      Duration timeout,
      MemoryAccount memoryAccount) {
    this.dispatcher = dispatcher;
    this.result = result;
    searchId = dispatcher.createRequestId();
    this.timeout = timeout;
    deadlineNanos = dispatcher.getNowNanos() + timeout.toNanos();
    this.memoryAccount = memoryAccount;
    memoryAccount.joinGroup(searchId);
  }

  /** Runs {@code task} as the owner of the read. An exception fails the read. */
  @Override
  public void execute(Runnable task) {
    owner.execute(
        () -> {
          ownerThread = Thread.currentThread();
          try {
            task.run();
          } catch (RuntimeException e) {
            result.completeExceptionally(KavraException.from(e));
          } finally {
            ownerThread = null;
          }
        });
  }

  /** Throws unless the caller is a task of this scope. */
  void checkOwnership() {
    checkState(
        Thread.currentThread().equals(ownerThread), "the read's state was used outside its scope");
  }

  /**
   * Takes {@link SearchCredit} for the index of {@code plan}, or throws a 429. Must be called from
   * a task, before the search is compiled. A search is admitted only once.
   */
  public void checkAdmission(ReadPlan plan) {
    checkOwnership();
    if (!ReadDispatcher.takesCredit(plan) || !admittedIndices.add(plan.index().id())) {
      return;
    }
    SearchCredit credit = dispatcher.getCredit(plan.index().id());
    if (!credit.tryAcquireCredit(dispatcher.getNowNanos())) {
      throw FanOut.createOverloadedException(plan);
    }
    hasCredit = true;
    heldCredits.add(credit);
    if (isClosed()) {
      releaseCredits(/* isAnswered= */ false);
    }
  }

  void releaseCredits(boolean isAnswered) {
    for (SearchCredit credit = heldCredits.poll(); credit != null; credit = heldCredits.poll()) {
      credit.releaseCredit(isAnswered);
    }
  }

  /** Throws a 429 while simple searches of an index of this one are refused (P4). */
  public void checkExpensiveAdmission() {
    if (heldCredits.stream().anyMatch(credit -> credit.isLimited(dispatcher.getNowNanos()))) {
      markExpensive();
      throw new KavraException(
          ErrorType.BUSY, "simple searches leave the index no capacity for expensive ones");
    }
  }

  /** See {@link com.kavra.search.cluster.search.protocol.ReadRequest#hasCredit}. */
  boolean hasCredit() {
    return hasCredit;
  }

  /** Makes this scope of a frame as admitted as {@code member}. */
  void inheritCredit(ReadScope member) {
    hasCredit = member.hasCredit;
  }

  /**
   * Declares that the result of the current attempt depends on the schema of its only index through
   * {@code request} alone, or with null that this is unknown. See {@link PendingEpochReads}.
   */
  public void setSingleIndexSearch(@Nullable SearchRequest request) {
    singleIndexSearch = request;
  }

  @Nullable SearchRequest findSingleIndexSearch() {
    return singleIndexSearch;
  }

  /** Holds {@code share} until the current attempt ends. */
  void attachShare(FrameShare share) {
    frameShare = share;
    if (isClosed()) {
      releaseShare();
    }
  }

  /**
   * Takes over what the fan-out of {@code frameScope} has recorded, as if it were this read's own.
   */
  void inheritOutcome(ReadScope frameScope) {
    unresponsivePeers.addExitedNodes(frameScope.unresponsivePeers);
    if (frameScope.hasHedge) {
      hasHedge = true;
    }
    if (frameScope.hasReplicaFailed) {
      hasReplicaFailed = true;
    }
    int frameRequestCount = frameScope.getRequestCount();
    synchronized (this) {
      totalRequestCount += frameRequestCount;
    }
  }

  /** Cancels one item of this scope's frame on every node, and lets the other items continue. */
  void cancelItem(int itemIndex) {
    for (SubRequest request : copyRequests()) {
      if (!request.hasEnded()) {
        sendDelayableRelease(request.createItemReference(itemIndex));
      }
    }
  }

  private synchronized List<SubRequest> copyRequests() {
    return List.copyOf(requests);
  }

  private void releaseShare() {
    FrameShare share = frameShare;
    if (share != null) {
      frameShare = null;
      share.release(needsPromptRelease || expensive);
    }
  }

  /**
   * Runs {@code operation} on every partition of {@code plan}, and of any later generation of its
   * slots, exactly once (I6). The future never completes if the scope closes first.
   */
  public <Q, R> CompletableFuture<List<NodeReply<R>>> readPartitions(
      ReadPlan plan, ReadOperation<Q, R> operation) {
    return new FanOut<>(dispatcher, this, plan, operation).start();
  }

  /**
   * Like {@link #readPartitions(ReadPlan, ReadOperation)}, for an expensive search of {@code
   * shape}. Unless one like it has been answered before, it begins with a {@link TrialRun}.
   */
  public <Q, R> CompletableFuture<List<NodeReply<R>>> readPartitionsWithTrial(
      ReadPlan plan, ReadOperation<Q, R> operation, int shape) {
    FamiliarShapes shapes = dispatcher.getFamiliarShapes();
    FanOut<Q, R> fanOut = new FanOut<>(dispatcher, this, plan, operation);
    if (plan.routes().size() > 1 && !shapes.containsShape(plan.index().id(), shape)) {
      fanOut.requireTrial();
    }
    return fanOut
        .start()
        .thenApply(
            replies -> {
              shapes.addShape(plan.index().id(), shape);
              return replies;
            });
  }

  /**
   * Returns the function that starts {@link #readPartitions}. The replicas' barriers run until it
   * is called, so the result has the writes that were acknowledged before this call.
   */
  public <Q, R> Supplier<CompletableFuture<List<NodeReply<R>>>> prepareRead(
      ReadPlan plan,
      ReadOperation<Q, R> operation,
      MessageType<PreparedRequest<Q>, ReadResponse<R>> preparedType) {
    FanOut<Q, R> fanOut = new FanOut<>(dispatcher, this, plan, operation);
    if (plan.pointInTime() == null) {
      fanOut.prepare(preparedType);
      long nowNanos = dispatcher.getNowNanos();
      if (dispatcher.recordPreparation(nowNanos) > 2 * BARRIER_START_DELAY_NANOS) {
        fanOut.startBarriers(); // No other read is likely to do that in time.
      } else {
        barrierStart.set(new BarrierStart(fanOut, nowNanos + BARRIER_START_DELAY_NANOS));
      }
    }
    return fanOut::start;
  }

  /** Called by the watchdog, whose timer serves all reads. */
  void startDueBarriers(long nowNanos) {
    BarrierStart start = barrierStart.get();
    if (start != null
        && nowNanos - start.dueNanos >= 0
        && barrierStart.compareAndSet(start, null)) {
      execute(start.fanOut::startBarriers);
    }
  }

  /**
   * Sends a message to the node that pinned snapshots for {@code pinning}. They stay pinned.
   *
   * @param stallListener called if the node stops responding or straggles; its reply may still
   *     arrive
   */
  public <Q, R> CompletableFuture<R> sendFollowUp(
      SubRequest pinning, MessageType<Q, R> type, Q message, Runnable stallListener) {
    dispatcher.getMetrics().followUps().increment();
    SubRequest request =
        addRequest(
            pinning.getPeer(), pinning.getRequestId(), /* isFollowUp= */ true, stallListener);
    CompletableFuture<R> response = new CompletableFuture<>();
    heldFollowUpCount++;
    sendCoalesced(
        request,
        type,
        message,
        request.getStartNanos() + (holdsFollowUps ? MAX_FOLLOW_UP_HOLD_NANOS : 0),
        response);
    return response;
  }

  /**
   * Runs {@code step}, and returns the number of follow-ups that it has begun. They stay in the
   * {@link MessageCoalescer} for those of other reads. Must be called from a task.
   */
  int holdFollowUps(Runnable step) {
    holdsFollowUps = true;
    heldFollowUpCount = 0;
    try {
      step.run();
    } finally {
      holdsFollowUps = false;
    }
    return heldFollowUpCount;
  }

  /** Lets the releases of this frame's snapshots and items share the packets of the next frame. */
  void coalesceReleases() {
    coalescesReleases = true;
  }

  /** Creates the message of {@link #forwardRead}. */
  @FunctionalInterface
  public interface ForwardedMessageFactory<Q> {
    Q createMessage(long requestId, long timeoutMillis);
  }

  /**
   * Sends this whole read to {@code nodeId}, which must answer probes and releases for it. The
   * future fails with a 503 if that node stops responding. Must be called from a task.
   *
   * @param failsWithoutProgress whether it also fails, within a budget, if that node reports that
   *     the read waits for a third one
   */
  public <Q, R> CompletableFuture<R> forwardRead(
      NodeId nodeId,
      MessageType<Q, R> type,
      ForwardedMessageFactory<Q> messageFactory,
      boolean failsWithoutProgress) {
    long nowNanos = dispatcher.getNowNanos();
    PeerState peer = dispatcher.getSelector().getPeer(nodeId, nowNanos);
    RepeatBudget budget = dispatcher.getForwardingRepeatBudget();
    budget.recordSubRequest();
    dispatcher.getMetrics().forwardedSearches().increment();
    CompletableFuture<R> response = new CompletableFuture<>();
    SubRequest request =
        addRequest(
            peer,
            dispatcher.createRequestId(),
            /* isFollowUp= */ false,
            () -> {
              if (!response.isDone()
                  && (peer.isSuspected() || (failsWithoutProgress && budget.tryAcquire()))) {
                releaseAllRequests();
                response.completeExceptionally(
                    ErrorType.UNAVAILABLE.createException(
                        "the coordinator on node %s has stalled", nodeId));
              }
            });
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, getRemainingNanos(nowNanos)));
    Q message = messageFactory.createMessage(request.getRequestId(), timeoutMillis);
    sendCoalesced(
        request,
        type,
        message,
        peer.outbox.getLastSendNanos() + FORWARDING_INTERVAL_NANOS,
        response);
    return response;
  }

  /** See {@link MessageCoalescer#addSend}. Completes {@code response} in a task. */
  private <Q, R> void sendCoalesced(
      SubRequest request,
      MessageType<Q, R> type,
      Q message,
      long dueNanos,
      CompletableFuture<R> response) {
    BiConsumer<@Nullable R, @Nullable Throwable> handler =
        (value, failure) -> {
          request.tryFinish(/* pinned= */ false);
          if (failure == null) {
            response.complete(value);
          } else {
            response.completeExceptionally(failure);
          }
        };
    request.setHeld(true);
    dispatcher
        .getCoalescer()
        .addSend(
            request.getPeer().outbox,
            dispatcher.getSelector().isLocal(request.getPeer())
                ? request.getStartNanos()
                : dueNanos,
            () -> {
              request.setHeld(false);
              if (request.isInFlight()) {
                sendMessage(request, type, message, handler);
              }
            },
            request.getStartNanos());
  }

  /**
   * Makes the release of each pinned snapshot a message of its own, because it is costly to keep.
   * Call it before sending, since the read may end before its last reply.
   */
  public void requirePromptRelease() {
    needsPromptRelease = true;
  }

  /** Charges a reply to the read, or throws a 413 or 429. */
  public void reserveReply(long byteCount) {
    if (byteCount > MAX_DEFERRED_RELEASE_BYTES) {
      requirePromptRelease();
    }
    memoryAccount.reserve(byteCount);
    replyBytes.addAndGet(byteCount);
  }

  /** Charges memory to the read until it ends or starts again, or throws a 413 or 429. */
  public void reserveTemporarily(long byteCount) {
    memoryAccount.reserve(byteCount);
    if (temporaryBytes.getAndAdd(byteCount) == 0) {
      runOnClose(() -> memoryAccount.release(temporaryBytes.getAndSet(0)));
    }
  }

  /** Releases the sub-requests and the memory of an attempt whose results will not be used. */
  public void discardAttempt() {
    discardReplies();
    memoryAccount.release(temporaryBytes.getAndSet(0));
  }

  /** Like {@link #discardAttempt}, for a read that keeps what it has reserved temporarily. */
  public void discardReplies() {
    releaseAllRequests();
    hasHedge = false;
    memoryAccount.release(replyBytes.getAndSet(0));
  }

  public MemoryAccount getMemoryAccount() {
    return memoryAccount;
  }

  /** Returns whether a sub-request failed for a reason that another replica need not share. */
  public static boolean isRetryable(Throwable failure) {
    return KavraException.unwrap(failure) instanceof TransportException error
        ? error.getReason() != TransportException.Reason.HANDLER_FAILED
        : KavraException.from(failure).getType() == ErrorType.UNAVAILABLE;
  }

  /** Runs {@code task} on a search worker, unless the scope closes first. */
  public <T> CompletableFuture<T> submitTask(ResumableTask<T> task) {
    CoordinatorTask<T> scheduled = new CoordinatorTask<>(this, task, new CompletableFuture<>());
    dispatcher.getScheduler().submit(scheduled, SearchClass.SIMPLE, 0);
    return scheduled.result();
  }

  /** Like {@link #submitTask}, once {@code prerequisite} has completed on any thread. */
  public <T> CompletableFuture<T> submitTaskAfter(
      CompletableFuture<?> prerequisite, ResumableTask<T> task) {
    // A task that finished at once would otherwise continue the read on the prerequisite's thread.
    return prerequisite.thenComposeAsync(_ -> submitTask(task), this);
  }

  /** Like {@link ReadDispatcher#confirmLatestMap}. A timeout meanwhile counts as unavailability. */
  public CompletableFuture<ClusterMap> confirmLatestMap() {
    isConfirmingMap = true;
    return dispatcher.confirmLatestMap().whenCompleteAsync((_, _) -> isConfirmingMap = false, this);
  }

  /** Must precede a request that repeats one in flight. */
  public void recordHedge() {
    hasHedge = true;
  }

  /** Returns whether the current attempt may hold two replies with the same content. */
  boolean hasHedge() {
    return hasHedge;
  }

  /**
   * Exempts the read from early hedging. It no longer counts against the credit of simple searches.
   */
  public void markExpensive() {
    expensive = true;
    for (SearchCredit credit = heldCredits.poll(); credit != null; credit = heldCredits.poll()) {
      credit.refundCredit();
    }
  }

  /** Runs {@code action} when the scope closes, or now if it is closed. */
  public void runOnClose(Runnable action) {
    result.whenComplete((_, _) -> action.run());
  }

  public boolean isClosed() {
    return result.isDone();
  }

  /** Fails the read if its deadline has passed. */
  void failIfExpired() {
    if (getRemainingNanos(dispatcher.getNowNanos()) <= 0) {
      String reason =
          "the request did not finish within its timeout of " + timeout.toMillis() + " ms";
      result.completeExceptionally(
          isStalled()
              ? new KavraException(ErrorType.UNAVAILABLE, reason)
              : new ReadTimeoutException(reason));
    }
  }

  /** Returns whether a node has failed the read or keeps it waiting. */
  public boolean isStalled() {
    return hasReplicaFailed || isWaitingForAnotherNode();
  }

  /** A request that a replica is working on does not count, since every replica is as slow. */
  private boolean isWaitingForAnotherNode() {
    FrameShare share = frameShare;
    ReadScope frameScope = share == null ? null : share.getFrameScope();
    return isConfirmingMap
        || getRequestsInFlight().stream().anyMatch(SubRequest::isStalled)
        || (frameScope != null && frameScope.isStalled());
  }

  /** Returns whether partitions with {@code replicas} may be read from a further node. */
  boolean mayTryAnotherReplica(List<NodeId> replicas) {
    return unresponsivePeers.allowsAnotherReplica(replicas, this::getRequestsInFlight);
  }

  void recordReplicaFailure() {
    hasReplicaFailed = true;
  }

  long getRemainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  /** See {@link com.kavra.search.cluster.search.protocol.ReadRequest#searchId}. */
  public long getSearchId() {
    return searchId;
  }

  boolean isExpensive() {
    return expensive;
  }

  synchronized SubRequest addRequest(
      PeerState peer, long requestId, boolean isFollowUp, Runnable stallListener) {
    SubRequest request =
        new SubRequest(
            peer,
            requestId,
            dispatcher.getNowNanos(),
            isFollowUp,
            () ->
                execute(
                    () -> {
                      unresponsivePeers.recordStall();
                      stallListener.run();
                    }));
    int index = requests.size() - 1;
    while (index >= roundStartIndex && !requests.get(index).isInFlight()) {
      index--;
    }
    if (index < roundStartIndex) {
      roundStartIndex = requests.size();
    }
    totalRequestCount++;
    requests.add(request);
    return request;
  }

  /** Sends the message of {@code request}, and passes its outcome to {@code handler} in a task. */
  <Q, R> void send(
      SubRequest request,
      MessageType<Q, R> type,
      Q message,
      BiConsumer<@Nullable R, @Nullable Throwable> handler) {
    dispatcher.getCoalescer().flushOutbox(request.getPeer().outbox, request.getStartNanos());
    sendMessage(request, type, message, handler);
  }

  private <Q, R> void sendMessage(
      SubRequest request,
      MessageType<Q, R> type,
      Q message,
      BiConsumer<@Nullable R, @Nullable Throwable> handler) {
    PeerState peer = request.getPeer();
    boolean isLocal = dispatcher.getSelector().isLocal(peer);
    long sendNanos = request.getStartNanos();
    // The margin lets the watchdog report the deadline, so that no node is blamed for it.
    Duration sendTimeout =
        isLocal
            ? Transport.NO_LOCAL_TIMEOUT
            : Duration.ofNanos(deadlineNanos - sendNanos).plusSeconds(1);
    // A follow-up adds little to the queue of its node.
    int addedReadCount = request.isFollowUp() ? 0 : 1;
    peer.addOutstandingReads(addedReadCount);
    ReplyReservation reservation =
        request.createReplyReservation(memoryAccount.getBudget(), searchId);
    CompletableFuture<R> response =
        dispatcher
            .getTransport()
            .send(
                peer.getNodeId(),
                type,
                message,
                sendTimeout,
                byteCount -> {
                  if (byteCount > MAX_DEFERRED_RELEASE_BYTES) {
                    requirePromptRelease();
                  }
                  reservation.reserveBytes(byteCount);
                });
    reservation.attachResponse(response);
    if (isClosed()) {
      // The scope may have sent its release before the message.
      sendRelease(request);
    }
    response.whenComplete(
        (value, failure) -> {
          peer.addOutstandingReads(-addedReadCount);
          recordOutcome(peer, failure);
          if (failure == null && !expensive && !isLocal && !request.isFollowUp()) {
            dispatcher.getWatchdog().recordReplyTime(dispatcher.getNowNanos() - sendNanos);
          }
          execute(
              () -> {
                // The handler reserves the decoded reply, if it keeps it.
                KavraException refusal = reservation.releaseAccount();
                unresponsivePeers.recordOutcome(request, failure);
                handler.accept(value, refusal == null ? failure : refusal);
              });
        });
  }

  /** Cancels {@code request} if it is in flight, and frees the snapshots that it has pinned. */
  void releaseRequest(SubRequest request) {
    SubRequest.State previousState = request.markEnded();
    if (previousState == SubRequest.State.ENDED) {
      return;
    }
    if (previousState == SubRequest.State.PINNED
        && !expensive
        && !needsPromptRelease
        && !dispatcher.getSelector().isLocal(request.getPeer())) {
      request.getPeer().deferRelease(request.getRequestId());
    } else if (previousState == SubRequest.State.PINNED) {
      sendDelayableRelease(request);
    } else {
      sendRelease(request);
    }
  }

  void releaseAllRequests() {
    List<SubRequest> released;
    synchronized (this) {
      released = List.copyOf(requests);
      requests.clear();
      roundStartIndex = 0;
    }
    released.forEach(this::releaseRequest);
    releaseShare();
  }

  /** Returns how many sub-requests the read has sent. */
  public synchronized int getRequestCount() {
    return totalRequestCount;
  }

  /** Returns how many sub-requests were sent since the last moment with none in flight. */
  synchronized int getRoundRequestCount() {
    return requests.size() - roundStartIndex;
  }

  synchronized List<SubRequest> getRequestsInFlight() {
    List<SubRequest> inFlight = new ArrayList<>();
    for (int i = roundStartIndex; i < requests.size(); i++) {
      if (requests.get(i).isInFlight()) {
        inFlight.add(requests.get(i));
      }
    }
    return inFlight;
  }

  private void sendDelayableRelease(SubRequest request) {
    PeerState peer = request.getPeer();
    if (!coalescesReleases || dispatcher.getSelector().isLocal(peer)) {
      sendRelease(request);
      return;
    }
    dispatcher
        .getCoalescer()
        .addSend(
            peer.outbox,
            peer.outbox.getLastSendNanos() + RELEASE_INTERVAL_NANOS,
            () -> sendRelease(request),
            dispatcher.getNowNanos());
  }

  private void sendRelease(SubRequest request) {
    dispatcher
        .getTransport()
        .sendOneWay(request.getNodeId(), ReadMessages.RELEASE, List.of(request.getRequestId()));
  }

  private static void recordOutcome(PeerState peer, @Nullable Throwable failure) {
    if (failure instanceof CancellationException) {
      return;
    }
    if (failure == null || !(KavraException.unwrap(failure) instanceof TransportException error)) {
      peer.recordResponse();
    } else if (error.getReason() == TransportException.Reason.UNREACHABLE
        || error.getReason() == TransportException.Reason.CONNECTION_LOST) {
      peer.markSuspected();
    }
  }
}
