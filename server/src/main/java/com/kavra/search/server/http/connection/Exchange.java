package com.kavra.search.server.http.connection;

import com.google.common.base.Throwables;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.InlineStep;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.server.http.Cancellation;
import com.kavra.search.server.http.ReadOffloader;
import com.kavra.search.server.http.RequestBody;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.response.ResponseRenderer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted request, from its body to its rendered response. Its {@link MemoryAccount} holds the
 * body, what the handler expands it to, and at last the response until that has been sent.
 *
 * <p>It starts and ends on the connection's event loop. In between, work that could stall an I/O
 * thread is offloaded: to the search workers for a read, and to the large-write executor otherwise.
 */
final class Exchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(Exchange.class);

  /** Parsing and validating this much takes about 0.3 ms. */
  private static final int MAX_INLINE_WRITE_BYTES = 32 << 10;

  /** Each byte of a search can multiply with the fields of a mapping. */
  private static final int MAX_INLINE_READ_BYTES = 1024;

  /** Gzip expands at most 1,000 times. */
  private static final int MAX_INLINE_GZIP_WRITE_BYTES = 512;

  /** The patterns of a request are matched against each name of its response. */
  private static final long MAX_INLINE_BYTE_PRODUCT = 1L << 26;

  /** Each name or pattern in a path is matched against every index or alias. */
  private static final int MAX_INLINE_PATH_COMMA_COUNT = 4;

  private static final int MAX_INLINE_RESPONSE_BYTES = 512 << 10;

  private final ServerContext server;
  private final Channel channel;
  private final RequestHead head;
  private final MemoryAccount memoryAccount;
  private final RequestBody body;
  private final Consumer<FullHttpResponse> callback;
  private final Cancellation cancellation = new Cancellation();

  /** The length of the parts of the request that may hold patterns. */
  private long patternBytes;

  /** After {@link #start}, {@code callback} is called once, in a later task of the event loop. */
  Exchange(
      ServerContext server,
      Channel channel,
      RequestHead head,
      MemoryAccount memoryAccount,
      Consumer<FullHttpResponse> callback) {
    this.server = server;
    this.channel = channel;
    this.head = head;
    this.memoryAccount = memoryAccount;
    this.callback = callback;
    this.body =
        new RequestBody(
            isMonitoring() ? memoryAccount::reserveUnconditionally : this::reserveMemory,
            server.config().limits().maxBodyBytes());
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

  /** Stops the work of a started exchange. Its callback still runs. */
  void cancel() {
    cancellation.cancelAll();
  }

  boolean isCancelled() {
    return cancellation.isCancelled();
  }

  /** Records that this exchange starts after its connection has closed. */
  void markDisconnected() {
    cancellation.markDisconnected();
  }

  /** Runs the handler. */
  void start() {
    patternBytes = head.target().length() + (isReadOnly() ? (long) body.getLength() : 0);
    boolean isLarge =
        isReadOnly()
            ? head.isGzip()
                || patternBytes > MAX_INLINE_READ_BYTES
                || head.target().countPathCommas() > MAX_INLINE_PATH_COMMA_COUNT
            : body.getLength()
                > (head.isGzip() ? MAX_INLINE_GZIP_WRITE_BYTES : MAX_INLINE_WRITE_BYTES);
    startHandler(isLarge)
        .whenComplete(
            (response, failure) ->
                finishRequest(failure == null ? response : describeFailure(failure)));
  }

  private CompletableFuture<RestResponse> startHandler(boolean isLarge) {
    if (!isLarge && !head.isAdministrative()) {
      return invokeHandler(/* isOffloaded= */ false);
    }
    Supplier<CompletableFuture<RestResponse>> handler =
        () -> invokeHandler(/* isOffloaded= */ true);
    // An administrative request blocks on its audit line, and must not queue behind bulk requests.
    return (isLarge
            ? offloadStep(handler)
            : CompletableFuture.supplyAsync(handler, server.adminExecutor()))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<RestResponse> invokeHandler(boolean isOffloaded) {
    try {
      return GuardedStep.callStep(() -> readBodyAndHandle(isOffloaded));
    } catch (RuntimeException | StackOverflowError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<RestResponse> readBodyAndHandle(boolean isOffloaded) {
    RequestHead currentHead = head.checkKeyAgain(server.config().access());
    byte[] bytes = body.finish(head.isGzip());
    if (isReadOnly()) {
      reserveMemory(Json.estimateParsedBytes(bytes));
    } else if (head.isAdministrative()) {
      AuditLog.logRequest(head, channel, bytes);
      // The estimate is high for definitions, so it may cause a 429 but never a 413.
      memoryAccount.reserve(
          Math.clamp(
              server.budget().getMaxRequestBytes() / 2 - memoryAccount.getReservedBytes(),
              0,
              Json.estimateParsedBytes(bytes)));
    }
    return head.endpoint()
        .handler()
        .handle(
            new RestRequest(
                currentHead,
                bytes,
                cancellation,
                memoryAccount,
                server.scheduler(),
                isOffloaded && isReadOnly() ? createOffloader() : null,
                isOffloaded ? Runnable::run : server.writeExecutors().getSlowExecutor()));
  }

  /**
   * Runs on whichever thread completed the handler. That thread renders a read, whose result is in
   * its core's cache, but not a write, because one thread completes all of those.
   */
  private void finishRequest(RestResponse response) {
    if (head.isAdministrative()) {
      AuditLog.logResponse(head, channel, response.status());
    }
    if (response.isSlow() || patternBytes * response.expectedBytes() > MAX_INLINE_BYTE_PRODUCT) {
      offloadRendering(response);
    } else if (isReadOnly()) {
      renderInline(response, this::dispatchResponse);
    } else {
      channel.eventLoop().execute(() -> renderInline(response, callback));
    }
  }

  private void renderInline(RestResponse response, Consumer<FullHttpResponse> consumer) {
    // Errors and monitoring must not depend on the workers, even after a pause of this thread.
    LongSupplier clock = response.status() >= 400 || isMonitoring() ? () -> 0 : System::nanoTime;
    FullHttpResponse rendered = InlineStep.tryCall(clock, () -> renderResponse(response));
    if (rendered == null) {
      offloadRendering(response);
    } else {
      consumer.accept(rendered);
    }
  }

  private void offloadRendering(RestResponse response) {
    offloadStep(() -> renderResponse(response))
        .exceptionally(
            failure -> ResponseRenderer.renderError(describeFailure(failure), channel.alloc()))
        .thenAccept(this::dispatchResponse);
  }

  private void dispatchResponse(FullHttpResponse rendered) {
    channel.eventLoop().execute(() -> callback.accept(rendered));
  }

  private FullHttpResponse renderResponse(RestResponse response) {
    try {
      Supplier<FullHttpResponse> rendering =
          () ->
              ResponseRenderer.render(
                  response, head.target().parameters(), channel.alloc(), this::reserveResponse);
      // A 429 would tell the client that its write was not applied.
      return isReadOnly() ? GuardedStep.callStep(rendering) : rendering.get();
    } catch (RuntimeException | OutOfMemoryError e) {
      // Jackson wraps an exception that passes through the serializer of a record.
      Throwables.throwIfInstanceOf(
          Throwables.getRootCause(e), InlineStep.WorkerRequiredException.class);
      return ResponseRenderer.renderError(describeFailure(e), channel.alloc());
    }
  }

  /**
   * A response replaces the objects from which it is rendered, so it reuses their reservation. That
   * of a write is never refused, because the write has been applied.
   */
  private void reserveResponse(long length) {
    if (length > MAX_INLINE_RESPONSE_BYTES) {
      InlineStep.requireWorker();
    }
    CurrentTask.pollPreemption();
    long missingBytes = Math.max(0, length - memoryAccount.getReservedBytes());
    if (isReadOnly() && !isMonitoring()) {
      reserveMemory(missingBytes);
    } else {
      memoryAccount.reserveUnconditionally(missingBytes);
    }
  }

  /** Counts a search that the budget refuses here, since its coordinator does not see that. */
  private void reserveMemory(long bytes) {
    try {
      memoryAccount.reserve(bytes);
    } catch (KavraException e) {
      if (e.getType() == ErrorType.BUSY && head.endpoint().route().isSearch()) {
        server.responseCounts().recordShedSearch();
      }
      throw e;
    }
  }

  private boolean isMonitoring() {
    return head.endpoint().route().isMonitoring();
  }

  private <T> CompletableFuture<T> offloadStep(Supplier<T> step) {
    return isReadOnly()
        ? createOffloader().submitStep(step)
        : CompletableFuture.supplyAsync(
            step, server.writeExecutors().getExecutor(head, body.getLength()));
  }

  private ReadOffloader createOffloader() {
    int shape = Objects.hash(head.endpoint().template(), Long.numberOfLeadingZeros(patternBytes));
    return new ReadOffloader(
        server.scheduler(),
        memoryAccount,
        cancellation,
        shape,
        isMonitoring() ? server.monitoringExecutor() : null);
  }

  private RestResponse describeFailure(Throwable failure) {
    KavraException error = KavraException.from(failure);
    if (error.getType() == ErrorType.INTERNAL
        && !(error.getCause() instanceof CancellationException)) {
      // The template, not the path: an id or index name must not forge a log line.
      LOGGER.error("{} {} failed", head.method(), head.endpoint().template(), error);
    }
    return RestResponse.ofError(error);
  }
}
