package com.kavra.search.server.http.response;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.OutputStream;
import java.util.function.LongConsumer;

/** A pooled network buffer that reports each length before it grows to it. Not thread-safe. */
final class ResponseBuffer extends OutputStream {
  private final LongConsumer lengthCheck;
  private final ByteBuf content;
  private long checkedLength;

  /** {@code lengthCheck} throws to refuse a length in bytes. */
  ResponseBuffer(ByteBufAllocator allocator, int expectedBytes, LongConsumer lengthCheck) {
    lengthCheck.accept(expectedBytes);
    this.lengthCheck = lengthCheck;
    this.checkedLength = expectedBytes;
    this.content = allocator.ioBuffer(expectedBytes);
  }

  /** Returns the buffer, which the caller releases. */
  ByteBuf getContent() {
    return content;
  }

  @Override
  public void write(int value) {
    ensureWritable(1);
    content.writeByte(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    ensureWritable(length);
    content.writeBytes(bytes, offset, length);
  }

  private void ensureWritable(int byteCount) {
    long length = (long) content.writerIndex() + byteCount;
    if (length > checkedLength) {
      lengthCheck.accept(length);
      checkedLength = length;
    }
    if (length > content.capacity()) {
      // Netty grows a large buffer by a constant step, which takes quadratic time.
      content.capacity(Ints.saturatedCast(length + length / 2));
    }
  }
}
