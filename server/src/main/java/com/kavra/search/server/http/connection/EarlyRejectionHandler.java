package com.kavra.search.server.http.connection;

import com.kavra.search.model.KavraException;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.admission.BatchingEventLoopGroup;
import com.kavra.search.server.http.admission.RequestAdmission;
import com.kavra.search.server.http.response.ResponseRenderer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request of an overloaded node without decoding it, if its head repeats that of a
 * request that the connection has refused before. See journal/overload.md. Confined to the
 * connection's event loop.
 */
final class EarlyRejectionHandler extends ChannelInboundHandlerAdapter {
  private static final int MAX_TEMPLATE_REQUEST_BYTES = 4096;
  private static final ByteBuf ENCODED_REFUSAL = encodeRefusal();

  private final ServerContext server;
  private final HttpConnection connection;
  private @Nullable RequestTemplate template;

  EarlyRejectionHandler(ServerContext server, HttpConnection connection) {
    this.server = server;
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (!server.admission().isSheddingReads(System.nanoTime())
        || !connection.isIdle()
        || input.readableBytes() > MAX_TEMPLATE_REQUEST_BYTES) {
      context.fireChannelRead(input);
    } else if (template == null || !template.matchesRequest(input)) {
      byte[] request = ByteBufUtil.getBytes(input);
      context.fireChannelRead(input);
      RequestHead head = connection.findOnlyRefusedHead();
      if (head != null) {
        template = RequestTemplate.tryCreate(request, head);
      }
    } else if (isAdmitted(template.head(), context)) {
      context.fireChannelRead(input);
    } else {
      input.release();
      server
          .responseCounts()
          .recordResponse(
              HttpResponseStatus.TOO_MANY_REQUESTS.code(),
              template.head().endpoint().route().isSearch());
      RequestHead head = template.head();
      if (head.endpoint().route().isSearch()) {
        server
            .responseCounts()
            .getCallerCounts()
            .recordResponse(
                head.caller().name(),
                head.findIndexExpression(),
                HttpResponseStatus.TOO_MANY_REQUESTS.code(),
                0);
      }
      context.writeAndFlush(ENCODED_REFUSAL.duplicate(), context.voidPromise());
    }
  }

  private boolean isAdmitted(RequestHead head, ChannelHandlerContext context) {
    try {
      server
          .admission()
          .checkRequest(head, BatchingEventLoopGroup.getLoad(context.channel().eventLoop()));
      return true;
    } catch (KavraException _) {
      return false;
    }
  }

  private static ByteBuf encodeRefusal() {
    EmbeddedChannel encoder = new EmbeddedChannel(new HttpResponseEncoder());
    encoder.writeOutbound(
        ResponseRenderer.renderError(
            RestResponse.ofError(RequestAdmission.createRefusal()), ByteBufAllocator.DEFAULT));
    ByteBuf encoded = Unpooled.directBuffer();
    for (ByteBuf part; (part = encoder.readOutbound()) != null; part.release()) {
      encoded.writeBytes(part);
    }
    return Unpooled.unreleasableBuffer(encoded);
  }
}
