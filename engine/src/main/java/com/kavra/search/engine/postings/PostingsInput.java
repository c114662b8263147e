package com.kavra.search.engine.postings;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Reads the variable-length headers of a mapped postings file. Not thread-safe. */
final class PostingsInput {
  private final MemorySegment file;
  private long offset;

  PostingsInput(MemorySegment file, long offset) {
    this.file = file;
    this.offset = offset;
  }

  long getOffset() {
    return offset;
  }

  void seek(long newOffset) {
    offset = newOffset;
  }

  int readByte() {
    return Byte.toUnsignedInt(file.get(Layouts.BYTE, offset++));
  }

  int readChar() {
    offset += Character.BYTES;
    return file.get(Layouts.CHAR, offset - Character.BYTES);
  }

  int readVarInt() {
    return (int) readVarLong();
  }

  /** Reads a value below 2^56 with one load and no branch. */
  long readVarLong() {
    long bytes = file.get(Layouts.LONG, offset);
    int length = Long.numberOfTrailingZeros(bytes) + 1;
    offset += length;
    return (bytes & -1L >>> -(length * Byte.SIZE)) >>> length;
  }

  /** Replaces the content of {@code target} with the next {@code length} bytes. */
  void readBytes(BytesRef target, int length) {
    target.bytes = ArrayUtil.growNoCopy(target.bytes, length + Long.BYTES);
    target.length = length;
    // Terms are too short for a bulk copy to repay its call.
    for (int i = 0; i < length; i += Long.BYTES) {
      BitUtil.VH_LE_LONG.set(target.bytes, i, file.get(Layouts.LONG, offset + i));
    }
    offset += length;
  }

  /** Skips the next {@code length} bytes, and returns whether they equal {@code expected}. */
  boolean matchBytes(BytesRef expected, int length) {
    long start = offset;
    offset += length;
    if (length != expected.length) {
      return false;
    }
    int difference = 0;
    for (int i = 0; i < length; i++) {
      difference |= file.get(Layouts.BYTE, start + i) ^ expected.bytes[expected.offset + i];
    }
    return difference == 0;
  }
}
