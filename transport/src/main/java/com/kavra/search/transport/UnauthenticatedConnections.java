package com.kavra.search.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongConsumer;

/**
 * Bounds the memory of the connections to one port whose peers have shown no credential yet (I12).
 * Past the limit the oldest are closed, so connections that stall cannot keep out a new peer, which
 * needs only a few round trips. Thread-safe.
 */
public final class UnauthenticatedConnections {
  private static final long PLAIN_BASE_BYTES = 4 << 10;

  /** Includes a TLS engine and its handshake state. */
  private static final long TLS_BASE_BYTES = 16 << 10;

  /** Input is held by the buffer that has read it, and by the TLS engine or the decoder. */
  private static final int INPUT_COPY_COUNT = 2;

  /** No handler keeps more undecoded input than one read. */
  private static final long MAX_RETAINED_INPUT_BYTES = 64 << 10;

  private final long limitBytes;

  @GuardedBy("this")
  private final SequencedSet<Registration> openConnections = new LinkedHashSet<>();

  @GuardedBy("this")
  private long openBytes;

  /** What the evicted connections hold until their event loops have closed them. */
  @GuardedBy("this")
  private long evictedBytes;

  /** The open connections hold at most {@code limitBytes}, and the closing ones as much again. */
  public UnauthenticatedConnections(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts {@code channel}, which has its TLS handler if it uses one. Call on its event loop. */
  public Registration registerChannel(Channel channel) {
    return registerChannel(channel, _ -> {});
  }

  /** Passes the size of the idle connection to {@code authenticationListener} once it has a key. */
  public Registration registerChannel(Channel channel, LongConsumer authenticationListener) {
    Registration registration =
        new Registration(
            channel.pipeline().get(SslHandler.class) == null ? PLAIN_BASE_BYTES : TLS_BASE_BYTES,
            authenticationListener);
    channel.pipeline().addFirst(registration);
    channel.closeFuture().addListener(_ -> removeConnection(registration));
    return registration;
  }

  /** Returns false if {@code connection} must close. */
  private boolean tryResizeConnection(Registration connection, long sizeBytes) {
    List<Registration> evictedConnections = new ArrayList<>();
    boolean isOpen;
    synchronized (this) {
      if (!openConnections.contains(connection) || evictedBytes > limitBytes) {
        return false;
      }
      openBytes += sizeBytes - connection.sizeBytes;
      connection.sizeBytes = sizeBytes;
      while (openBytes > limitBytes) {
        Registration oldest = openConnections.removeFirst();
        openBytes -= oldest.sizeBytes;
        evictedBytes += oldest.sizeBytes;
        evictedConnections.add(oldest);
      }
      isOpen = openConnections.contains(connection);
    }
    evictedConnections.forEach(Registration::scheduleClose);
    return isOpen;
  }

  private synchronized void removeConnection(Registration connection) {
    if (openConnections.remove(connection)) {
      openBytes -= connection.sizeBytes;
    } else {
      evictedBytes -= connection.sizeBytes;
    }
    connection.sizeBytes = 0;
  }

  /** The first handler of a counted connection. Its methods run on the channel's event loop. */
  public final class Registration extends ChannelInboundHandlerAdapter {
    private final long baseBytes;
    private final LongConsumer authenticationListener;

    /** Guarded by the enclosing instance. */
    private long sizeBytes;

    private long inputBytes;
    private long decodedBytes;
    private boolean isAuthenticated;

    @SuppressWarnings("NullAway.Init") // Set before the connection has a size to be evicted for.
    private volatile ChannelHandlerContext context;

    private Registration(long baseBytes, LongConsumer authenticationListener) {
      this.authenticationListener = authenticationListener;
      this.baseBytes = baseBytes;
    }

    /** Stops counting the connection, and revokes an eviction that has not closed it yet. */
    public void markAuthenticated() {
      if (!isAuthenticated) {
        isAuthenticated = true;
        removeConnection(this);
        authenticationListener.accept(baseBytes);
        if (!context.isRemoved()) {
          context.pipeline().remove(this);
        }
      }
    }

    /** Sets what the later handlers have made of the input. This may close the connection. */
    public void setDecodedBytes(long byteCount) {
      if (!isAuthenticated && byteCount != decodedBytes) {
        decodedBytes = byteCount;
        updateSizeOrClose();
      }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext newContext) {
      context = newContext;
      synchronized (UnauthenticatedConnections.this) {
        openConnections.add(this);
      }
      updateSizeOrClose();
    }

    @Override
    public void channelRead(ChannelHandlerContext ignored, Object message) {
      ByteBuf input = (ByteBuf) message;
      inputBytes = Math.min(inputBytes + input.readableBytes(), MAX_RETAINED_INPUT_BYTES);
      if (updateSizeOrClose()) {
        context.fireChannelRead(input);
      } else {
        input.release();
      }
    }

    /** Closing from this handler skips the TLS handler, which could wait for the peer. */
    private boolean updateSizeOrClose() {
      boolean isOpen =
          tryResizeConnection(this, baseBytes + INPUT_COPY_COUNT * inputBytes + decodedBytes);
      if (!isOpen) {
        context.close();
      }
      return isOpen;
    }

    private void scheduleClose() {
      Runnable closeAction =
          () -> {
            if (!isAuthenticated) {
              context.close();
            }
          };
      if (context.executor().inEventLoop()) {
        closeAction.run();
      } else {
        context.executor().execute(closeAction);
      }
    }
  }
}
