package com.kavra.search.transport;

import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Frames.Handshake;
import com.kavra.search.transport.HandlerRegistry.OneWayEntry;
import com.kavra.search.transport.HandlerRegistry.RequestEntry;
import com.kavra.search.transport.TransportException.Reason;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} over TCP, with one lazily opened connection for each peer and lane. */
public final class NettyTransport implements Transport, AutoCloseable {
  /** Handshakes add no address past this many peers, so unknown peers cannot fill the heap. */
  private static final int MAX_ANNOUNCED_PEERS = 16_384;

  private record Peer(InetSocketAddress address, Map<Lane, OutboundConnection> connections) {
    OutboundConnection getConnection(Lane lane) {
      return Objects.requireNonNull(connections.get(lane));
    }

    void close() {
      connections.values().forEach(OutboundConnection::close);
    }
  }

  private final ChannelFactory channelFactory;
  private final HandlerRegistry handlers = new HandlerRegistry();
  private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();
  private volatile Handshake localHandshake;
  private volatile boolean isClosed;

  private NettyTransport(ChannelFactory channelFactory, Handshake localHandshake) {
    this.channelFactory = channelFactory;
    this.localHandshake = localHandshake;
  }

  /**
   * Starts listening.
   *
   * @param advertisedAddress where other nodes reach this one
   * @param tlsFiles null for plain TCP
   */
  public static NettyTransport start(
      NodeId localNode,
      InetSocketAddress bindAddress,
      InetSocketAddress advertisedAddress,
      @Nullable TlsFiles tlsFiles)
      throws IOException {
    return start(
        localNode,
        bindAddress,
        advertisedAddress,
        tlsFiles,
        Runtime.getRuntime().availableProcessors());
  }

  /** Starts listening, with the number of I/O threads that suits {@code coreCount} cores. */
  public static NettyTransport start(
      NodeId localNode,
      InetSocketAddress bindAddress,
      InetSocketAddress advertisedAddress,
      @Nullable TlsFiles tlsFiles,
      int coreCount)
      throws IOException {
    Handshake handshake = new Handshake(localNode, advertisedAddress, Compatibility.UNRESTRICTED);
    NettyTransport transport =
        new NettyTransport(new ChannelFactory(tlsFiles, coreCount), handshake);
    try {
      transport.channelFactory.listen(
          bindAddress,
          channel ->
              new InboundConnection(
                  channel,
                  transport.localHandshake,
                  transport.handlers,
                  transport.channelFactory,
                  transport::recordAnnouncedAddress));
    } catch (IOException e) {
      transport.close();
      throw e;
    }
    return transport;
  }

  /** Uses {@code contexts} for new connections. Open ones continue. */
  public void setTlsContexts(TlsContexts contexts) {
    channelFactory.setTlsContexts(contexts);
  }

  @Override
  public NodeId getLocalNodeId() {
    return localHandshake.node();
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
    if (isClosed) {
      return failAsUnreachable(type, "the transport is closed");
    }
    if (node.equals(getLocalNodeId())) {
      return sendLocally(type, request, timeout);
    }
    Peer peer = peers.get(node);
    return peer == null
        ? failAsUnreachable(type, "node " + node + " has no known address")
        : peer.getConnection(type.lane()).send(type, request, timeout, responseReserver);
  }

  @Override
  public <Q, R> CompletableFuture<R> sendToAddress(
      InetSocketAddress address, MessageType<Q, R> type, Q request, Duration timeout) {
    if (isClosed) {
      return failAsUnreachable(type, "the transport is closed");
    }
    Handshake handshake =
        localHandshake.withCompatibility(localHandshake.compatibility().withoutRequiredVersion());
    OutboundConnection connection =
        new OutboundConnection(channelFactory, type.lane(), () -> handshake, address, null);
    CompletableFuture<R> response = connection.send(type, request, timeout, _ -> {});
    response.whenComplete((_, _) -> connection.close());
    return response;
  }

  @Override
  public <Q> void sendOneWay(NodeId node, OneWayMessageType<Q> type, Q message) {
    if (node.equals(getLocalNodeId())) {
      OneWayEntry<Q> entry = handlers.findOneWayEntry(Frames.getTypeId(type.name()));
      if (entry != null) {
        entry.handleMessage(node, message);
      }
      return;
    }
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.getConnection(type.lane()).sendOneWay(type, message);
    }
  }

  @Override
  public <Q, R> void register(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    handlers.register(type, handler);
  }

  @Override
  public <Q> void registerOneWay(OneWayMessageType<Q> type, OneWayHandler<Q> handler) {
    handlers.registerOneWay(type, handler);
  }

  @Override
  public synchronized void setAddress(NodeId node, InetSocketAddress address) {
    // Kept unresolved, so that each connection attempt looks the host name up again.
    InetSocketAddress unresolved =
        InetSocketAddress.createUnresolved(address.getHostString(), address.getPort());
    Peer previous = peers.get(node);
    if (isClosed || (previous != null && previous.address().equals(unresolved))) {
      return;
    }
    Map<Lane, OutboundConnection> connections = new EnumMap<>(Lane.class);
    for (Lane lane : Lane.values()) {
      connections.put(
          lane,
          new OutboundConnection(channelFactory, lane, () -> localHandshake, unresolved, node));
    }
    peers.put(node, new Peer(unresolved, connections));
    if (previous != null) {
      previous.close();
    }
  }

  @Override
  public synchronized void removeAddress(NodeId node) {
    Peer peer = peers.remove(node);
    if (peer != null) {
      peer.close();
    }
  }

  /** Applies to the connections that open later. A peer's release changes only with a restart. */
  public synchronized void setCompatibility(Compatibility compatibility) {
    localHandshake = localHandshake.withCompatibility(compatibility);
  }

  public MessageCounts getMessageCounts() {
    return channelFactory.getMessageCounts();
  }

  /** Returns an executor on an I/O thread, for tasks that never block and take microseconds. */
  public SerialExecutor getTimerExecutor() {
    return new EventLoopExecutor(channelFactory.selectEventLoop(Lane.QUORUM));
  }

  /** Closes every connection, which fails the pending requests, and stops the I/O threads. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      peers.values().forEach(Peer::close);
      peers.clear();
    }
    channelFactory.close();
  }

  private void recordAnnouncedAddress(Handshake handshake) {
    if (peers.size() < MAX_ANNOUNCED_PEERS) {
      setAddress(handshake.node(), handshake.advertisedAddress());
    }
  }

  private <Q, R> CompletableFuture<R> sendLocally(
      MessageType<Q, R> type, Q request, Duration timeout) {
    RequestEntry<Q, R> entry = handlers.findRequestEntry(Frames.getTypeId(type.name()));
    if (entry == null) {
      return failAsUnreachable(type, "the local node has no handler");
    }
    CompletableFuture<R> response = new CompletableFuture<>();
    entry
        .handleRequest(getLocalNodeId(), request)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                response.complete(value);
              } else {
                response.completeExceptionally(entry.translateFailure(failure));
              }
            });
    if (!response.isDone() && !timeout.equals(NO_LOCAL_TIMEOUT)) {
      Runnable expire =
          () ->
              response.completeExceptionally(
                  new TransportException(
                      Reason.TIMEOUT, type.name() + ": no local response within " + timeout));
      Future<?> timer =
          channelFactory
              .selectEventLoop(type.lane())
              .schedule(expire, timeout.toNanos(), TimeUnit.NANOSECONDS);
      response.whenComplete((_, _) -> timer.cancel(/* mayInterruptIfRunning= */ false));
    }
    return response;
  }

  private static <R> CompletableFuture<R> failAsUnreachable(MessageType<?, R> type, String cause) {
    return CompletableFuture.failedFuture(
        new TransportException(Reason.UNREACHABLE, type.name() + ": " + cause));
  }
}
