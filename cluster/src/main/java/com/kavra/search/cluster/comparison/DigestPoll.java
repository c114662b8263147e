package com.kavra.search.cluster.comparison;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one replica for its digest until it has one or will have none. Confined to the control
 * executor.
 */
final class DigestPoll {
  static final MessageType<DigestRequest, DigestReply> GET_DIGEST =
      MessageType.ofRecords("comparison.get_digest", DigestRequest.class, DigestReply.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(DigestPoll.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** How long a replica may be unreachable, closed, or behind the entry that starts its scan. */
  private static final Duration ABSENCE_TIMEOUT = Duration.ofSeconds(15);

  /** Ends the wait for a replica whose disk hangs during the scan. */
  private static final Duration SCAN_TIMEOUT = Duration.ofHours(6);

  record DigestRequest(ShardId shardId, long comparisonId) {}

  /**
   * {@code digest} and {@code failure} are both null unless the scan has ended.
   *
   * @param unconfirmedCopy see {@link DigestTally}; absent before feature version 5
   */
  record DigestReply(
      boolean isRunning,
      @Nullable ContentDigest digest,
      @Nullable String failure,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean unconfirmedCopy) {
    static final DigestReply ABSENT = new DigestReply(false, null, null, false);

    static DigestReply fromScan(
        @Nullable CompletableFuture<ContentDigest> scan, boolean isUnconfirmedCopy) {
      return scan == null
          ? ABSENT
          : switch (scan.state()) {
            case RUNNING -> new DigestReply(true, null, null, false);
            case SUCCESS -> new DigestReply(false, scan.resultNow(), null, isUnconfirmedCopy);
            case FAILED -> new DigestReply(false, null, scan.exceptionNow().toString(), false);
            case CANCELLED -> ABSENT;
          };
    }
  }

  private final NodeEnvironment environment;
  private final NodeId host;
  private final DigestRequest request;
  private final BooleanSupplier isCancelled;
  private final CompletableFuture<DigestReply> result = new CompletableFuture<>();
  private final long startNanos;
  private long lastRunningNanos;

  DigestPoll(
      NodeEnvironment environment,
      NodeId host,
      DigestRequest request,
      BooleanSupplier isCancelled) {
    this.environment = environment;
    this.host = host;
    this.request = request;
    this.isCancelled = isCancelled;
    startNanos = environment.executor().getMonotonicNanos();
    lastRunningNanos = startNanos;
  }

  /** The result completes on the control executor, and never fails. */
  CompletableFuture<DigestReply> startPolling() {
    sendRequest();
    return result;
  }

  private void sendRequest() {
    var _ =
        environment
            .transport()
            .send(host, GET_DIGEST, request, REQUEST_TIMEOUT)
            .exceptionally(_ -> DigestReply.ABSENT)
            .thenAcceptAsync(this::handleReply, environment.executor());
  }

  private void handleReply(DigestReply reply) {
    long nowNanos = environment.executor().getMonotonicNanos();
    if (reply.isRunning()) {
      lastRunningNanos = nowNanos;
    }
    if (reply.failure() != null) {
      LOGGER.warn(
          "Node {} cannot compute the digest of shard {}: {}",
          host,
          request.shardId(),
          reply.failure());
    }
    if (reply.digest() != null
        || reply.failure() != null
        || isCancelled.getAsBoolean()
        || nowNanos - lastRunningNanos > ABSENCE_TIMEOUT.toNanos()
        || nowNanos - startNanos > SCAN_TIMEOUT.toNanos()) {
      result.complete(reply);
    } else {
      environment.executor().schedule(POLL_INTERVAL, this::sendRequest);
    }
  }
}
