package com.kavra.search.transport;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.transport.Frames.Handshake;
import com.kavra.search.transport.HandlerRegistry.OneWayEntry;
import com.kavra.search.transport.HandlerRegistry.RequestEntry;
import com.kavra.search.transport.TransportException.Reason;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server side of a connection: dispatches requests and returns their responses.
 *
 * <p>The first message shows the connection's lane. If that has a dedicated event loop, the channel
 * moves there before any handler runs. Reads are confined to the channel's event loop. Responses
 * are queued from any thread.
 */
final class InboundConnection extends FrameDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  private static final int MAX_LOG_LINES_PER_SECOND = 10;
  private static final int MAX_LOGGED_CAUSE_CHARS = 500;

  /** Whoever reaches the port can cause a failure, and must not be able to fill the disk. */
  private static final RateLimiter LOG_LIMITER = RateLimiter.create(MAX_LOG_LINES_PER_SECOND);

  private record Response(BinaryWriter frame) implements SendQueue.Item {}

  private final Channel channel;
  private final Handshake localHandshake;
  private final HandlerRegistry handlers;
  private final ChannelFactory channelFactory;
  private final Consumer<Handshake> peerListener;
  private final UnauthenticatedConnections.Registration registration;
  private SendQueue<Response> sendQueue;

  /** Takes the small responses while large ones fill {@link #sendQueue}. */
  private SendQueue<Response> overflowQueue;

  private @Nullable NodeId peer;
  private boolean hasReceivedMessage;

  /** While the channel moves to another event loop, the messages that have arrived, in order. */
  private @Nullable List<Runnable> deferredMessages;

  InboundConnection(
      Channel channel,
      Handshake localHandshake,
      HandlerRegistry handlers,
      ChannelFactory channelFactory,
      Consumer<Handshake> peerListener) {
    this.channel = channel;
    this.localHandshake = localHandshake;
    this.handlers = handlers;
    this.channelFactory = channelFactory;
    this.peerListener = peerListener;
    createQueues(getEventLoop());
    this.registration = channelFactory.getUnauthenticatedConnections().registerChannel(channel);
  }

  private void createQueues(PollingEventLoop eventLoop) {
    sendQueue = new SendQueue<>(eventLoop, responses -> writeResponses(sendQueue, responses));
    overflowQueue =
        new SendQueue<>(eventLoop, responses -> writeResponses(overflowQueue, responses));
  }

  private void writeResponses(SendQueue<Response> queue, List<Response> responses) {
    channelFactory.getMessageCounts().recordSocketWrite();
    queue.write(channel, responses);
  }

  @Override
  void onHandshake(ChannelHandlerContext context, Handshake handshake) {
    // Sent before the check, so that a refused peer can report the cause.
    SendQueue.writeImmediately(channel, localHandshake.encode());
    localHandshake.compatibility().checkPeer(handshake.compatibility());
    registration.markAuthenticated();
    peer = handshake.node();
    peerListener.accept(handshake);
  }

  @Override
  void onFrame(BinaryReader reader) {
    long requestId = reader.readVarLong();
    int typeId = reader.readInt();
    if (!hasReceivedMessage) {
      hasReceivedMessage = true;
      Lane lane = handlers.findLane(typeId);
      if (lane != null && channelFactory.hasDedicatedLoop(lane)) {
        moveToEventLoop(channelFactory.selectEventLoop(lane));
      }
    }
    if (deferredMessages == null) {
      dispatchMessage(requestId, typeId, reader);
    } else {
      deferredMessages.add(() -> dispatchMessage(requestId, typeId, reader));
    }
  }

  /** Netty deregisters in a later task, so the current read ends on the current loop. */
  private void moveToEventLoop(PollingEventLoop target) {
    List<Runnable> messages = new ArrayList<>();
    deferredMessages = messages;
    createQueues(target);
    channel
        .deregister()
        .addListener(
            _ ->
                target
                    .register(channel)
                    .addListener(
                        move -> {
                          if (move.isSuccess()) {
                            dispatchDeferredMessages(messages);
                          }
                        }));
  }

  private void dispatchDeferredMessages(List<Runnable> messages) {
    deferredMessages = null;
    try {
      messages.forEach(Runnable::run);
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  private PollingEventLoop getEventLoop() {
    return (PollingEventLoop) channel.eventLoop();
  }

  private void dispatchMessage(long requestId, int typeId, BinaryReader reader) {
    NodeId sender = Objects.requireNonNull(peer);
    if (requestId == Frames.ONE_WAY_REQUEST_ID) {
      OneWayEntry<Object> entry = handlers.findOneWayEntry(typeId);
      if (entry != null) {
        entry.handleMessage(sender, entry.type().codec().read(reader));
      }
      return;
    }
    RequestEntry<Object, Object> entry = handlers.findRequestEntry(typeId);
    if (entry == null) {
      String message = "node %s has no handler for the message".formatted(localHandshake.node());
      sendResponse(
          Frames.encodeFailure(requestId, new TransportException(Reason.UNREACHABLE, message)));
      return;
    }
    if (LargeFrameExecutor.isSlowRequest(entry.type().requestCodec(), reader)) {
      channelFactory
          .getLargeFrameExecutor()
          .submitFrame(channel, reader, () -> startRequest(sender, requestId, entry, reader));
    } else if (!startRequest(sender, requestId, entry, reader)
        && entry.type().lane() == Lane.INTERACTIVE) {
      getEventLoop().recordSubRequest();
      // The responses to requests that arrived together would otherwise be split over two writes.
      sendQueue.deferUntilNextPoll();
    }
  }

  /** Decodes a request and calls its handler. Returns whether that has answered at once. */
  private boolean startRequest(
      NodeId sender, long requestId, RequestEntry<Object, Object> entry, BinaryReader reader) {
    CompletableFuture<Object> response =
        entry.handleRequest(sender, entry.type().requestCodec().read(reader));
    response.whenComplete(
        (value, failure) -> {
          BinaryWriter frame = encodeOutcome(requestId, entry, value, failure);
          channelFactory.getMessageCounts().recordMessage(entry.type().name(), frame.getSize());
          sendOutcome(requestId, entry.type().lane(), frame);
        });
    return response.isDone();
  }

  private static BinaryWriter encodeOutcome(
      long requestId,
      RequestEntry<Object, Object> entry,
      Object value,
      @Nullable Throwable failure) {
    if (failure != null) {
      return Frames.encodeFailure(requestId, entry.translateFailure(failure));
    }
    try {
      return Frames.encodeResponse(requestId, entry.type().responseCodec(), value);
    } catch (RuntimeException | Error e) {
      return Frames.encodeFailure(requestId, entry.translateFailure(e));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && (peer != null || LOG_LIMITER.tryAcquire())) {
      LOGGER.warn(
          "Closing the connection from {}: {}", channel.remoteAddress(), describeFailure(cause));
    }
    context.close();
  }

  private static String describeFailure(Throwable failure) {
    // That exception's message has the peer's input, which may be an HTTP request with an API key.
    return failure.getCause() instanceof NotSslRecordException
        ? "the peer does not use TLS; an HTTP client needs [http.port]"
        : Ascii.truncate(failure.toString(), MAX_LOGGED_CAUSE_CHARS, "...");
  }

  /** A large response that does not fit the queue fails only its own request. */
  private void sendOutcome(long requestId, Lane lane, BinaryWriter frame) {
    if (frame.getSize() <= BinaryWriter.CHUNK_BYTES) {
      sendResponse(frame);
    } else if (!sendQueue.offer(new Response(frame))) {
      String message =
          "the send queue of node %s has no space for a response of %d bytes"
              .formatted(localHandshake.node(), frame.getSize());
      // A 503 would deny that a write was applied. After a timeout, its outcome is unknown.
      sendResponse(
          Frames.encodeFailure(
              requestId,
              lane == Lane.INTERACTIVE
                  ? new KavraException(ErrorType.UNAVAILABLE, message)
                  : new TransportException(Reason.TIMEOUT, message)));
    }
  }

  private void sendResponse(BinaryWriter frame) {
    Response response = new Response(frame);
    boolean isQueued =
        sendQueue.offer(response)
            || (frame.getSize() <= BinaryWriter.CHUNK_BYTES && overflowQueue.offer(response));
    // The peer has stopped reading. Closing fails its requests at once and frees the queues.
    if (!isQueued && channel.isOpen()) {
      channel.close();
    }
  }
}
