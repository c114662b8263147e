package com.kavra.search.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link BinaryWriter} wrote. Reading past the end throws {@link
 * IndexOutOfBoundsException} before anything is allocated. Not thread-safe.
 */
public final class BinaryReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public BinaryReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public BinaryReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /** Returns the next byte as a value from 0 to 255. */
  public int readByte() {
    return Byte.toUnsignedInt(buffer[skipBytes(1)]);
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) BinaryWriter.INT_VIEW.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) BinaryWriter.LONG_VIEW.get(buffer, skipBytes(Long.BYTES));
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
    int start = skipBytes(readVarInt());
    return Arrays.copyOfRange(buffer, start, position);
  }

  public String readString() {
    int length = readVarInt();
    return new String(buffer, skipBytes(length), length, UTF_8);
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

  /** Advances by {@code byteCount}, and returns the offset of the first byte skipped. */
  public int skipBytes(int byteCount) {
    int start = Objects.checkFromIndexSize(position, byteCount, limit);
    position += byteCount;
    return start;
  }

  /** Returns the backing array, for reading a range without copying it. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getRemainingBytes() {
    return limit - position;
  }
}
