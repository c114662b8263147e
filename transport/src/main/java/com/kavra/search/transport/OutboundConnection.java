package com.kavra.search.transport;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.Frames.Handshake;
import com.kavra.search.transport.TransportException.Reason;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client side of one lane to one address. Connects on first use, and again after a failure.
 *
 * <p>A request is written only after the handshake has shown the expected node, and never twice. So
 * a request that fails before it was written is reported as not delivered.
 *
 * <p>{@link #send}, {@link #sendOneWay} and {@link #close} may be called from any thread. All other
 * state is confined to the event loop.
 */
final class OutboundConnection {
  /** After a failed connection attempt, requests fail at once for this long. */
  private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** One timer serves all requests, and fires at most this often. */
  private static final long TIMEOUT_RESOLUTION_NANOS = Duration.ofMillis(2).toNanos();

  private record Message(BinaryWriter frame, @Nullable Call<?> call) implements SendQueue.Item {}

  private record Call<R>(
      long requestId,
      String typeName,
      Codec<R> responseCodec,
      IntConsumer responseReserver,
      long deadlineNanos,
      CompletableFuture<R> response) {

    void complete(BinaryReader reader) {
      if (response.isDone()) {
        return;
      }
      if (reader.getRemainingBytes() > BinaryWriter.CHUNK_BYTES) {
        reader.setChunkListener(new DecodingMeter(reader, responseReserver)::reserveGrowth);
      }
      try {
        response.complete(Frames.decodeResponse(reader, responseCodec));
      } catch (KavraException | TransportException e) {
        response.completeExceptionally(e);
      } catch (RuntimeException e) {
        response.completeExceptionally(
            new TransportException(
                Reason.HANDLER_FAILED, "malformed response to %s: %s".formatted(typeName, e)));
      }
    }
  }

  private final ChannelFactory channelFactory;
  private final PollingEventLoop eventLoop;
  private final Supplier<Handshake> localHandshake;
  private final InetSocketAddress address;
  private final @Nullable NodeId expectedNode;
  private final SendQueue<Message> sendQueue;
  private final AtomicLong lastRequestId = new AtomicLong();

  private final LongObjectHashMap<Call<?>> writtenCalls = new LongObjectHashMap<>();
  private List<Message> unwrittenMessages = new ArrayList<>();
  private @Nullable Channel channel;
  private boolean isEstablished;
  private boolean isClosed;
  private long nextConnectNanos = System.nanoTime();
  private String lastFailure = "";
  private @Nullable ScheduledFuture<?> timer;
  private long timerDeadlineNanos;

  /** {@code expectedNode} is null if any node may answer. */
  OutboundConnection(
      ChannelFactory channelFactory,
      Lane lane,
      Supplier<Handshake> localHandshake,
      InetSocketAddress address,
      @Nullable NodeId expectedNode) {
    this.channelFactory = channelFactory;
    this.eventLoop = channelFactory.selectEventLoop(lane);
    this.localHandshake = localHandshake;
    this.address = address;
    this.expectedNode = expectedNode;
    this.sendQueue = new SendQueue<>(eventLoop, this::acceptMessages);
  }

  <Q, R> CompletableFuture<R> send(
      MessageType<Q, R> type, Q request, Duration timeout, IntConsumer responseReserver) {
    long requestId = lastRequestId.incrementAndGet();
    BinaryWriter frame;
    try {
      frame = Frames.encodeRequest(requestId, type.name(), type.requestCodec(), request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }

    Call<R> call =
        new Call<>(
            requestId,
            type.name(),
            type.responseCodec(),
            responseReserver,
            System.nanoTime() + timeout.toNanos(),
            new CompletableFuture<>());
    channelFactory.getMessageCounts().recordMessage(type.name(), frame.getSize());
    if (!sendQueue.offer(new Message(frame, call))) {
      failCall(call, Reason.QUEUE_FULL, "no space for %d bytes".formatted(frame.getSize()));
    }
    return call.response();
  }

  <Q> void sendOneWay(OneWayMessageType<Q> type, Q message) {
    BinaryWriter frame =
        Frames.encodeRequest(Frames.ONE_WAY_REQUEST_ID, type.name(), type.codec(), message);
    channelFactory.getMessageCounts().recordMessage(type.name(), frame.getSize());
    sendQueue.offer(new Message(frame, null));
  }

  /** Fails everything that is pending, and every later request. */
  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          lastFailure = "the connection was closed locally";
          if (channel != null) {
            channel.close();
          }
        });
  }

  private void acceptMessages(List<Message> messages) {
    for (Message message : messages) {
      if (message.call() != null) {
        scheduleTimer(message.call().deadlineNanos());
      }
    }
    if (channel != null && isEstablished) {
      writeMessages(channel, messages);
      return;
    }
    unwrittenMessages.addAll(messages);
    if (channel == null) {
      if (isClosed || System.nanoTime() - nextConnectNanos < 0) {
        failUnwrittenMessages();
      } else {
        connect();
      }
    }
  }

  private void writeMessages(Channel target, List<Message> messages) {
    for (Message message : messages) {
      if (message.call() != null) {
        writtenCalls.put(message.call().requestId(), message.call());
      }
    }
    channelFactory.getMessageCounts().recordSocketWrite();
    sendQueue.write(target, messages);
  }

  private void connect() {
    lastFailure = "the connection closed during the handshake";
    var attempt = channelFactory.connect(eventLoop, address, new ResponseDecoder());
    Channel newChannel = attempt.channel();
    channel = newChannel;
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            SendQueue.writeImmediately(newChannel, localHandshake.get().encode());
            newChannel.closeFuture().addListener(_ -> onChannelClosed());
          } else {
            lastFailure = attempt.cause().toString();
            onChannelClosed();
          }
        });
  }

  private void onChannelClosed() {
    if (!isEstablished) {
      nextConnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
    }
    channel = null;
    isEstablished = false;
    List<Call<?>> lostCalls = List.copyOf(writtenCalls.values());
    writtenCalls.clear();
    lostCalls.forEach(call -> failCall(call, Reason.CONNECTION_LOST, "the connection closed"));
    failUnwrittenMessages();
  }

  private void failUnwrittenMessages() {
    for (Message message : takeUnwrittenMessages()) {
      discardMessage(message, lastFailure);
    }
  }

  private List<Message> takeUnwrittenMessages() {
    List<Message> messages = unwrittenMessages;
    unwrittenMessages = new ArrayList<>();
    return messages;
  }

  private void discardMessage(Message message, String cause) {
    sendQueue.discard(message);
    if (message.call() != null) {
      failCall(message.call(), Reason.UNREACHABLE, cause);
    }
  }

  private void failCall(Call<?> call, Reason reason, String cause) {
    String message =
        call.typeName() + " to " + address.getHostString() + ":" + address.getPort() + ": " + cause;
    call.response().completeExceptionally(new TransportException(reason, message));
  }

  private void scheduleTimer(long deadlineNanos) {
    if (timer != null) {
      if (timerDeadlineNanos - deadlineNanos <= TIMEOUT_RESOLUTION_NANOS) {
        return;
      }
      timer.cancel(/* mayInterruptIfRunning= */ false);
    }
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(deadlineNanos - nowNanos, TIMEOUT_RESOLUTION_NANOS);
    timerDeadlineNanos = nowNanos + delayNanos;
    timer = eventLoop.schedule(this::expireCalls, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void expireCalls() {
    timer = null;
    long nowNanos = System.nanoTime();
    for (Call<?> call : List.copyOf(writtenCalls.values())) {
      if (nowNanos - call.deadlineNanos() >= 0) {
        writtenCalls.remove(call.requestId());
        failCall(call, Reason.TIMEOUT, "no response before the timeout");
      } else {
        scheduleTimer(call.deadlineNanos());
      }
    }
    for (Message message : takeUnwrittenMessages()) {
      Call<?> call = message.call();
      if (call != null && nowNanos - call.deadlineNanos() >= 0) {
        discardMessage(message, "not connected before the timeout");
        continue;
      }
      unwrittenMessages.add(message);
      if (call != null) {
        scheduleTimer(call.deadlineNanos());
      }
    }
  }

  private final class ResponseDecoder extends FrameDecoder {
    /** The call whose large response is partly received. */
    private @Nullable Call<?> arrivingCall;

    @Override
    void onHandshake(ChannelHandlerContext context, Handshake handshake) {
      if (expectedNode != null && !expectedNode.equals(handshake.node())) {
        throw new IllegalStateException(
            "expected node %s, found node %s".formatted(expectedNode, handshake.node()));
      }
      if (expectedNode == null) {
        Compatibility.checkSeed(handshake.compatibility());
      }
      localHandshake.get().compatibility().checkPeer(handshake.compatibility());
      isEstablished = true;
      writeMessages(context.channel(), takeUnwrittenMessages());
    }

    @Override
    boolean admitLargeFrame(BinaryReader prefix, int frameBytes) {
      Call<?> call = writtenCalls.get(prefix.readVarLong());
      if (call == null) {
        return false;
      }
      try {
        call.responseReserver().accept(frameBytes);
      } catch (KavraException e) {
        writtenCalls.remove(call.requestId());
        call.response().completeExceptionally(e);
        return false;
      }
      arrivingCall = call;
      long requestId = call.requestId();
      var _ =
          call.response()
              .exceptionallyAsync(
                  _ -> {
                    discardResponse(requestId);
                    return null;
                  },
                  new EventLoopExecutor(eventLoop));
      return true;
    }

    /** The sender of a cancelled or expired request no longer reserves the response's chunks. */
    private void discardResponse(long requestId) {
      if (arrivingCall != null && arrivingCall.requestId() == requestId) {
        arrivingCall = null;
        writtenCalls.remove(requestId);
        discardLargeFrame();
      }
    }

    @Override
    void onFrame(BinaryReader reader) {
      arrivingCall = null;
      Call<?> call = writtenCalls.remove(reader.readVarLong());
      if (call == null) {
        return;
      }
      if (LargeFrameExecutor.isSlowResponse(call.responseCodec(), reader)) {
        channelFactory
            .getLargeFrameExecutor()
            .submitFrame(requireNonNull(channel), reader, () -> call.complete(reader));
      } else {
        call.complete(reader);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      lastFailure = cause.toString();
      context.close();
    }
  }
}
