package com.kavra.search.model.codec;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends little-endian and variable-length values to a growing array, for {@link BinaryReader} to
 * read. Not thread-safe.
 */
public final class BinaryWriter {
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VAR_LONG_BYTES = 10;

  /** Keeps the few bytes that follow a large array from doubling the buffer. */
  private static final int SPARE_BYTES = 64;

  /** Far below half a region of G1, so a chunk needs no contiguous free regions. */
  public static final int CHUNK_BYTES = 64 << 10;

  /** A shorter array costs less to copy than to refer to. */
  private static final int MIN_SHARED_BYTES = 256;

  /** The bytes that precede {@link #chunkStart}. Null unless the writer is chunked. */
  private final @Nullable List<ByteBuffer> completeChunks;

  private byte[] buffer;
  private int size;
  private int chunkStart;
  private int completeChunkBytes;

  public BinaryWriter() {
    this(128);
  }

  public BinaryWriter(int initialCapacity) {
    this(initialCapacity, null);
  }

  private BinaryWriter(int initialCapacity, @Nullable List<ByteBuffer> completeChunks) {
    this.completeChunks = completeChunks;
    buffer = new byte[initialCapacity];
  }

  /**
   * Returns a writer that never allocates a large array. Beyond {@link #CHUNK_BYTES} it keeps the
   * arguments of {@link #writeByteArray}, which must not change, and its content is available only
   * through {@link #visitChunks}.
   */
  public static BinaryWriter createChunked(int initialCapacity) {
    return new BinaryWriter(initialCapacity, new ArrayList<>());
  }

  /** Writes the low 8 bits of {@code value}. */
  public BinaryWriter writeByte(int value) {
    reserveBytes(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public BinaryWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public BinaryWriter writeInt(int value) {
    reserveBytes(Integer.BYTES);
    INT_VIEW.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public BinaryWriter writeLong(long value) {
    reserveBytes(Long.BYTES);
    LONG_VIEW.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public BinaryWriter writeFloat(float value) {
    return writeInt(Float.floatToRawIntBits(value));
  }

  public BinaryWriter writeDouble(double value) {
    return writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes 7 bits a byte. A negative value takes 5 bytes. */
  public BinaryWriter writeVarInt(int value) {
    return writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Writes 7 bits a byte. A negative value takes 10 bytes. */
  public BinaryWriter writeVarLong(long value) {
    reserveBytes(MAX_VAR_LONG_BYTES);
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    buffer[size++] = (byte) remainingBits;
    return this;
  }

  /** Writes a zig-zag encoding, which is short for values of small magnitude and either sign. */
  public BinaryWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes a range of {@code bytes} with no length prefix. */
  public BinaryWriter writeRawBytes(byte[] bytes, int offset, int length) {
    for (int copiedBytes = 0; copiedBytes != length; ) {
      reserveBytes(length - copiedBytes);
      int byteCount = Math.min(length - copiedBytes, buffer.length - size);
      System.arraycopy(bytes, offset + copiedBytes, buffer, size, byteCount);
      size += byteCount;
      copiedBytes += byteCount;
    }
    return this;
  }

  /** Writes the length of {@code bytes}, then its content. */
  public BinaryWriter writeByteArray(byte[] bytes) {
    writeVarInt(bytes.length);
    if (bytes.length < MIN_SHARED_BYTES || !needsChunks(bytes.length)) {
      return writeRawBytes(bytes, 0, bytes.length);
    }
    completeChunk();
    addChunk(ByteBuffer.wrap(bytes));
    return this;
  }

  public BinaryWriter writeString(String value) {
    return writeByteArray(value.getBytes(UTF_8));
  }

  /** Writes the ordinal, so reordering the constants changes the format. */
  public BinaryWriter writeEnum(Enum<?> value) {
    return writeVarInt(value.ordinal());
  }

  /** Writes whether {@code value} is present, then the value if it is. */
  public <T> BinaryWriter writeNullable(@Nullable T value, BiConsumer<BinaryWriter, T> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(this, value);
    }
    return this;
  }

  /** Writes the number of {@code values}, then each of them. */
  public <T> BinaryWriter writeList(Collection<T> values, BiConsumer<BinaryWriter, T> encoder) {
    writeVarInt(values.size());
    for (T value : values) {
      encoder.accept(this, value);
    }
    return this;
  }

  /** Returns the number of bytes written. */
  public int getSize() {
    return completeChunkBytes + size - chunkStart;
  }

  /** Passes the bytes written to {@code visitor}, in order. */
  public void visitChunks(Consumer<ByteBuffer> visitor) {
    if (completeChunks != null) {
      completeChunks.forEach(chunk -> visitor.accept(chunk.duplicate()));
    }
    visitor.accept(ByteBuffer.wrap(buffer, chunkStart, size - chunkStart));
  }

  /** Returns the backing array, whose first {@link #getSize} bytes are valid until a write. */
  public byte[] getBuffer() {
    checkState(completeChunkBytes == 0, "the content of a chunked writer is in several arrays");
    return buffer;
  }

  /** Returns a copy of the bytes written. */
  public byte[] toByteArray() {
    return Arrays.copyOf(getBuffer(), size);
  }

  /** Discards the bytes written and keeps the backing array. */
  public void clear() {
    checkState(completeChunks == null, "a chunked writer cannot be reused");
    size = 0;
  }

  /**
   * Grows the array, so that {@code byteCount} more bytes fit without another copy. A chunked
   * writer makes room for at most one chunk.
   */
  public void reserveBytes(int byteCount) {
    if (byteCount > buffer.length - size) {
      growBuffer(byteCount);
    }
  }

  private void growBuffer(int byteCount) {
    if (needsChunks(byteCount)) {
      completeChunk();
      buffer = new byte[CHUNK_BYTES];
      chunkStart = 0;
      size = 0;
    } else {
      buffer =
          Arrays.copyOf(
              buffer, Math.max(Math.addExact(size + SPARE_BYTES, byteCount), buffer.length * 2));
    }
  }

  private boolean needsChunks(int addedBytes) {
    return completeChunks != null && addedBytes > CHUNK_BYTES - getSize();
  }

  private void completeChunk() {
    addChunk(ByteBuffer.wrap(buffer, chunkStart, size - chunkStart));
    chunkStart = size;
  }

  private void addChunk(ByteBuffer chunk) {
    requireNonNull(completeChunks).add(chunk);
    completeChunkBytes = Math.addExact(completeChunkBytes, chunk.remaining());
  }
}
