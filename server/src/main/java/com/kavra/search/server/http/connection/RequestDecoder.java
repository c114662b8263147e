package com.kavra.search.server.http.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.function.Supplier;

/**
 * Netty's decoder, which also tells how much memory it holds, and starts a request only when its
 * connection has room for one. Until then it keeps the input of one read, and the socket is not
 * read.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** What a connection does with further input. */
  enum Demand {
    DECODE,
    /** Finishes the current request, and starts no other. */
    PAUSE,
    DISCARD
  }

  /** The longest request line, and the most bytes of headers. */
  static final int MAX_HEAD_BYTES = 16 << 10;

  /** A header of four bytes becomes several objects. */
  private static final long MEMORY_PER_DECODED_BYTE = 32;

  /** Some clients send blank lines after a request. */
  private static final int MIN_COUNTED_BYTES = 64;

  /** A line buffer up to this size is part of what every connection takes. */
  private static final int MAX_UNCOUNTED_LINE_BYTES = 2 << 10;

  private Supplier<Demand> demandSupplier = () -> Demand.DECODE;
  private long decodedBytes;

  /** Bounds Netty's buffer for lines, which never shrinks. */
  private long maxHeadBytes;

  private boolean isInBody;
  private boolean isPaused;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(Integer.MAX_VALUE));
  }

  void setDemandSupplier(Supplier<Demand> supplier) {
    demandSupplier = supplier;
  }

  /** Returns about how much memory the decoder holds that is in no decoded message. */
  long estimateRetainedBytes() {
    long lineBytes =
        maxHeadBytes > MAX_UNCOUNTED_LINE_BYTES ? Math.min(maxHeadBytes, MAX_HEAD_BYTES) : 0;
    return isPaused || hasIncompleteInput()
        ? lineBytes + decodedBytes * MEMORY_PER_DECODED_BYTE + internalBuffer().capacity()
        : lineBytes;
  }

  /** Returns whether the decoder waits for the rest of a head. */
  boolean hasIncompleteInput() {
    return !isPaused && decodedBytes + actualReadableBytes() >= MIN_COUNTED_BYTES;
  }

  /** Returns whether a new decoder would have the same state, and a smaller buffer for lines. */
  boolean shouldBeReplaced() {
    return maxHeadBytes > MAX_UNCOUNTED_LINE_BYTES && !isInBody && !isPaused && isBetweenMessages();
  }

  boolean isBetweenMessages() {
    return decodedBytes + actualReadableBytes() == 0;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Handles the input that the decoder holds by the current demand. Not to be called in a read. */
  void resumeDecoding(ChannelHandlerContext context) throws Exception {
    isPaused = false;
    if (demandSupplier.get() == Demand.DISCARD) {
      dropIncompleteHead(context);
    }
    channelRead(context, Unpooled.EMPTY_BUFFER);
    context.channel().config().setAutoRead(!isPaused);
    channelReadComplete(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isPaused) {
      // The superclass would read more, because it has decoded nothing.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    Demand demand = demandSupplier.get();
    if (demand == Demand.DISCARD) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (demand == Demand.PAUSE && !isInBody && decodedBytes == 0) {
      isPaused = true;
      context.channel().config().setAutoRead(false);
      return;
    }
    int startIndex = input.readerIndex();
    super.decode(context, input, messages);
    decodedBytes += input.readerIndex() - startIndex;
    if (!isInBody) {
      maxHeadBytes = Math.max(maxHeadBytes, decodedBytes);
    }
    if (!messages.isEmpty()) {
      decodedBytes = 0;
      isInBody = !(messages.getLast() instanceof LastHttpContent);
    }
  }

  private void dropIncompleteHead(ChannelHandlerContext context) throws Exception {
    reset();
    super.decode(context, Unpooled.EMPTY_BUFFER, List.of());
    decodedBytes = 0;
  }
}
