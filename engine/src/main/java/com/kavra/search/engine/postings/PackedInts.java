package com.kavra.search.engine.postings;

import java.lang.foreign.MemorySegment;

/** Ints of {@code bitWidth} bits each in a mapped file, which has 8 more bytes after them. */
record PackedInts(MemorySegment file, long offset, int bitWidth) implements IntSequence {
  /** Returns the bits that {@code maxValue} needs, which is 0 for 0. */
  static int computeBitWidth(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  /** Returns the bits that the highest of the first {@code count} of {@code values} needs. */
  static int computeBitWidth(int[] values, int count) {
    int allBits = 0;
    for (int i = 0; i < count; i++) {
      allBits |= values[i];
    }
    return computeBitWidth(allBits);
  }

  /** Returns the length of {@code count} packed values. */
  static long computeBytes(int count, int bitWidth) {
    return ((long) count * bitWidth + 7) >>> 3;
  }

  /** Returns the file offset that follows the first {@code count} values. */
  long computeEnd(int count) {
    return offset + computeBytes(count, bitWidth);
  }

  /** Reads a value of up to 56 bits. */
  long getLong(int index) {
    long bitOffset = (long) index * bitWidth;
    return file.get(Layouts.LONG, offset + (bitOffset >>> 3)) >>> (bitOffset & 7)
        & ((1L << bitWidth) - 1);
  }

  @Override
  public int get(int index) {
    return (int) getLong(index);
  }

  @Override
  public void copyTo(int start, int[] target, int targetOffset, int count) {
    for (int i = 0; i < count; i++) {
      target[targetOffset + i] = get(start + i);
    }
  }

  @Override
  public void gather(int[] indexes, int count, int[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = get(indexes[i]);
    }
  }
}
