package com.kavra.search.transport;

import com.google.common.base.Ascii;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns the event loops, and creates sockets with their options and TLS. Thread-safe. */
final class ChannelFactory implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /**
   * Unacknowledged data closes the connection after this long. Without it, a connection that was
   * cut stays in TCP's exponential backoff for up to minutes after the network has healed.
   */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 3_000;

  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int CORES_PER_EVENT_LOOP = 4;
  private static final int MAX_EVENT_LOOPS = 8;

  private final boolean useEpoll = Epoll.isAvailable();
  private volatile @Nullable TlsContexts tlsContexts;
  private final EventLoopGroup eventLoops;

  /**
   * One loop for each lane whose messages must not wait for a loop that polls. Empty on a small
   * node.
   */
  private final Map<Lane, EventLoopGroup> dedicatedLoops = new EnumMap<>(Lane.class);

  private final LargeFrameExecutor largeFrameExecutor;
  private final MessageCounts messageCounts = new MessageCounts();
  private final BackgroundResolverGroup resolvers = new BackgroundResolverGroup();
  private final UnauthenticatedConnections unauthenticatedConnections =
      new UnauthenticatedConnections(Runtime.getRuntime().maxMemory() / 32);

  ChannelFactory(@Nullable TlsFiles tlsFiles, int coreCount) throws IOException {
    tlsContexts = tlsFiles == null ? null : tlsFiles.loadContexts();
    int eventLoopCount = Math.clamp(coreCount / CORES_PER_EVENT_LOOP, 1, MAX_EVENT_LOOPS);
    largeFrameExecutor =
        new LargeFrameExecutor(eventLoopCount + 1, Runtime.getRuntime().maxMemory() / 128);
    IoHandlerFactory ioHandlers =
        useEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    eventLoops =
        PollingEventLoop.createGroup(
            eventLoopCount, new DefaultThreadFactory("transport", /* daemon= */ true), ioHandlers);
    if (eventLoopCount > 1) {
      for (Lane lane : List.of(Lane.QUORUM, Lane.WRITE)) {
        String name = "transport-" + Ascii.toLowerCase(lane.name());
        dedicatedLoops.put(
            lane,
            PollingEventLoop.createGroup(
                1, new DefaultThreadFactory(name, /* daemon= */ true), ioHandlers));
      }
    }
  }

  void setTlsContexts(TlsContexts contexts) {
    tlsContexts = contexts;
  }

  LargeFrameExecutor getLargeFrameExecutor() {
    return largeFrameExecutor;
  }

  UnauthenticatedConnections getUnauthenticatedConnections() {
    return unauthenticatedConnections;
  }

  PollingEventLoop selectEventLoop(Lane lane) {
    return (PollingEventLoop) dedicatedLoops.getOrDefault(lane, eventLoops).next();
  }

  MessageCounts getMessageCounts() {
    return messageCounts;
  }

  boolean hasDedicatedLoop(Lane lane) {
    return dedicatedLoops.containsKey(lane);
  }

  void listen(InetSocketAddress address, Function<Channel, ChannelHandler> handlerFactory)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(useEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(TlsContexts::server, handlerFactory))
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on transport address %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
  }

  ChannelFuture connect(EventLoop eventLoop, InetSocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(eventLoop)
        .resolver(resolvers)
        .channel(useEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        // Lets a node listen on a port that an outgoing connection has used as its local port.
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(createInitializer(TlsContexts::client, _ -> handler))
        .connect(address);
  }

  /** Closes every socket and stops the event loops. */
  @Override
  public void close() {
    Stream.concat(Stream.of(eventLoops), dedicatedLoops.values().stream())
        .forEach(
            group ->
                group
                    .shutdownGracefully(0, 2, TimeUnit.SECONDS)
                    .awaitUninterruptibly(3, TimeUnit.SECONDS));
    largeFrameExecutor.close();
    resolvers.close();
  }

  private ChannelInitializer<Channel> createInitializer(
      Function<TlsContexts, SslContext> sideSelector,
      Function<Channel, ChannelHandler> handlerFactory) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (useEpoll) {
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
          channel
              .config()
              .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
        }
        TlsContexts tls = tlsContexts;
        if (tls != null) {
          channel.pipeline().addLast(sideSelector.apply(tls).newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(handlerFactory.apply(channel));
      }
    };
  }
}
