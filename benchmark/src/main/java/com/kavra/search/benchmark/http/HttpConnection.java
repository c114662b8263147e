package com.kavra.search.benchmark.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A keep-alive connection with at most one request in flight. Confined to its event loop. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final byte[] NO_BODY = {};

  private final ConnectionPool pool;
  private final Channel channel;
  private final String authority;
  private final String headers;
  private @Nullable Exchange exchange;
  private @Nullable CompositeByteBuf body;
  private long deadlineNanos;
  private int status;
  private boolean isKeepAlive;

  HttpConnection(ConnectionPool pool, Channel channel, String authority) {
    this.pool = pool;
    this.channel = channel;
    this.authority = authority;
    this.headers =
        " HTTP/1.1\r\nHost: "
            + authority
            + "\r\nContent-Type: application/json\r\nContent-Length: ";
  }

  String getAuthority() {
    return authority;
  }

  void sendRequest(Exchange newExchange) {
    Exchange.Request request = newExchange.getRequest();
    exchange = newExchange;
    deadlineNanos = System.nanoTime() + request.timeout().toNanos();
    String head =
        request.method() + ' ' + request.path() + headers + request.body().length() + "\r\n\r\n";
    ByteBuf bytes = channel.alloc().ioBuffer(head.length() + request.body().length());
    bytes.writeBytes(head.getBytes(StandardCharsets.ISO_8859_1));
    bytes.writeBytes(request.body().getBytes(StandardCharsets.ISO_8859_1));
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  void closeIfExpired(long nowNanos) {
    if (exchange != null && nowNanos - deadlineNanos > 0) {
      closeConnection(Exchange.Failure.TIMEOUT);
    }
  }

  void closeConnection(Exchange.Failure failure) {
    Exchange failed = exchange;
    exchange = null;
    releaseBody();
    channel.close();
    if (failed != null) {
      pool.failExchange(failed, failure);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    pool.addConnection(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    Exchange current = exchange;
    if (current == null || message.decoderResult().isFailure()) {
      closeConnection(Exchange.Failure.CONNECTION_CLOSED);
      return;
    }
    if (message instanceof HttpResponse response) {
      status = response.status().code();
      isKeepAlive = HttpUtil.isKeepAlive(response);
      if (current.getRequest().needsBody() || status / 100 != 2) {
        body = channel.alloc().compositeBuffer(Integer.MAX_VALUE);
      }
    }
    if (message instanceof HttpContent content && body != null) {
      body.addComponent(true, content.content().retain());
    }
    if (message instanceof LastHttpContent) {
      byte[] bytes = body == null ? NO_BODY : ByteBufUtil.getBytes(body);
      releaseBody();
      exchange = null;
      if (isKeepAlive) {
        pool.releaseConnection(this);
      } else {
        channel.close();
      }
      pool.completeExchange(current, status, bytes);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeConnection(Exchange.Failure.CONNECTION_CLOSED);
    pool.removeConnection(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection(Exchange.Failure.CONNECTION_CLOSED);
  }

  private void releaseBody() {
    if (body != null) {
      body.release();
      body = null;
    }
  }
}
