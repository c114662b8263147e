package com.kavra.search.transport;

import com.kavra.search.model.NodeId;

/** Receives the messages of one {@link OneWayMessageType}, on an I/O thread. Must not block. */
@FunctionalInterface
public interface OneWayHandler<Q> {
  void handleMessage(NodeId sender, Q message);
}
