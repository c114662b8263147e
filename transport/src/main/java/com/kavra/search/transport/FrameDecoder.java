package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.transport.Frames.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into the handshake and the frames that follow it. A large frame is
 * held in chunks, since G1 can fail to allocate one large array in a heap that has the room.
 *
 * <p>Confined to the channel's event loop.
 */
abstract class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  private boolean hasHandshake;
  private int frameLength;
  private int lengthByteCount;
  private int missingFrameBytes;
  private boolean isFrameDiscarded;
  private Queue<ByteBuffer> completeChunks = new ArrayDeque<>();
  private @Nullable ByteBuffer chunk;

  /** Receives the peer's identity. An exception closes the connection. */
  abstract void onHandshake(ChannelHandlerContext context, Handshake handshake);

  /** Receives a frame's body. An exception closes the connection. */
  abstract void onFrame(BinaryReader reader);

  /**
   * Returns whether to keep a frame of several chunks. Otherwise its bytes are skipped.
   *
   * @param prefix reads the first chunk
   */
  boolean admitLargeFrame(BinaryReader prefix, int frameBytes) {
    return true;
  }

  /** Frees the chunks of the admitted large frame that is arriving, and skips its other bytes. */
  final void discardLargeFrame() {
    completeChunks.clear();
    chunk = null;
    isFrameDiscarded = true;
  }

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
        if (missingFrameBytes == 0) {
          readLengthByte(input);
        } else if (isFrameDiscarded) {
          int byteCount = Math.min(input.readableBytes(), missingFrameBytes);
          input.skipBytes(byteCount);
          missingFrameBytes -= byteCount;
        } else {
          readBody(context, input);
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
    missingFrameBytes = frameLength;
    isFrameDiscarded = false;
    frameLength = 0;
    lengthByteCount = 0;
  }

  private void readBody(ChannelHandlerContext context, ByteBuf input) {
    ByteBuffer current =
        chunk == null
            ? ByteBuffer.allocate(Math.min(missingFrameBytes, BinaryWriter.CHUNK_BYTES))
            : chunk;
    int byteCount = Math.min(input.readableBytes(), current.remaining());
    input.readBytes(current.array(), current.position(), byteCount);
    current.position(current.position() + byteCount);
    missingFrameBytes -= byteCount;
    chunk = current.hasRemaining() ? current : null;
    if (chunk == null) {
      addChunk(context, current.flip());
    }
  }

  private void addChunk(ChannelHandlerContext context, ByteBuffer complete) {
    if (!completeChunks.isEmpty()) {
      completeChunks.add(complete);
      if (missingFrameBytes == 0) {
        BinaryReader reader = BinaryReader.createChunked(completeChunks);
        completeChunks = new ArrayDeque<>();
        onFrame(reader);
      }
      return;
    }
    BinaryReader reader =
        new BinaryReader(complete.array(), complete.arrayOffset(), complete.remaining());
    if (!hasHandshake) {
      onHandshake(context, Handshake.decode(reader));
      hasHandshake = true;
    } else if (missingFrameBytes == 0) {
      onFrame(reader);
    } else if (admitLargeFrame(reader, complete.remaining() + missingFrameBytes)) {
      completeChunks.add(complete);
    } else {
      isFrameDiscarded = true;
    }
  }
}
