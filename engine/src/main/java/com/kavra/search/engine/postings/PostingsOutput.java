package com.kavra.search.engine.postings;

import java.io.IOException;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Writes what {@link PostingsInput} and {@link PackedInts} read. It encodes into an array of its
 * own, because an {@link IndexOutput} costs several calls a value. Not thread-safe.
 */
final class PostingsOutput {
  private static final int BUFFER_BYTES = 32 << 10;

  private final IndexOutput output;

  /** Has room past {@link #BUFFER_BYTES} for one more long. */
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];

  private int length;

  PostingsOutput(IndexOutput output) {
    this.output = output;
  }

  /** Returns the offset of the next byte from the start of the file. */
  long getOffset() {
    return output.getFilePointer() + length;
  }

  void writeByte(int value) throws IOException {
    writeLowBytes(value, 1);
  }

  void writeChar(int value) throws IOException {
    writeLowBytes(value, Character.BYTES);
  }

  void writeInt(int value) throws IOException {
    writeLowBytes(value, Integer.BYTES);
  }

  void writeLong(long value) throws IOException {
    writeLowBytes(value, Long.BYTES);
  }

  /** Writes a value below 2^56 in 7 bits a byte, above its length in unary. */
  void writeVarLong(long value) throws IOException {
    int byteCount = (PackedInts.computeBitWidth(value | 1) + 6) / 7;
    writeLowBytes((value << 1 | 1) << (byteCount - 1), byteCount);
  }

  void writeBytes(BytesRef bytes) throws IOException {
    if (length + bytes.length >= BUFFER_BYTES) {
      flush();
      output.writeBytes(bytes.bytes, bytes.offset, bytes.length);
    } else {
      System.arraycopy(bytes.bytes, bytes.offset, buffer, length, bytes.length);
      length += bytes.length;
    }
  }

  /** Writes the first {@code count} of {@code values} in {@code bitWidth} bits each. */
  void writePacked(int[] values, int count, int bitWidth) throws IOException {
    long pendingBits = 0;
    int pendingCount = 0;
    for (int i = 0; i < count; i++) {
      pendingBits |= (long) values[i] << pendingCount;
      pendingCount += bitWidth;
      writeLowBytes(pendingBits, pendingCount >>> 3);
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    writeLowBytes(pendingBits, (pendingCount + 7) >>> 3);
  }

  /** Writes all of {@code values} in {@code bitWidth} bits each, which is at most 56. */
  void writePacked(long[] values, int bitWidth) throws IOException {
    long pendingBits = 0;
    int pendingCount = 0;
    for (long value : values) {
      pendingBits |= value << pendingCount;
      pendingCount += bitWidth;
      writeLowBytes(pendingBits, pendingCount >>> 3);
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    writeLowBytes(pendingBits, (pendingCount + 7) >>> 3);
  }

  /** Pads the file to a multiple of 8 bytes, so that no later long spans two cache lines. */
  void alignToLong() throws IOException {
    writeLowBytes(0, (int) (Layouts.alignToLong(getOffset()) - getOffset()));
  }

  void flush() throws IOException {
    output.writeBytes(buffer, length);
    length = 0;
  }

  private void writeLowBytes(long value, int byteCount) throws IOException {
    BitUtil.VH_LE_LONG.set(buffer, length, value);
    length += byteCount;
    if (length >= BUFFER_BYTES) {
      flush();
    }
  }
}
