package com.kavra.search.server.http.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the responses of one connection, and closes it if the client does not read them. The
 * response to a write is the only record of its outcome, and a client that loses it repeats the
 * write. So it always has the whole transfer timeout, and new requests get 429 instead. Confined to
 * the connection's event loop.
 */
final class ResponseSender {
  private final ServerContext server;
  private final Channel channel;
  private final BooleanSupplier hasUnansweredWrite;

  private @Nullable ChannelFuture lastTransfer;
  private boolean isTimerRunning;
  private long writtenBytes;
  private int unsentCount;
  private int unsentWriteOutcomeCount;

  /**
   * @param hasUnansweredWrite whether a write has started whose response is not passed here yet
   */
  ResponseSender(ServerContext server, Channel channel, BooleanSupplier hasUnansweredWrite) {
    this.server = server;
    this.channel = channel;
    this.hasUnansweredWrite = hasUnansweredWrite;
  }

  /** Returns the number of responses that the socket has not taken yet. */
  int getUnsentCount() {
    return unsentCount;
  }

  /** Returns the transfer of {@code response}, which starts with {@link #flushResponses}. */
  ChannelFuture writeResponse(FullHttpResponse response, boolean isWriteOutcome) {
    writtenBytes += response.content().readableBytes();
    unsentCount++;
    unsentWriteOutcomeCount += isWriteOutcome ? 1 : 0;
    lastTransfer =
        channel
            .write(response)
            .addListener(
                _ -> {
                  unsentCount--;
                  unsentWriteOutcomeCount -= isWriteOutcome ? 1 : 0;
                });
    return lastTransfer;
  }

  void flushResponses() {
    channel.flush();
    updateTimer();
  }

  /** Responses that fit in the socket's buffer, as nearly all do, never start a timer. */
  private void updateTimer() {
    ChannelFuture transfer = lastTransfer;
    if (isTimerRunning || transfer == null || transfer.isDone()) {
      return;
    }
    isTimerRunning = true;
    TransferTimer timer =
        new TransferTimer(
            channel.eventLoop(),
            server.config().limits().transferTimeout(),
            this::getSentBytes,
            this::closeIfContended,
            channel::close);
    transfer.addListener(
        _ -> {
          timer.cancel();
          isTimerRunning = false;
          updateTimer();
        });
  }

  private void closeIfContended() {
    if (server.budget().isContended()
        && unsentWriteOutcomeCount == 0
        && !hasUnansweredWrite.getAsBoolean()) {
      channel.close();
    }
  }

  private long getSentBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null
        ? writtenBytes
        : writtenBytes - unsent.totalPendingWriteBytes() + unsent.currentProgress();
  }
}
