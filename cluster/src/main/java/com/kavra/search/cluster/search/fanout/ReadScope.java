package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The lifetime of one client read: its deadline and all its sub-requests. The scope closes when the
 * read's future completes for any reason, and that cancels what still runs and releases every
 * pinned snapshot. Thread-safe.
 */
public final class ReadScope {
  private final ReadDispatcher dispatcher;
  private final CompletableFuture<?> result;
  private final Duration timeout;
  private final long deadlineNanos;
  private volatile boolean expensive;

  @GuardedBy("this")
  private final List<SubRequest> requests = new ArrayList<>(2);

  ReadScope(ReadDispatcher dispatcher, CompletableFuture<?> result, Duration timeout) {
    this.dispatcher = dispatcher;
    this.result = result;
    this.timeout = timeout;
    deadlineNanos = dispatcher.getNowNanos() + timeout.toNanos();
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
   * Sends the last message of a read to the node that pinned snapshots for {@code pinning}. The
   * node releases them when it has answered.
   *
   * @param stallListener called if the node stops responding or straggles; its reply may still
   *     arrive
   */
  public <Q, R> CompletableFuture<R> sendFollowUp(
      SubRequest pinning, MessageType<Q, R> type, Q message, Runnable stallListener) {
    pinning.markEnded();
    SubRequest request =
        addRequest(
            pinning.getPeer(), pinning.getRequestId(), /* isFollowUp= */ true, stallListener);
    return send(request, type, message).whenComplete((_, _) -> request.tryFinish(false));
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

  /** Exempts the read from early hedging. */
  public void markExpensive() {
    expensive = true;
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
    if (getRemainingNanos() <= 0) {
      result.completeExceptionally(
          ErrorType.UNAVAILABLE.createException(
              "the request did not finish within its timeout of %d ms", timeout.toMillis()));
    }
  }

  long getRemainingNanos() {
    return deadlineNanos - dispatcher.getNowNanos();
  }

  boolean isExpensive() {
    return expensive;
  }

  synchronized SubRequest addRequest(
      PeerState peer, long requestId, boolean isFollowUp, Runnable stallListener) {
    SubRequest request = new SubRequest(peer, requestId, isFollowUp, stallListener);
    requests.add(request);
    return request;
  }

  /** Sends the message of {@code request}, and records what its outcome says about the node. */
  <Q, R> CompletableFuture<R> send(SubRequest request, MessageType<Q, R> type, Q message) {
    PeerState peer = request.getPeer();
    // The margin lets the watchdog report the deadline, so that no node is blamed for it.
    boolean isLocal = dispatcher.getSelector().isLocal(peer);
    long sendNanos = isLocal ? 0 : dispatcher.getNowNanos();
    Duration sendTimeout =
        isLocal
            ? Transport.NO_LOCAL_TIMEOUT
            : Duration.ofNanos(deadlineNanos - sendNanos).plusSeconds(1);
    peer.addOutstandingReads(1);
    CompletableFuture<R> response =
        dispatcher.getTransport().send(peer.getNodeId(), type, message, sendTimeout);
    if (isClosed()) {
      // The scope may have sent its release before the message.
      sendRelease(request);
    }
    return response.whenComplete(
        (_, failure) -> {
          recordOutcome(peer, failure);
          if (failure == null && !expensive && !isLocal) {
            dispatcher.getWatchdog().recordReplyTime(dispatcher.getNowNanos() - sendNanos);
          }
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
        && !dispatcher.getSelector().isLocal(request.getPeer())) {
      request.getPeer().deferRelease(request.getRequestId());
    } else {
      sendRelease(request);
    }
  }

  void releaseAllRequests() {
    List<SubRequest> released;
    synchronized (this) {
      released = List.copyOf(requests);
      requests.clear();
    }
    released.forEach(this::releaseRequest);
  }

  synchronized int getRequestCount() {
    return requests.size();
  }

  synchronized List<SubRequest> getRequestsInFlight() {
    return requests.stream().filter(SubRequest::isInFlight).toList();
  }

  private void sendRelease(SubRequest request) {
    dispatcher
        .getTransport()
        .sendOneWay(request.getNodeId(), ReadMessages.RELEASE, List.of(request.getRequestId()));
  }

  private static void recordOutcome(PeerState peer, @Nullable Throwable failure) {
    peer.addOutstandingReads(-1);
    if (failure == null || !(KavraException.unwrap(failure) instanceof TransportException error)) {
      peer.recordResponse();
    } else if (error.getReason() == TransportException.Reason.UNREACHABLE
        || error.getReason() == TransportException.Reason.CONNECTION_LOST) {
      peer.markSuspected();
    }
  }
}
