package com.kavra.search.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Notices that this node cannot open connections. It still answers polls, since a response uses the
 * requester's connection, but its votes and acknowledgements reach nobody. Confined to the control
 * executor.
 */
final class OutboundCheck {
  static final MessageType<Boolean, Boolean> PROBE =
      MessageType.ofRecords("membership.probe", Boolean.class, Boolean.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(500);

  /** One failure is also what a pause, or a cut in both directions, leaves behind. */
  private static final int MAX_FAILURE_COUNT = 1;

  private final NodeEnvironment environment;
  private @Nullable NodeId probedNode;
  private int failureCount;
  private boolean isProbing;

  OutboundCheck(NodeEnvironment environment) {
    this.environment = environment;
    environment.transport().register(PROBE, (_, _) -> completedFuture(true));
  }

  /**
   * Probes {@code controller}, which has just sent a poll, and returns false if the last probes of
   * it failed.
   */
  boolean checkLink(NodeId controller) {
    if (!controller.equals(probedNode)) {
      probedNode = controller;
      failureCount = 0;
    }
    if (!isProbing && !controller.equals(environment.getLocalNodeId())) {
      isProbing = true;
      environment
          .transport()
          .send(controller, PROBE, true, PROBE_TIMEOUT)
          .whenCompleteAsync(
              (_, failure) -> {
                failureCount = failure == null ? 0 : failureCount + 1;
                environment.executor().schedule(MIN_PROBE_INTERVAL, () -> isProbing = false);
              },
              environment.executor());
    }
    return failureCount <= MAX_FAILURE_COUNT;
  }
}
