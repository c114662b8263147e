package com.kavra.search.transport;

import com.kavra.search.model.NodeId;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Sends typed messages to other nodes and dispatches the messages that they send. Thread-safe.
 *
 * <p>One call delivers its message at most once, and only to the node that it names: a different
 * node at the same address never sees it. Messages may be lost, delayed or reordered. Futures
 * complete, and handlers run, on an I/O thread or one that decodes large messages, so neither may
 * block. A message to the local node is handed to its handler on the calling thread, without
 * serialization.
 */
public interface Transport {
  /** A timeout for which a request to the local node sets no timer. The caller has its own. */
  Duration NO_LOCAL_TIMEOUT = Duration.ofDays(1);

  NodeId getLocalNodeId();

  /**
   * Sends a request. The future fails with the handler's {@code KavraException}, or with a {@link
   * TransportException}, which says whether the handler may have run. If the request cannot be
   * encoded, it fails with the codec's exception.
   */
  <Q, R> CompletableFuture<R> send(
      NodeId node, MessageType<Q, R> type, Q request, Duration timeout);

  /**
   * Like {@link #send(NodeId, MessageType, Object, Duration)}, for a response that may be large.
   * Cancelling the future frees what has arrived of that response.
   *
   * @param responseReserver gets the size of an encoded response of over 64 KB, on an I/O thread,
   *     before that is allocated, and then each further amount that decoding needs. If it throws a
   *     {@code KavraException}, the response is discarded, and the future fails with it. A
   *     transport that encodes nothing does not call it.
   */
  default <Q, R> CompletableFuture<R> send(
      NodeId node,
      MessageType<Q, R> type,
      Q request,
      Duration timeout,
      IntConsumer responseReserver) {
    return send(node, type, request, timeout);
  }

  /**
   * Like {@link #send}, to whichever node listens on {@code address}. For contacting seeds, which
   * may belong to a cluster of an earlier feature version, so every supported release must know
   * {@code type}.
   */
  <Q, R> CompletableFuture<R> sendToAddress(
      InetSocketAddress address, MessageType<Q, R> type, Q request, Duration timeout);

  /** Sends a message that has no response. It is dropped silently if it cannot be sent. */
  <Q> void sendOneWay(NodeId node, OneWayMessageType<Q> type, Q message);

  /**
   * Registers the only handler for {@code type}. Until then, requests of that type fail as not
   * delivered.
   */
  <Q, R> void register(MessageType<Q, R> type, RequestHandler<Q, R> handler);

  /** Registers the only handler for {@code type}. Until then, messages of that type are dropped. */
  <Q> void registerOneWay(OneWayMessageType<Q> type, OneWayHandler<Q> handler);

  /**
   * Records where {@code node} listens. The address may be unresolved. A node that connects to this
   * one announces its own address, so it can be reached before it appears in the cluster map.
   */
  void setAddress(NodeId node, InetSocketAddress address);

  /** Forgets the address of a node that has left the cluster and closes the connections to it. */
  void removeAddress(NodeId node);
}
