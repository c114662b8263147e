package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.TransportException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that got one change of a definition, and then exited or stopped responding. The change
 * may be the cause, so it goes to no third controller. Confined to the control executor.
 */
final class SilencedControllers {
  private static final int MAX_SILENCED_COUNT = 2;

  private final Set<NodeId> exitedNodes = new HashSet<>();

  /** Includes {@link #exitedNodes}. */
  private final Set<NodeId> silencedNodes = new HashSet<>();

  /**
   * Throws once two nodes have exited. A sender that is cut off gets a timeout from every node, so
   * that counts only if the node {@code isController}.
   */
  void recordOutcome(NodeId node, boolean isController, @Nullable Throwable failure) {
    if (failure == null || !(KavraException.unwrap(failure) instanceof TransportException error)) {
      return;
    }
    if (error.getReason() == TransportException.Reason.CONNECTION_LOST) {
      exitedNodes.add(node);
      silencedNodes.add(node);
    } else if (error.getReason() == TransportException.Reason.TIMEOUT && isController) {
      silencedNodes.add(node);
    }
    if (exitedNodes.size() >= MAX_SILENCED_COUNT) {
      throw createRefusal();
    }
  }

  /**
   * Returns whether {@code node} may get the change. Throws if not, and it {@code isController}.
   */
  boolean allowsSending(NodeId node, boolean isController) {
    if (silencedNodes.size() < MAX_SILENCED_COUNT || silencedNodes.contains(node)) {
      return true;
    }
    if (isController) {
      throw createRefusal();
    }
    return false;
  }

  /** Clients repeat a 503, which would pass the change on. */
  private static KavraException createRefusal() {
    return ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
        "%d controllers stopped responding while they had the change, which may be the cause; it may have taken effect, and was not sent to another one",
        MAX_SILENCED_COUNT);
  }
}
