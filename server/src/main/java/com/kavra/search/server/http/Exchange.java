package com.kavra.search.server.http;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted request, from its body to its rendered response.
 *
 * <p>It starts and ends on the connection's event loop. In between, a large body is parsed, and a
 * slow response rendered, on the large-message executor.
 */
final class Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

  /** Parsing and validating this much takes about 0.3 ms. */
  private static final int MAX_INLINE_BODY_BYTES = 32 << 10;

  /** Gzip expands at most 1,000 times. */
  private static final int MAX_INLINE_GZIP_BYTES = 512;

  private final ServerContext server;
  private final Channel channel;
  private final RequestHead head;
  private final RequestBody body;
  private final Cancellation cancellation = new Cancellation();

  Exchange(ServerContext server, Channel channel, RequestHead head) {
    this.server = server;
    this.channel = channel;
    this.head = head;
    this.body = new RequestBody(server.budget(), server.config().limits().maxBodyBytes());
  }

  static FullHttpResponse renderError(KavraException error, ByteBufAllocator allocator) {
    return ResponseRenderer.render(RestResponse.ofError(error), Map.of(), allocator);
  }

  boolean isReadOnly() {
    return head.isReadOnly();
  }

  /** Stores a chunk of the body, or fails with a 4xx. */
  void appendBody(ByteBuf chunk) {
    if (chunk.isReadable() && !head.endpoint().route().acceptsBody()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "request [%s %s] does not support having a body", head.method(), head.target().path());
    }
    body.append(chunk, head.bodyLength());
  }

  /** Frees an exchange that will never start. */
  void discard() {
    body.release();
  }

  /** Stops the work of a started exchange. Its callback still runs. */
  void cancel() {
    cancellation.cancelAll();
  }

  /** Runs the handler. {@code callback} is called once, in a later task of the event loop. */
  void start(Consumer<FullHttpResponse> callback) {
    if (body.getLength() > (head.isGzip() ? MAX_INLINE_GZIP_BYTES : MAX_INLINE_BODY_BYTES)) {
      server.largeMessageExecutor().execute(() -> invokeHandler(callback));
    } else {
      invokeHandler(callback);
    }
  }

  private void invokeHandler(Consumer<FullHttpResponse> callback) {
    CompletableFuture<RestResponse> future;
    try {
      RestRequest request = new RestRequest(head, body.finish(head.isGzip()), cancellation);
      future = head.endpoint().handler().handle(request);
    } catch (RuntimeException | StackOverflowError e) {
      future = CompletableFuture.failedFuture(e);
    }
    future.whenComplete(
        (response, failure) -> finish(failure == null ? response : describe(failure), callback));
  }

  /**
   * Runs on whichever thread completed the handler. That thread renders a read, whose result is in
   * its core's cache, but not a write, because one thread completes all of those.
   */
  private void finish(RestResponse response, Consumer<FullHttpResponse> callback) {
    if (response.isSlow()) {
      server.largeMessageExecutor().execute(() -> renderAndHandOver(response, callback));
    } else if (isReadOnly()) {
      renderAndHandOver(response, callback);
    } else {
      channel.eventLoop().execute(() -> callback.accept(render(response)));
    }
  }

  private void renderAndHandOver(RestResponse response, Consumer<FullHttpResponse> callback) {
    FullHttpResponse rendered = render(response);
    channel.eventLoop().execute(() -> callback.accept(rendered));
  }

  private FullHttpResponse render(RestResponse response) {
    try {
      long maxBytes = server.config().limits().maxInFlightBytes();
      if (response.expectedBytes() > maxBytes) {
        throw ErrorType.TOO_LARGE.createException(
            "the response would have more than %d bytes; ask for fewer documents", maxBytes);
      }
      return ResponseRenderer.render(response, head.target().parameters(), channel.alloc());
    } catch (RuntimeException | OutOfMemoryError e) {
      return ResponseRenderer.render(describe(e), Map.of(), channel.alloc());
    } finally {
      body.release();
    }
  }

  private RestResponse describe(Throwable failure) {
    KavraException error = KavraException.from(failure);
    if (error.getType() == ErrorType.INTERNAL
        && !(error.getCause() instanceof CancellationException)) {
      // The template, not the path: an id or index name must not forge a log line.
      LOGGER.error("{} {} failed", head.method(), head.endpoint().template(), error);
    }
    return RestResponse.ofError(error);
  }
}
