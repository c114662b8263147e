package com.kavra.search.server.http.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/** Netty's decoder, which also tells how much memory an incomplete head holds. */
final class RequestDecoder extends HttpRequestDecoder {
  /** The longest request line, and the most bytes of headers. */
  static final int MAX_HEAD_BYTES = 16 << 10;

  /** A header of four bytes becomes several objects. */
  private static final long MEMORY_PER_DECODED_BYTE = 32;

  /** Some clients send blank lines after a request. */
  private static final int MIN_COUNTED_BYTES = 64;

  private long decodedBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(Integer.MAX_VALUE));
  }

  /** Returns about how much memory the input holds that is in no decoded message yet. */
  long estimatePendingBytes() {
    return decodedBytes + actualReadableBytes() < MIN_COUNTED_BYTES
        ? 0
        : decodedBytes * MEMORY_PER_DECODED_BYTE + actualReadableBytes();
  }

  boolean isBetweenMessages() {
    return decodedBytes + actualReadableBytes() == 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, messages);
    decodedBytes = messages.isEmpty() ? decodedBytes + input.readerIndex() - startIndex : 0;
  }
}
