package com.kavra.search.benchmark.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Connections to every node, for one event loop and one class of request. Confined to that loop.
 *
 * <p>Submitting never blocks. A request takes the connection that has been idle longest, which
 * spreads requests over the nodes. If none is idle, it waits in a bounded queue while the pool
 * opens another, up to its limit. Every submitted exchange gets exactly one outcome.
 */
public final class ConnectionPool {
  private static final int MAX_WAITING_COUNT = 20_000;
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);
  private static final int RECEIVE_BUFFER_BYTES = 64 * 1024;

  private record Waiting(Exchange exchange, long submittedNanos) {}

  private final Bootstrap bootstrap;
  private final int maxConnectionCount;
  private final Consumer<RuntimeException> callbackFailureHandler;
  private final List<HttpConnection> connections = new ArrayList<>();
  private final Queue<HttpConnection> idleConnections = new ArrayDeque<>();
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Set<HttpConnection> retiredConnections = new HashSet<>();
  private List<URI> urls;
  private int connectingCount;
  private int nextUrlIndex;
  private int incompleteCount;
  private boolean isClosed;

  /** {@code callbackFailureHandler} receives whatever an {@link Exchange} callback throws. */
  public ConnectionPool(
      EventLoop eventLoop,
      List<URI> urls,
      int maxConnectionCount,
      Consumer<RuntimeException> callbackFailureHandler) {
    this.urls = urls;
    this.maxConnectionCount = Math.max(maxConnectionCount, urls.size());
    this.callbackFailureHandler = callbackFailureHandler;
    this.bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) MAX_WAIT.toMillis())
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                    RECEIVE_BUFFER_BYTES, RECEIVE_BUFFER_BYTES, 4 * RECEIVE_BUFFER_BYTES));
  }

  /** Returns event loops that suit this pool. Epoll's timer is finer than NIO's millisecond. */
  public static EventLoopGroup createEventLoops(int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("load", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Opens one connection to each node. */
  public void openInitialConnections() {
    for (int count = 0; count < urls.size(); count++) {
      openConnection();
    }
  }

  /**
   * If the nodes have changed, gives each an equal share of the connections. It replaces only the
   * connections beyond a share, each once it is idle, since connecting delays requests.
   */
  public void setUrls(List<URI> newUrls) {
    if (newUrls.equals(urls)) {
      return;
    }
    urls = newUrls;
    nextUrlIndex = 0;
    List<HttpConnection> usableConnections = new ArrayList<>(connections);
    usableConnections.removeAll(retiredConnections);
    int shareCount = Math.max(1, usableConnections.size() / urls.size());
    Multiset<String> vacancies = HashMultiset.create();
    urls.forEach(url -> vacancies.add(url.getAuthority(), shareCount));
    for (HttpConnection connection : usableConnections) {
      if (!vacancies.remove(connection.getAuthority())) {
        retiredConnections.add(connection);
        if (idleConnections.remove(connection)) {
          releaseConnection(connection);
        }
      }
    }
    for (URI url : urls) {
      for (int count = vacancies.setCount(url.getAuthority(), 0); count > 0; count--) {
        openConnection(url);
      }
    }
  }

  public void submitExchange(Exchange exchange) {
    incompleteCount++;
    HttpConnection connection = idleConnections.poll();
    if (connection != null) {
      connection.sendRequest(exchange);
    } else if (waiting.size() < MAX_WAITING_COUNT) {
      waiting.add(new Waiting(exchange, System.nanoTime()));
      openConnectionIfNeeded();
    } else {
      failExchange(exchange, Exchange.Failure.NOT_SENT);
    }
  }

  /** Fails the exchanges that are overdue, and retries failed connects. Call it periodically. */
  public void enforceTimeouts() {
    long nowNanos = System.nanoTime();
    while (!waiting.isEmpty()
        && nowNanos - waiting.element().submittedNanos() > MAX_WAIT.toNanos()) {
      failExchange(waiting.remove().exchange(), Exchange.Failure.NOT_SENT);
    }
    List.copyOf(connections).forEach(connection -> connection.closeIfExpired(nowNanos));
    openConnectionIfNeeded();
  }

  public boolean hasIncompleteExchanges() {
    return incompleteCount > 0;
  }

  public void closeConnections() {
    isClosed = true;
    List.copyOf(connections)
        .forEach(connection -> connection.closeConnection(Exchange.Failure.CONNECTION_CLOSED));
  }

  void addConnection(HttpConnection connection) {
    connectingCount--;
    connections.add(connection);
    if (isClosed) {
      connection.closeConnection(Exchange.Failure.CONNECTION_CLOSED);
    } else {
      releaseConnection(connection);
    }
  }

  void releaseConnection(HttpConnection connection) {
    if (retiredConnections.contains(connection)) {
      connection.closeConnection(Exchange.Failure.CONNECTION_CLOSED);
      return;
    }
    Waiting next = waiting.poll();
    if (next == null) {
      idleConnections.add(connection);
    } else {
      connection.sendRequest(next.exchange());
    }
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
    idleConnections.remove(connection);
    retiredConnections.remove(connection);
  }

  void completeExchange(Exchange exchange, int status, byte[] body) {
    runCallback(() -> exchange.handleResponse(status, body));
  }

  void failExchange(Exchange exchange, Exchange.Failure failure) {
    runCallback(() -> exchange.handleFailure(failure));
  }

  private void runCallback(Runnable callback) {
    incompleteCount--;
    try {
      callback.run();
    } catch (RuntimeException e) {
      callbackFailureHandler.accept(e);
    }
  }

  private void openConnectionIfNeeded() {
    if (connectingCount < waiting.size()
        && connections.size() + connectingCount < maxConnectionCount) {
      openConnection();
    }
  }

  private void openConnection() {
    URI url = urls.get(nextUrlIndex);
    nextUrlIndex = (nextUrlIndex + 1) % urls.size();
    openConnection(url);
  }

  private void openConnection(URI url) {
    connectingCount++;
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE);
            channel
                .pipeline()
                .addLast(
                    new HttpResponseDecoder(config),
                    new HttpConnection(ConnectionPool.this, channel, url.getAuthority()));
          }
        };
    bootstrap
        .clone()
        .handler(initializer)
        .connect(url.getHost(), url.getPort())
        .addListener(
            connect -> {
              if (!connect.isSuccess()) {
                connectingCount--;
              }
            });
  }
}
