package com.kavra.search.server.http.connection;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.server.http.RequestHead;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.TraceHeaders;
import com.kavra.search.server.http.admission.BatchingEventLoopGroup;
import com.kavra.search.server.http.response.ResponseRenderer;
import com.kavra.search.transport.UnauthenticatedConnections;
import io.netty.channel.Channel;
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
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Confined to its event loop.
 *
 * <p>Responses leave in request order. Pipelined requests that change nothing run concurrently; any
 * other request runs alone, as RFC 9112 requires. {@link #getDemand} decides when the next request
 * is decoded.
 *
 * <p>Until a request has shown a valid key, {@link UnauthenticatedConnections} counts the memory of
 * the connection. After that, the request budget counts every head, body and response.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** The user event that closes a connection unless it has a request in progress. */
  static final Object CLOSE_IF_IDLE = new Object();

  /** The user event that answers every unanswered request with an error, and closes. */
  static final Object ABORT_REQUESTS = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED_COUNT = 128;

  /** Bounds the work of a connection without a key, and the responses in its socket. */
  private static final int MAX_UNAUTHENTICATED_REQUEST_COUNT = 100;

  /** A URI is kept as sent and decoded, in strings of up to two bytes for each character. */
  private static final int MEMORY_PER_URI_BYTE = 4;

  /** The fixed reservation of a request covers a URI of this length. */
  private static final int MAX_UNCOUNTED_URI_BYTES = 256;

  /** Only an exhausted budget needs the memory of a request up to this size. */
  private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;

  /** A position in the order of responses. It has an exchange until it has a response. */
  private final class PendingRequest {
    final MemoryAccount memoryAccount = server.budget().openAccount();
    boolean isHeadMethod;
    boolean isReadinessProbe;
    boolean isSearch;
    TraceHeaders trace = TraceHeaders.NONE;

    /** These three are set only for a search. */
    String keyName = "";

    @Nullable String indexExpression;
    long startNanos;

    boolean keepAlive;
    boolean isHttp10;
    boolean expectsContinue;
    boolean isStarted;

    /** Whether the request has started, and may change something. */
    boolean hasEffect;

    @Nullable RequestHead head;
    @Nullable Exchange exchange;
    @Nullable FullHttpResponse response;
  }

  private final ServerContext server;
  private final Channel channel;
  private RequestDecoder decoder;
  private final MemoryAccount decoderAccount;
  private final UnauthenticatedConnections.Registration registration;
  private final ResponseSender sender;
  private final ArrayDeque<PendingRequest> unanswered = new ArrayDeque<>(2);

  /** The complete writes that were unanswered at the disconnect. The first one is running. */
  private final ArrayDeque<PendingRequest> disconnectedWrites = new ArrayDeque<>(0);

  /** The request whose body is arriving. If it was refused, the body is read and dropped. */
  private @Nullable PendingRequest receiving;

  private @Nullable TransferTimer receiveTimer;
  private long receivedBytes;
  private long lastBudgetRefusalCount;
  private int unauthenticatedRequestCount;
  private boolean isResumeScheduled;

  /** Whether a request has passed the access checks. Until then, the receive timer runs. */
  private boolean isAdmitted;

  /** Whether the last request that this connection will answer has arrived. */
  private boolean isClosing;

  private @Nullable Future<?> ageTimer;
  private boolean isOld;
  private boolean hasRecentRequest = true;

  /** A client that pipelines may have sent a request that a closing response would lose. */
  private boolean hasPipelined;

  HttpConnection(
      ServerContext server,
      Channel channel,
      RequestDecoder decoder,
      UnauthenticatedConnections.Registration registration) {
    this.registration = registration;
    this.sender =
        new ResponseSender(
            server, channel, () -> unanswered.stream().anyMatch(request -> request.hasEffect));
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
    if (decoder.shouldBeReplaced()) {
      channel.eventLoop().execute(this::replaceDecoder);
    }
    reserveDecoderMemory();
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
        request.exchange.markDisconnected();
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

  /**
   * A pipelined request waits in the socket unless the client has a key and reads its responses,
   * and half of the budget is free. The writes that precede a disconnect still run.
   */
  RequestDecoder.Demand getDemand() {
    if (receiving != null) {
      return RequestDecoder.Demand.DECODE;
    }
    if (isClosing || (!isAdmitted && !channel.isActive())) {
      return RequestDecoder.Demand.DISCARD;
    }
    int pendingCount = unanswered.size() + sender.getUnsentCount();
    boolean hasRoom =
        pendingCount == 0
            || !channel.isActive()
            || (isAdmitted
                && pendingCount < MAX_PIPELINED_COUNT
                && channel.isWritable()
                && server.budget().getUsedBytes() < server.budget().getLimitBytes() / 2);
    return hasRoom ? RequestDecoder.Demand.DECODE : RequestDecoder.Demand.PAUSE;
  }

  /** Returns whether the next input starts a request, and a response to it could leave at once. */
  boolean isIdle() {
    return unanswered.isEmpty()
        && receiving == null
        && decoder.isBetweenMessages()
        && !isClosing
        && isAdmitted
        && !hasUnsentBytes()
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
            && request.trace.equals(TraceHeaders.NONE)
        ? request.head
        : null;
  }

  private boolean hasUnsentBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null || !unsent.isEmpty();
  }

  private void checkAge() {
    if (!hasRecentRequest) {
      closeIfIdle();
    }
    isOld = true;
    hasRecentRequest = false;
  }

  private void closeIfIdle() {
    if (unanswered.isEmpty() && receiving == null && !decoder.isPaused()) {
      isClosing = true;
      channel.writeAndFlush(channel.alloc().buffer(0)).addListener(ChannelFutureListener.CLOSE);
    }
  }

  /** Frees the buffer of a long head. In a new task, because the decoder may be on the stack. */
  private void replaceDecoder() {
    if (channel.isActive() && !isClosing && decoder.shouldBeReplaced()) {
      RequestDecoder previous = decoder;
      decoder = new RequestDecoder();
      decoder.setDemandSupplier(this::getDemand);
      channel.pipeline().replace(previous, null, decoder);
      reserveDecoderMemory();
    }
  }

  private void reserveDecoderMemory() {
    long pendingBytes = decoder.estimateRetainedBytes();
    if (!isAdmitted) {
      registration.setDecodedBytes(pendingBytes);
      return;
    }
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
    request.isHeadMethod = head.method().equals(HttpMethod.HEAD);
    request.keepAlive = HttpUtil.isKeepAlive(head);
    request.isHttp10 = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    request.expectsContinue = HttpUtil.is100ContinueExpected(head);
    hasRecentRequest = true;
    hasPipelined |= !unanswered.isEmpty();
    receiving = request;
    unanswered.add(request);
    try {
      RequestHead checkedHead = RequestHead.check(head, server.router(), server.config());
      request.head = checkedHead;
      request.trace = checkedHead.trace();
      request.isReadinessProbe = checkedHead.endpoint().route().isReadinessProbe();
      request.isSearch = checkedHead.endpoint().route().isSearch();
      if (checkedHead.caller().role() != Role.PUBLIC) {
        isAdmitted = true;
        registration.markAuthenticated();
      }
      if (request.isSearch) {
        request.keyName = checkedHead.caller().name();
        request.indexExpression = checkedHead.findIndexExpression();
        request.startNanos = System.nanoTime();
        checkedHead.caller().acquireSearchPermit();
      }
      server
          .admission()
          .checkRequest(checkedHead, BatchingEventLoopGroup.getLoad(channel.eventLoop()));

      request.memoryAccount.reserve(estimateHeadBytes(checkedHead));
      request.exchange =
          new Exchange(
              server,
              channel,
              checkedHead,
              request.memoryAccount,
              response -> completeRequest(request, response));

    } catch (KavraException e) {
      if (request.head == null) {
        request.trace = TraceHeaders.readHeaders(head.headers());
        AuditLog.logRefusal(head, server, channel, e.getType().getHttpStatus());
      }
      // A client that waits for 100 Continue may or may not send the body after an error.
      if (request.expectsContinue) {
        abortReceiving(e);
      } else {
        refuse(request, e);
      }
    }
    request.keepAlive &=
        isAdmitted || ++unauthenticatedRequestCount < MAX_UNAUTHENTICATED_REQUEST_COUNT;
    isClosing |= !request.keepAlive;
  }

  private static long estimateHeadBytes(RequestHead head) {
    int uriBytes = head.target().length();
    return uriBytes > MAX_UNCOUNTED_URI_BYTES ? (long) MEMORY_PER_URI_BYTE * uriBytes : 0;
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
    if (request.response != null) {
      return;
    }
    RequestHead head = request.head;
    if (head != null) {
      AuditLog.logRefusal(head, channel, error.getType().getHttpStatus());
    }
    request.response = ResponseRenderer.renderError(RestResponse.ofError(error), channel.alloc());
    request.memoryAccount.releaseAbove(0);
    if (isAdmitted) {
      request.memoryAccount.reserveUnconditionally(
          request.response.content().capacity() + (head == null ? 0 : estimateHeadBytes(head)));
    }
    // After a disconnect, the first refusal ends the decoding, which nothing else would bound.
    isClosing |= !channel.isActive();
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
    scheduleResume();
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
    resumeIfPossible();
    updateReceiveTimer();
  }

  private void resumeIfPossible() {
    if (decoder.isPaused() && getDemand() != RequestDecoder.Demand.PAUSE) {
      scheduleResume();
    }
  }

  /** In a new task, because the decoder may be on the stack. */
  private void scheduleResume() {
    if (isResumeScheduled) {
      return;
    }
    isResumeScheduled = true;
    channel
        .eventLoop()
        .execute(
            () -> {
              isResumeScheduled = false;
              ChannelHandlerContext context = channel.pipeline().context(decoder);
              try {
                if (context != null && channel.isActive()) {
                  decoder.resumeDecoding(context);
                }
              } catch (Exception e) {
                channel.pipeline().fireExceptionCaught(e);
              }
            });
  }

  private void startRequests() {
    boolean isAnyRunning = false;
    for (PendingRequest request : unanswered) {
      Exchange exchange = request.exchange;
      if (request == receiving) {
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
        request.hasEffect = !exchange.isReadOnly();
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
            request.hasEffect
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
    boolean wasCancelled = request.exchange == null || request.exchange.isCancelled();
    request.exchange = null;
    if (wasAborted || !channel.isActive()) {
      boolean hasFailed =
          !wasCancelled && response.status().codeClass() == HttpStatusClass.SERVER_ERROR;
      response.release();
      request.memoryAccount.close();
      if (disconnectedWrites.remove(request) && hasFailed) {
        // Each of them would wait for the same fault, and the last could overwrite later writes.
        disconnectedWrites.forEach(later -> later.memoryAccount.close());
        disconnectedWrites.clear();
      }
      startDisconnectedWrite();
      return;
    }
    request.head = null;
    request.memoryAccount.releaseAbove(Math.max(1, response.content().readableBytes()));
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
      sender.flushResponses();
    }
  }

  private void writeResponse(PendingRequest request, FullHttpResponse response) {
    boolean shouldClose = server.isDraining().get() || (isOld && !hasPipelined);
    boolean isLast =
        !request.keepAlive
            || (shouldClose && unanswered.isEmpty() && receiving == null && !decoder.isPaused());
    if (isLast) {
      isClosing = true;
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (request.isHttp10) {
      response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    if (request.isHeadMethod) {
      response.content().skipBytes(response.content().readableBytes());
    }
    request.trace.writeHeaders(response.headers());
    if (request.isSearch) {
      server
          .responseCounts()
          .getCallerCounts()
          .recordResponse(
              request.keyName,
              request.indexExpression,
              response.status().code(),
              System.nanoTime() - request.startNanos);
    }
    if (!request.isReadinessProbe) {
      server.responseCounts().recordResponse(response.status().code(), request.isSearch);
    }
    sender
        .writeResponse(response, request.hasEffect)
        .addListener(
            transfer -> {
              request.memoryAccount.close();
              if (isLast || !transfer.isSuccess()) {
                channel.close();
              } else {
                resumeIfPossible();
              }
            });
  }

  /** A request that arrives in one read, as nearly all do, never starts a timer. */
  private void updateReceiveTimer() {
    if (receiving == null && isAdmitted && !decoder.hasIncompleteInput()) {
      cancelReceiveTimer();
    } else if (receiveTimer == null) {
      lastBudgetRefusalCount = server.budget().getRefusalCount();
      receiveTimer =
          new TransferTimer(
              channel.eventLoop(),
              server.config().limits().transferTimeout(),
              () -> receivedBytes,
              this::refuseSlowRequestIfMemoryIsNeeded,
              this::expireReceiving);
    }
  }

  /** A slow request has the whole timeout, unless another one was refused for lack of memory. */
  private void refuseSlowRequestIfMemoryIsNeeded() {
    MemoryBudget budget = server.budget();
    long previousRefusalCount = lastBudgetRefusalCount;
    lastBudgetRefusalCount = budget.getRefusalCount();
    PendingRequest request = receiving;
    boolean hasBody = request != null && request.exchange != null && !decoder.hasIncompleteInput();
    long heldBytes =
        request != null && hasBody
            ? request.memoryAccount.getReservedBytes()
            : decoder.hasIncompleteInput() ? decoderAccount.getReservedBytes() : 0;
    boolean isNeeded =
        heldBytes > MAX_SMALL_REQUEST_BYTES
            ? budget.isContended()
            : heldBytes > 0 && budget.getUsedBytes() > budget.getLimitBytes() / 8 * 7;
    if (!isNeeded || lastBudgetRefusalCount == previousRefusalCount) {
      return;
    }
    KavraException error =
        ErrorType.BUSY.createException(
            "the request arrived at less than %d bytes a second while the node was short of memory; send it again",
            TransferTimer.MIN_CONTENDED_BYTES_PER_SECOND);
    if (request != null && hasBody) {
      refuse(request, error);
    } else {
      abortReceiving(error);
    }
    advance();
  }

  private void expireReceiving() {
    if (!isAdmitted) {
      channel.close();
      return;
    }
    abortReceiving(
        ErrorType.REQUEST_TIMEOUT.createException(
            "the request did not arrive completely within %d ms",
            server.config().limits().transferTimeout().toMillis()));
    advance();
  }

  private void cancelReceiveTimer() {
    if (receiveTimer != null) {
      receiveTimer.cancel();
      receiveTimer = null;
    }
  }
}
