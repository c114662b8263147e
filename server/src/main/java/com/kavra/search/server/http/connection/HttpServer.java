package com.kavra.search.server.http.connection;

import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.HttpsCertificate;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.http.admission.BatchingEventLoopGroup;
import com.kavra.search.server.http.admission.RequestAdmission;
import com.kavra.search.server.http.admission.WriteExecutors;
import com.kavra.search.transport.UnauthenticatedConnections;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Serves a {@link Router} over HTTP/1.1. Its threads start when they are first needed. */
public final class HttpServer implements AutoCloseable {

  /** How long an idle connection may still send a request after draining has begun. */
  private static final Duration IDLE_CONNECTION_GRACE = Duration.ofMillis(500);

  private static final int MAX_EVENT_LOOP_COUNT = 16;

  /**
   * An event loop accepts one connection in each iteration, so a busy one would keep the
   * connections of a surge waiting for seconds.
   */
  private final EventLoopGroup acceptor;

  private final EventLoopGroup eventLoops;
  private final WriteExecutors writeExecutors;
  private final ExecutorService monitoringExecutor =
      Executors.newSingleThreadExecutor(
          new DefaultThreadFactory("http-monitoring", /* daemon= */ true));
  private final ExecutorService adminExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("http-admin", /* daemon= */ true));
  private final UnauthenticatedConnections unauthenticatedConnections =
      new UnauthenticatedConnections(Runtime.getRuntime().maxMemory() / 16);
  private final ConnectionMemory connectionMemory;
  private final ServerContext context;
  private final ChannelGroup connections;
  private final Channel listener;

  private HttpServer(
      HttpServerConfig config, Router router, Scheduler scheduler, ResponseCounts responseCounts)
      throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int halfOfCores = Math.ceilDiv(coreCount, 2);
    IoHandlerFactory ioHandlerFactory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    acceptor =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("http-accept", /* daemon= */ true), ioHandlerFactory);
    eventLoops =
        new BatchingEventLoopGroup(
            Math.min(halfOfCores, MAX_EVENT_LOOP_COUNT),
            Math.min(coreCount, MAX_EVENT_LOOP_COUNT),
            responseCounts::getOpenConnectionCount,
            new DefaultThreadFactory("http", /* daemon= */ true),
            ioHandlerFactory,
            scheduler);
    writeExecutors = new WriteExecutors(halfOfCores);
    context =
        new ServerContext(
            config,
            router,
            scheduler.getMemoryBudget(),
            scheduler,
            writeExecutors,
            monitoringExecutor,
            adminExecutor,
            new RequestAdmission(scheduler, writeExecutors, responseCounts),
            new AtomicBoolean(),
            responseCounts);
    connectionMemory = new ConnectionMemory(scheduler.getHeapAccounts().connections);
    connections = new DefaultChannelGroup(eventLoops.next());
    listener = bind(config.address());
  }

  /** Returns a server that is listening. */
  public static HttpServer start(
      HttpServerConfig config, Router router, Scheduler scheduler, ResponseCounts responseCounts)
      throws IOException {
    return new HttpServer(config, router, scheduler, responseCounts);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Stops accepting connections and waits up to {@code timeout} for the open ones to close. A busy
   * client gets {@code Connection: close} with its next response, so none of its requests is cut. A
   * request that outlasts {@code timeout} is answered with an error.
   */
  public void drain(Duration timeout) {
    context.isDraining().set(true);
    listener.close().awaitUninterruptibly();
    connections.newCloseFuture().awaitUninterruptibly(IDLE_CONNECTION_GRACE.toMillis());
    connections.forEach(
        connection -> connection.pipeline().fireUserEventTriggered(HttpConnection.CLOSE_IF_IDLE));
    connections.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
    connections.forEach(
        connection -> connection.pipeline().fireUserEventTriggered(HttpConnection.ABORT_REQUESTS));
    connections.newCloseFuture().awaitUninterruptibly(IDLE_CONNECTION_GRACE.toMillis());
  }

  /** Closes all connections at once. */
  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    writeExecutors.close();

    monitoringExecutor.shutdownNow();
    adminExecutor.shutdownNow();
  }

  private Channel bind(InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptor, eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(128 << 10, 256 << 10))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializeConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot serve HTTP on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }

  private void initializeConnection(Channel channel) {
    connections.add(channel);
    if (connections.size() > context.config().limits().maxConnectionCount()
        || connectionMemory.isFull()) {
      channel.close();
      return;
    }
    HttpsCertificate tls = context.config().tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.getContext().newHandler(channel.alloc()));
    }
    UnauthenticatedConnections.Registration registration =
        unauthenticatedConnections.registerChannel(
            channel, byteCount -> connectionMemory.addConnection(channel, byteCount));
    if (tls == null && context.config().access().apiKeys() == null) {
      registration.markAuthenticated();
    }
    RequestDecoder decoder = new RequestDecoder();
    HttpConnection connection = new HttpConnection(context, channel, decoder, registration);
    decoder.setDemandSupplier(connection::getDemand);
    channel
        .pipeline()
        .addLast(
            new EarlyRejectionHandler(context, connection),
            decoder,
            new HttpResponseEncoder(),
            connection);
  }
}
