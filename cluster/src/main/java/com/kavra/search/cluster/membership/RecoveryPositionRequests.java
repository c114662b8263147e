package com.kavra.search.cluster.membership;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks for the ends of logs before feature version 5. The receiver reads every unapplied entry for
 * each request, which can take minutes after a reboot. So a request outlives its caller's timeout,
 * the next call takes its answer, and it is repeated only with exponential backoff. Confined to
 * {@code executor}.
 */
final class RecoveryPositionRequests {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);
  private static final long MIN_RESEND_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private record Key(NodeId voter, GroupId groupId) {}

  private static final class PendingRequest {
    final CompletableFuture<LogEnd> answer = new CompletableFuture<>();
    final long startNanos;
    long resendNanos;

    PendingRequest(long startNanos) {
      this.startNanos = startNanos;
      resendNanos = startNanos;
    }
  }

  private final SerialExecutor executor;
  private final ReplicaHost host;
  private final Duration callTimeout;
  private final Map<Key, PendingRequest> requests = new HashMap<>();

  /** {@code callTimeout} also bounds how long an answer waits for the next call. */
  RecoveryPositionRequests(SerialExecutor executor, ReplicaHost host, Duration callTimeout) {
    this.executor = executor;
    this.host = host;
    this.callTimeout = callTimeout;
  }

  /** Thread-safe. */
  CompletableFuture<LogEnd> fetchLogEnd(NodeId voter, GroupId groupId) {
    return CompletableFuture.completedFuture(new Key(voter, groupId))
        .thenComposeAsync(this::awaitAnswer, executor);
  }

  private CompletableFuture<LogEnd> awaitAnswer(Key key) {
    long nowNanos = executor.getMonotonicNanos();
    PendingRequest request = requests.computeIfAbsent(key, _ -> new PendingRequest(nowNanos));
    if (!request.answer.isDone() && nowNanos - request.resendNanos >= 0) {
      request.resendNanos =
          nowNanos + Math.max(MIN_RESEND_DELAY_NANOS, nowNanos - request.startNanos);
      sendRequest(key, request);
    }
    CompletableFuture<LogEnd> result = request.answer.copy();
    executor.schedule(
        callTimeout,
        () ->
            result.completeExceptionally(
                new TransportException(
                    TransportException.Reason.TIMEOUT,
                    "no log position of %s within %s".formatted(key.groupId(), callTimeout))));
    return result.whenComplete(
        (_, _) -> {
          if (request.answer.isDone()) {
            requests.remove(key, request);
          }
        });
  }

  private void sendRequest(Key key, PendingRequest request) {
    var _ =
        host.fetchRecoveryPosition(key.voter(), key.groupId(), REQUEST_TIMEOUT)
            .whenCompleteAsync(
                (end, failure) -> {
                  if (failure == null) {
                    request.answer.complete(end);
                  } else {
                    request.answer.completeExceptionally(failure);
                  }
                  executor.schedule(callTimeout, () -> requests.remove(key, request));
                },
                executor);
  }
}
