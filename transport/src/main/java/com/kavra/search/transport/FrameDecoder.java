package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.transport.Frames.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into the handshake and the frames that follow it. Each frame is
 * copied once, into an array of its own that codecs may keep.
 *
 * <p>Confined to the channel's event loop.
 */
abstract class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  private boolean hasHandshake;
  private int frameLength;
  private int lengthByteCount;
  private byte @Nullable [] frame;
  private int frameByteCount;

  /** Receives the peer's identity. An exception closes the connection. */
  abstract void onHandshake(ChannelHandlerContext context, Handshake handshake);

  /** Receives a frame's body. An exception closes the connection. */
  abstract void onFrame(BinaryReader reader);

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable checkHandshake =
        () -> {
          if (!hasHandshake) {
            context.close();
          }
        };
    Future<?> timer =
        context
            .executor()
            .schedule(checkHandshake, HANDSHAKE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    // The timer would keep a closed channel and its TLS buffers on the heap.
    context.channel().closeFuture().addListener(_ -> timer.cancel(false));
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (frame == null) {
          readLengthByte(input);
        } else {
          readBody(context, input, frame);
        }
      }
    } finally {
      input.release();
    }
  }

  private void readLengthByte(ByteBuf input) {
    frameLength |= input.readUnsignedByte() << (Byte.SIZE * lengthByteCount++);
    if (lengthByteCount < Integer.BYTES) {
      return;
    }
    int maxLength = hasHandshake ? Frames.MAX_FRAME_BYTES : Frames.MAX_HANDSHAKE_BYTES;
    if (frameLength < 1 || frameLength > maxLength) {
      throw new IllegalArgumentException(
          "frame length must be from 1 to %d, got %d".formatted(maxLength, frameLength));
    }
    frame = new byte[frameLength];
    frameLength = 0;
    lengthByteCount = 0;
    frameByteCount = 0;
  }

  private void readBody(ChannelHandlerContext context, ByteBuf input, byte[] body) {
    int byteCount = Math.min(input.readableBytes(), body.length - frameByteCount);
    input.readBytes(body, frameByteCount, byteCount);
    frameByteCount += byteCount;
    if (frameByteCount < body.length) {
      return;
    }
    frame = null;
    if (hasHandshake) {
      onFrame(new BinaryReader(body));
    } else {
      onHandshake(context, Handshake.decode(new BinaryReader(body)));
      hasHandshake = true;
    }
  }
}
