package com.kavra.search.server.http.connection;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.admission.BatchingEventLoopGroup;
import com.kavra.search.server.http.response.ResponseRenderer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Confined to its event loop.
 *
 * <p>Responses leave in request order. Pipelined requests that change nothing run concurrently; any
 * other request runs alone, as RFC 9112 requires. While the client does not read its responses, or
 * has {@link #MAX_PIPELINED_COUNT} unanswered, the socket is not read.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** The user event that closes a connection unless it has a request in progress. */
  static final Object CLOSE_IF_IDLE = new Object();

  /** The user event that answers every unanswered request with an error, and closes. */
  static final Object ABORT_REQUESTS = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED_COUNT = 128;

  /** A position in the order of responses. It has an exchange until it has a response. */
  private final class PendingRequest {
    final MemoryAccount memoryAccount = server.budget().openAccount();
    boolean isHeadMethod;
    boolean keepAlive;
    boolean isHttp10;
    boolean expectsContinue;
    boolean isStarted;

    /** Kept for the audit log while the request may be administrative. */
    @Nullable HttpRequest message;

    @Nullable RequestHead head;
    @Nullable Exchange exchange;
    @Nullable FullHttpResponse response;
  }

  private final ServerContext server;
  private final Channel channel;
  private final RequestDecoder decoder;
  private final MemoryAccount decoderAccount;
  private final ArrayDeque<PendingRequest> unanswered = new ArrayDeque<>(2);

  /** The complete writes that were unanswered at the disconnect. The first one is running. */
  private final ArrayDeque<PendingRequest> disconnectedWrites = new ArrayDeque<>(0);

  /** The request whose body is arriving. If it was refused, the body is read and dropped. */
  private @Nullable PendingRequest receiving;

  private @Nullable TransferTimer receiveTimer;
  private long receivedBytes;

  /** The write of the latest response. */
  private @Nullable ChannelFuture lastWrite;

  private boolean isSendTimerRunning;
  private long writtenBytes;

  /** Whether a request has passed the access checks. Until then, the receive timer runs. */
  private boolean isAdmitted;

  /** Whether the last request that this connection will answer has arrived. */
  private boolean isClosing;

  private @Nullable Future<?> ageTimer;
  private boolean isOld;
  private boolean hasRecentRequest = true;

  /** A client that pipelines may have sent a request that a closing response would lose. */
  private boolean hasPipelined;

  HttpConnection(ServerContext server, Channel channel, RequestDecoder decoder) {
    this.decoder = decoder;
    this.decoderAccount = server.budget().openAccount();
    this.server = server;
    this.channel = channel;
    this.isAdmitted = server.config().access().apiKeys() == null;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    server.responseCounts().addOpenConnections(1);
    long ageNanos = server.config().limits().connectionAge().toNanos();
    long periodNanos = ThreadLocalRandom.current().nextLong(ageNanos, 2 * ageNanos);
    ageTimer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::checkAge, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    updateReceiveTimer();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      Throwable decodeFailure = ((HttpObject) message).decoderResult().cause();
      if (decodeFailure != null) {
        // The decoder's message may quote a header, and a header may hold a key.
        abortReceiving(
            ErrorType.ILLEGAL_ARGUMENT.createException(
                "malformed HTTP request, or request line or headers longer than %d bytes (%s)",
                RequestDecoder.MAX_HEAD_BYTES, decodeFailure.getClass().getSimpleName()));
      } else if (message instanceof HttpRequest request) {
        receiveHead(request);
      } else {
        receiveContent((HttpContent) message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    reserveIncompleteHead();
    advance();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // This event fires from within a write or flush of advance().
    channel.eventLoop().execute(this::advance);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == CLOSE_IF_IDLE) {
      closeIfIdle();
    } else if (event == ABORT_REQUESTS) {
      abortRequests();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (ageTimer != null) {
      ageTimer.cancel(/* mayInterruptIfRunning= */ false);
      server.responseCounts().addOpenConnections(-1);
    }
    decoderAccount.close();
    isClosing = true;
    PendingRequest incomplete = receiving;
    receiving = null;
    cancelReceiveTimer();
    for (PendingRequest request; (request = unanswered.poll()) != null; ) {
      if (request.response != null) {
        request.response.release();
        request.memoryAccount.close();
      } else if (request.exchange != null && request.isStarted) {
        request.exchange.cancel();
        if (!request.exchange.isReadOnly()) {
          disconnectedWrites.add(request);
        }
      } else if (request.exchange != null
          && !request.exchange.isReadOnly()
          && request != incomplete) {
        disconnectedWrites.add(request);
      } else {
        request.memoryAccount.close();
      }
    }
    startDisconnectedWrite();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset connection or a failed TLS handshake is the client's affair.
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOGGER.warn("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  /** Returns whether the next input starts a request, and a response to it could leave at once. */
  boolean isIdle() {
    return unanswered.isEmpty()
        && receiving == null
        && decoder.isBetweenMessages()
        && !isClosing
        && channel.isWritable()
        && !server.isDraining().get();
  }

  /**
   * Returns the head of the only unanswered request, if that was refused with an ordinary response.
   */
  @Nullable RequestHead findOnlyRefusedHead() {
    PendingRequest request = unanswered.peek();
    return request != null
            && unanswered.size() == 1
            && receiving == null
            && request.response != null
            && request.keepAlive
            && !request.isHttp10
            && !request.isHeadMethod
        ? request.head
        : null;
  }

  private void checkAge() {
    if (!hasRecentRequest) {
      closeIfIdle();
    }
    isOld = true;
    hasRecentRequest = false;
  }

  private void closeIfIdle() {
    if (unanswered.isEmpty() && receiving == null) {
      channel.writeAndFlush(channel.alloc().buffer(0)).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void reserveIncompleteHead() {
    long pendingBytes = decoder.estimatePendingBytes();
    decoderAccount.releaseAbove(pendingBytes);
    try {
      decoderAccount.reserve(pendingBytes - decoderAccount.getReservedBytes());
    } catch (KavraException e) {
      abortReceiving(e);
    }
  }

  private void receiveHead(HttpRequest head) {
    if (isClosing) {
      return;
    }
    PendingRequest request = new PendingRequest();
    request.message = head;
    request.isHeadMethod = head.method().equals(HttpMethod.HEAD);
    request.keepAlive = HttpUtil.isKeepAlive(head);
    request.isHttp10 = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    request.expectsContinue = HttpUtil.is100ContinueExpected(head);
    isClosing = !request.keepAlive;
    hasRecentRequest = true;
    hasPipelined |= !unanswered.isEmpty();
    receiving = request;
    unanswered.add(request);
    try {
      RequestHead checkedHead = RequestHead.check(head, server.router(), server.config());
      request.head = checkedHead;
      request.message = checkedHead.isAdministrative() ? head : null;
      isAdmitted |= checkedHead.caller().role() != Role.PUBLIC;
      server
          .admission()
          .checkRequest(checkedHead, BatchingEventLoopGroup.getLoad(channel.eventLoop()));

      request.exchange =
          new Exchange(
              server,
              channel,
              checkedHead,
              request.memoryAccount,
              response -> completeRequest(request, response));

    } catch (KavraException e) {
      // A client that waits for 100 Continue may or may not send the body after an error.
      if (request.expectsContinue) {
        abortReceiving(e);
      } else {
        refuse(request, e);
      }
    }
  }

  private void receiveContent(HttpContent content) {
    PendingRequest request = receiving;
    if (request == null) {
      return;
    }
    receivedBytes += content.content().readableBytes();
    request.expectsContinue = false;
    if (request.exchange != null) {
      try {
        request.exchange.appendBody(content.content());
      } catch (KavraException e) {
        refuse(request, e);
      }
    }
    if (content instanceof LastHttpContent) {
      receiving = null;
      if (isAdmitted) {
        cancelReceiveTimer();
      }
    }
  }

  private void refuse(PendingRequest request, KavraException error) {
    request.exchange = null;
    request.memoryAccount.close();
    if (request.response == null) {
      if (request.message != null) {
        AuditLog.logRefusal(request.message, server, channel, error.getType().getHttpStatus());
      }
      request.response = ResponseRenderer.renderError(RestResponse.ofError(error), channel.alloc());
    }
  }

  /** Answers with {@code error} after the earlier responses, and then closes. */
  private void abortReceiving(KavraException error) {
    PendingRequest request = receiving;
    if (request == null && isClosing) {
      return;
    }
    if (request == null || !unanswered.contains(request)) {
      request = new PendingRequest();
      unanswered.add(request);
    }
    receiving = null;
    isClosing = true;
    request.keepAlive = false;
    refuse(request, error);
  }

  /** Sends what is ready and starts what may start. Every change of state ends here. */
  private void advance() {
    if (!channel.isActive()) {
      return;
    }
    sendResponses();
    if (channel.isWritable()) {
      startRequests();
    }
    channel.config().setAutoRead(channel.isWritable() && unanswered.size() < MAX_PIPELINED_COUNT);
    updateReceiveTimer();
  }

  private void startRequests() {
    boolean isAnyRunning = false;
    int position = 0;
    for (PendingRequest request : unanswered) {
      Exchange exchange = request.exchange;
      if (request == receiving || ++position > MAX_PIPELINED_COUNT) {
        return;
      }
      if (exchange == null) {
        continue;
      }
      if (isAnyRunning && !exchange.isReadOnly()) {
        return;
      }
      if (!request.isStarted) {
        request.isStarted = true;
        exchange.start();
      }
      if (!exchange.isReadOnly()) {
        return;
      }
      isAnyRunning = true;
    }
  }

  private void startDisconnectedWrite() {
    PendingRequest request = disconnectedWrites.peek();
    if (request != null && !request.isStarted) {
      request.isStarted = true;
      requireNonNull(request.exchange).start();
    }
  }

  private void abortRequests() {
    for (PendingRequest request : unanswered) {
      Exchange exchange = request.exchange;
      if (exchange != null) {
        exchange.cancel();
        refuse(
            request,
            request.isStarted && !exchange.isReadOnly()
                ? ErrorType.WRITE_OUTCOME_UNKNOWN.createException(
                    "the node stopped before the request finished; it may have been applied in part")
                : ErrorType.UNAVAILABLE.createException("the node is stopping"));
      }
    }
    receiving = null;
    isClosing = true;
    advance();
  }

  private void completeRequest(PendingRequest request, FullHttpResponse response) {
    boolean wasAborted = request.exchange == null;
    request.exchange = null;
    if (wasAborted || !channel.isActive()) {
      response.release();
      request.memoryAccount.close();
      disconnectedWrites.remove(request);
      startDisconnectedWrite();
      return;
    }
    request.memoryAccount.releaseAbove(response.content().readableBytes());
    request.response = response;
    advance();
  }

  private void sendResponses() {
    boolean needsFlush = false;
    PendingRequest request;
    while ((request = unanswered.peek()) != null && request.response != null) {
      if (request == receiving && !request.keepAlive) {
        break; // Closing with unread input resets the connection, which would lose the response.
      }
      unanswered.remove();
      writeResponse(request, request.response);
      needsFlush = true;
    }
    if (request != null && request.expectsContinue) {
      request.expectsContinue = false;
      channel.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      needsFlush = true;
    }
    if (needsFlush) {
      channel.flush();
      updateSendTimer();
    }
  }

  private void writeResponse(PendingRequest request, FullHttpResponse response) {
    boolean shouldClose = server.isDraining().get() || (isOld && !hasPipelined);
    boolean isLast =
        !request.keepAlive || (shouldClose && unanswered.isEmpty() && receiving == null);
    if (isLast) {
      isClosing = true;
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (request.isHttp10) {
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (request.isHeadMethod) {
      response.content().skipBytes(response.content().readableBytes());
    }
    server.responseCounts().recordResponse(response.status().code());
    writtenBytes += response.content().readableBytes();
    lastWrite =
        channel
            .write(response)
            .addListener(
                write -> {
                  request.memoryAccount.close();
                  if (isLast || !write.isSuccess()) {
                    channel.close();
                  }
                });
  }

  /** Responses that fit in the socket's buffer, as nearly all do, never start a timer. */
  private void updateSendTimer() {
    ChannelFuture write = lastWrite;
    if (isSendTimerRunning || write == null || write.isDone()) {
      return;
    }
    isSendTimerRunning = true;
    TransferTimer timer = startTransferTimer(this::getSentBytes, () -> true, channel::close);
    write.addListener(
        _ -> {
          timer.cancel();
          isSendTimerRunning = false;
          updateSendTimer();
        });
  }

  private long getSentBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null
        ? writtenBytes
        : writtenBytes - unsent.totalPendingWriteBytes() + unsent.currentProgress();
  }

  /** A request that arrives in one read, as nearly all do, never starts a timer. */
  private void updateReceiveTimer() {
    if (receiving == null && isAdmitted && decoderAccount.getReservedBytes() == 0) {
      cancelReceiveTimer();
    } else if (receiveTimer == null) {
      receiveTimer =
          startTransferTimer(
              () -> receivedBytes,
              () -> receiving != null || decoderAccount.getReservedBytes() > 0,
              this::expireReceiving);
    }
  }

  private void expireReceiving() {
    if (!isAdmitted) {
      channel.close();
      return;
    }
    abortReceiving(
        ErrorType.REQUEST_TIMEOUT.createException(
            "the request did not arrive completely within %d ms, or arrived at less than %d bytes a second while the node was short of memory",
            server.config().limits().transferTimeout().toMillis(),
            TransferTimer.MIN_CONTENDED_BYTES_PER_SECOND));
    advance();
  }

  private void cancelReceiveTimer() {
    if (receiveTimer != null) {
      receiveTimer.cancel();
      receiveTimer = null;
    }
  }

  private TransferTimer startTransferTimer(
      LongSupplier transferredBytes, BooleanSupplier holdsMemory, Runnable expiryAction) {
    return new TransferTimer(
        channel.eventLoop(),
        server.config().limits().transferTimeout(),
        transferredBytes,
        () -> holdsMemory.getAsBoolean() && server.budget().isContended(),
        expiryAction);
  }
}
