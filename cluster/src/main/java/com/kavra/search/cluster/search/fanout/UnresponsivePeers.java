package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.TransportException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that ran a sub-request of one read, and then exited or stopped responding. The read may
 * be the cause, so it goes to no third replica of the same partitions. A node counts only if it has
 * answered a probe for the sub-request, which nodes that fail together have not done for a retry.
 * Confined to its {@link ReadScope}.
 */
final class UnresponsivePeers {
  private static final int MAX_SILENCED_COUNT = 2;

  /** The members of a frame read its list from their own scopes. */
  private final List<NodeId> exitedNodes = new CopyOnWriteArrayList<>();

  private boolean hasStalled;

  static KavraException createRefusal() {
    return new SuspectedCrashCauseException(MAX_SILENCED_COUNT);
  }

  /** Adds the nodes that exited while they ran the frame of this read. */
  void addExitedNodes(UnresponsivePeers frame) {
    exitedNodes.addAll(frame.exitedNodes);
  }

  void recordStall() {
    hasStalled = true;
  }

  void recordOutcome(SubRequest request, @Nullable Throwable failure) {
    if (failure != null
        && request.hasRun()
        && KavraException.unwrap(failure) instanceof TransportException error
        && error.getReason() == TransportException.Reason.CONNECTION_LOST) {
      exitedNodes.add(request.getNodeId());
    }
  }

  /** Returns false while the read must wait for a silent node, and throws if none can answer. */
  boolean allowsAnotherReplica(List<NodeId> replicas, Supplier<List<SubRequest>> requestsInFlight) {
    if (!hasStalled && exitedNodes.isEmpty()) {
      return true;
    }
    Set<NodeId> silencedNodes = new HashSet<>(exitedNodes);
    silencedNodes.retainAll(replicas);
    if (silencedNodes.size() >= MAX_SILENCED_COUNT) {
      throw createRefusal();
    }
    for (SubRequest request : requestsInFlight.get()) {
      if (request.hasRun()
          && request.getPeer().isSuspected()
          && replicas.contains(request.getNodeId())) {
        silencedNodes.add(request.getNodeId());
      }
    }
    return silencedNodes.size() < MAX_SILENCED_COUNT;
  }
}
