package com.kavra.search.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * A transport that exchanges no message with expelled nodes, except to tell them that they are.
 * Thread-safe.
 */
public final class FencedTransport implements Transport {
  private static final MessageType<Boolean, Boolean> EXPULSION_NOTICE =
      MessageType.ofRecords("fence.expulsion", Boolean.class, Boolean.class);
  private static final MessageType<Boolean, Boolean> IS_SENDER_EXPELLED =
      MessageType.ofRecords("fence.is_sender_expelled", Boolean.class, Boolean.class);
  private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(2);

  private final Transport delegate;
  private final Map<NodeId, CompletableFuture<Boolean>> lastNotices = new ConcurrentHashMap<>();
  private final CompletableFuture<NodeId> expulsion = new CompletableFuture<>();
  private volatile ImmutableSet<NodeId> expelledNodes = ImmutableSet.of();
  private volatile Supplier<CompletableFuture<Void>> gate =
      Suppliers.ofInstance(completedFuture(null));

  public FencedTransport(Transport delegate) {
    this.delegate = delegate;
    delegate.register(IS_SENDER_EXPELLED, (sender, _) -> completedFuture(isExpelled(sender)));
    delegate.register(
        EXPULSION_NOTICE,
        (sender, _) -> completedFuture(!isExpelled(sender) && expulsion.complete(sender)));
  }

  /** Adds {@code nodeIds} to the expelled nodes. */
  public synchronized void expelNodes(Collection<NodeId> nodeIds) {
    expelledNodes = ImmutableSet.<NodeId>builder().addAll(expelledNodes).addAll(nodeIds).build();
  }

  public List<NodeId> getExpelledNodes() {
    return expelledNodes.asList();
  }

  public boolean isExpelled(NodeId nodeId) {
    return expelledNodes.contains(nodeId);
  }

  /** Completes, with the node that said so, when this node learns that it was expelled. */
  public CompletableFuture<NodeId> getExpulsion() {
    return expulsion;
  }

  /**
   * Asks {@code peers} whether this node was expelled, and completes when each has answered or
   * timed out.
   */
  public CompletableFuture<Void> checkExpulsion(Collection<NodeId> peers) {
    return CompletableFuture.allOf(
            peers.stream()
                .map(
                    peer ->
                        send(peer, IS_SENDER_EXPELLED, true, NOTICE_TIMEOUT)
                            .thenAccept(
                                isExpelled -> {
                                  if (isExpelled) {
                                    expulsion.complete(peer);
                                  }
                                }))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null);
  }

  /**
   * While the future of {@code newGate} is incomplete, requests wait and one-way messages are
   * dropped.
   */
  public void setGate(Supplier<CompletableFuture<Void>> newGate) {
    gate = newGate;
  }

  @Override
  public NodeId getLocalNodeId() {
    return delegate.getLocalNodeId();
  }

  @Override
  public <Q, R> CompletableFuture<R> send(
      NodeId node, MessageType<Q, R> type, Q request, Duration timeout) {
    return send(node, type, request, timeout, _ -> {});
  }

  @Override
  public <Q, R> CompletableFuture<R> send(
      NodeId node,
      MessageType<Q, R> type,
      Q request,
      Duration timeout,
      IntConsumer responseReserver) {
    return isExpelled(node)
        ? failedFuture(
            new TransportException(
                TransportException.Reason.UNREACHABLE, "node " + node + " was expelled"))
        : delegate.send(node, type, request, timeout, responseReserver);
  }

  @Override
  public <Q, R> CompletableFuture<R> sendToAddress(
      InetSocketAddress address, MessageType<Q, R> type, Q request, Duration timeout) {
    return delegate.sendToAddress(address, type, request, timeout);
  }

  @Override
  public <Q> void sendOneWay(NodeId node, OneWayMessageType<Q> type, Q message) {
    if (!isExpelled(node)) {
      delegate.sendOneWay(node, type, message);
    }
  }

  /** An expelled sender gets its failure after the notice, so it cannot take it for an outage. */
  @Override
  public <Q, R> void register(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    delegate.register(
        type,
        (sender, request) ->
            isExpelled(sender)
                ? sendNotice(sender)
                    .handle(
                        (_, _) -> {
                          throw ErrorType.UNAVAILABLE.createException(
                              "node %s was expelled", sender);
                        })
                : handleAfterGate(handler, sender, request));
  }

  @Override
  public <Q> void registerOneWay(OneWayMessageType<Q> type, OneWayHandler<Q> handler) {
    delegate.registerOneWay(
        type,
        (sender, message) -> {
          if (isExpelled(sender)) {
            sendNotice(sender);
          } else if (gate.get().isDone()) {
            handler.handleMessage(sender, message);
          }
        });
  }

  @Override
  public void setAddress(NodeId node, InetSocketAddress address) {
    delegate.setAddress(node, address);
  }

  /** Keeps the address of an expelled node, whose open connection would not announce it again. */
  @Override
  public void removeAddress(NodeId node) {
    if (!isExpelled(node)) {
      delegate.removeAddress(node);
    }
  }

  private <Q, R> CompletableFuture<R> handleAfterGate(
      RequestHandler<Q, R> handler, NodeId sender, Q request) {
    CompletableFuture<Void> opening = gate.get();
    return opening.isDone()
        ? handler.handleRequest(sender, request)
        : opening.thenCompose(_ -> handler.handleRequest(sender, request));
  }

  private CompletableFuture<Boolean> sendNotice(NodeId node) {
    return lastNotices.compute(
        node,
        (_, last) ->
            last == null || last.isDone()
                ? delegate.send(node, EXPULSION_NOTICE, true, NOTICE_TIMEOUT)
                : last);
  }
}
