package com.kavra.search.transport;

import com.kavra.search.model.NodeId;
import java.util.concurrent.CompletableFuture;

/** Answers the requests of one {@link MessageType}. Runs on an I/O thread and must not block. */
@FunctionalInterface
public interface RequestHandler<Q, R> {
  /**
   * Returns the response. A {@code KavraException}, thrown or in the future, reaches the sender
   * intact. Any other failure reaches it as {@link TransportException.Reason#HANDLER_FAILED}.
   */
  CompletableFuture<R> handleRequest(NodeId sender, Q request);
}
