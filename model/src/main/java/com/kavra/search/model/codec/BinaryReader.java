package com.kavra.search.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link BinaryWriter} wrote. Reading past the end throws {@link
 * IndexOutOfBoundsException} before anything is allocated. Not thread-safe.
 */
public final class BinaryReader {
  private byte[] buffer;
  private int limit;
  private int position;

  /** The bytes that follow {@link #limit}. Null if there never were any. */
  private @Nullable Queue<ByteBuffer> laterChunks;

  private int laterChunkBytes;
  private Runnable chunkListener = () -> {};

  public BinaryReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public BinaryReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /**
   * Returns a reader of the concatenation of {@code chunks}, which it takes over. It removes each
   * one that it has read, so that the decoded values can take its memory.
   */
  public static BinaryReader createChunked(Queue<ByteBuffer> chunks) {
    BinaryReader reader = new BinaryReader(new byte[0]);
    reader.laterChunks = chunks;
    reader.laterChunkBytes = chunks.stream().mapToInt(ByteBuffer::remaining).sum();
    return reader;
  }

  /** Runs {@code listener} before each read that passes the end of a chunk. It may throw. */
  public void setChunkListener(Runnable listener) {
    chunkListener = listener;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    int start = skipBytes(1);
    return Byte.toUnsignedInt(buffer[start]);
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    int start = skipBytes(Integer.BYTES);
    return (int) BinaryWriter.INT_VIEW.get(buffer, start);
  }

  public long readLong() {
    int start = skipBytes(Long.BYTES);
    return (long) BinaryWriter.LONG_VIEW.get(buffer, start);
  }

  public float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int nextByte = readByte();
      value |= (nextByte & 0x7FL) << shift;
      if (nextByte < 0x80) {
        return value;
      }
    }
  }

  public long readSignedVarLong() {
    long encoded = readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public byte[] readByteArray() {
    int length = readVarInt();
    if (length > limit - position) {
      return joinChunks(length);
    }
    int start = skipBytes(length);
    return Arrays.copyOfRange(buffer, start, position);
  }

  public String readString() {
    int length = readVarInt();
    int start = skipBytes(length);
    return length == 0 ? "" : new String(buffer, start, length, UTF_8);
  }

  /** Reads one of {@code constants}, which is the result of the enum's {@code values()}. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    return constants[readVarInt()];
  }

  public <T> @Nullable T readNullable(Function<BinaryReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  public <T> List<T> readList(Function<BinaryReader, T> decoder) {
    int count = readVarInt();
    List<T> values = new ArrayList<>(Math.min(count, getRemainingBytes()));
    for (int i = 0; i < count; i++) {
      values.add(decoder.apply(this));
    }
    return values;
  }

  /**
   * Advances by {@code byteCount}, and returns the offset of the first byte skipped in the array
   * that {@link #getBuffer} returns afterwards.
   */
  public int skipBytes(int byteCount) {
    if (byteCount > limit - position) {
      loadBytes(byteCount);
    }
    int start = Objects.checkFromIndexSize(position, byteCount, limit);
    position += byteCount;
    return start;
  }

  /** Returns the backing array, for reading a range without copying it. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getRemainingBytes() {
    return limit - position + laterChunkBytes;
  }

  /** Replaces {@link #buffer} with an array that has at least the next {@code byteCount} bytes. */
  private void loadBytes(int byteCount) {
    Objects.checkFromIndexSize(0, byteCount, getRemainingBytes());
    Queue<ByteBuffer> chunks = requireNonNull(laterChunks);
    ByteBuffer next;
    if (position == limit && chunks.element().remaining() >= byteCount) {
      chunkListener.run();
      next = chunks.remove();
      laterChunkBytes -= next.remaining();
    } else {
      next = ByteBuffer.wrap(joinChunks(byteCount));
    }
    buffer = next.array();
    position = next.arrayOffset() + next.position();
    limit = next.arrayOffset() + next.limit();
  }

  /** Reads {@code byteCount} bytes, which must be more than {@link #buffer} has left. */
  private byte[] joinChunks(int byteCount) {
    Objects.checkFromIndexSize(0, byteCount, getRemainingBytes());
    Queue<ByteBuffer> chunks = requireNonNull(laterChunks);
    chunkListener.run();
    byte[] bytes = new byte[byteCount];
    int offset = limit - position;
    System.arraycopy(buffer, position, bytes, 0, offset);
    position = limit;
    laterChunkBytes -= byteCount - offset;
    while (offset < byteCount) {
      ByteBuffer chunk = chunks.element();
      int length = Math.min(chunk.remaining(), byteCount - offset);
      chunk.get(bytes, offset, length);
      offset += length;
      if (!chunk.hasRemaining()) {
        chunks.remove();
      }
    }
    return bytes;
  }
}
