package com.kavra.search.server.http;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Collects the body of one request. Memory is reserved as bytes arrive, never on the word of a
 * {@code Content-Length} alone. Used by one thread at a time.
 */
public final class RequestBody {
  /** Stands for the objects of a request, so that empty requests are bounded too. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final int INFLATE_STEP_BYTES = 8192;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte[] EMPTY = new byte[0];

  private final LongConsumer memoryReserver;
  private final int maxBytes;
  private byte[] bytes = EMPTY;
  private int length;
  private long reservedBytes;

  /** {@code memoryReserver} reserves a number of bytes, or throws. */
  public RequestBody(LongConsumer memoryReserver, int maxBytes) {
    this.memoryReserver = memoryReserver;
    this.maxBytes = maxBytes;
  }

  static KavraException rejectSize(int maxBytes) {
    return ErrorType.TOO_LARGE.createException(
        "the request body is larger than the limit of %d bytes", maxBytes);
  }

  /** Appends a chunk; {@code declaredLength} is the length of the whole body, or -1 if unknown. */
  public void append(ByteBuf chunk, long declaredLength) {
    int chunkLength = chunk.readableBytes();
    ensureCapacity((long) length + chunkLength, declaredLength < 0 ? maxBytes : declaredLength);
    chunk.readBytes(bytes, length, chunkLength);
    length += chunkLength;
  }

  public int getLength() {
    return length;
  }

  /** Returns the whole body, decompressed if {@code isGzip}, and without a byte order mark. */
  public byte[] finish(boolean isGzip) {
    if (isGzip && length > 0) {
      inflate();
    }
    int markLength = BYTE_ORDER_MARK.length;
    boolean hasMark =
        length >= markLength && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength);
    if (hasMark || length < bytes.length) {
      bytes = Arrays.copyOfRange(bytes, hasMark ? markLength : 0, length);
    }
    return bytes;
  }

  /** The JDK's stream would end without an error at a later member with a damaged header. */
  private void inflate() {
    InputStream compressed = new ByteArrayInputStream(bytes, 0, length);
    bytes = EMPTY;
    length = 0;
    try (InputStream input =
        GzipCompressorInputStream.builder()
            .setInputStream(compressed)
            .setDecompressConcatenated(true)
            .get()) {
      byte[] step = new byte[INFLATE_STEP_BYTES];
      for (int count; (count = input.read(step)) >= 0; length += count) {
        ensureCapacity((long) length + count, maxBytes);
        System.arraycopy(step, 0, bytes, length, count);
      }
    } catch (IOException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the request body is not valid gzip: %s",
          requireNonNullElse(e.getMessage(), "it is truncated"));
    }
  }

  private void ensureCapacity(long required, long maxCapacity) {
    if (required > maxBytes) {
      throw rejectSize(maxBytes);
    }
    if (required <= bytes.length && reservedBytes > 0) {
      return;
    }
    int capacity = (int) Math.max(required, Math.min(bytes.length * 4L, maxCapacity));
    long additionalBytes = (long) capacity + OVERHEAD_BYTES - reservedBytes;
    if (additionalBytes > 0) {
      memoryReserver.accept(additionalBytes);
      reservedBytes += additionalBytes;
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }
}
