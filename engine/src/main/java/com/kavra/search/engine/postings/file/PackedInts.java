package com.kavra.search.engine.postings.file;

import com.kavra.search.engine.batch.Scratch;
import org.apache.lucene.util.BitUtil;

/** Ints of {@code bitWidth} bits each in an array, which has 8 more bytes after them. */
public record PackedInts(byte[] bytes, int offset, int bitWidth) implements IntSequence {
  /** Returns the bits that {@code maxValue} needs, which is 0 for 0. */
  public static int computeBitWidth(long maxValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
  }

  /**
   * Returns the bits that the highest of {@code count} of {@code values} from {@code start} needs.
   */
  public static int computeBitWidth(int[] values, int start, int count) {
    int allBits = 0;
    for (int i = start; i < start + count; i++) {
      allBits |= values[i];
    }
    return computeBitWidth(allBits);
  }

  /** Returns the length of {@code count} packed values. */
  static int computeBytes(int count, int bitWidth) {
    return (count * bitWidth + 7) >>> 3;
  }

  @Override
  public int get(int index) {
    int bitOffset = index * bitWidth;
    long word = (long) BitUtil.VH_LE_LONG.get(bytes, offset + (bitOffset >>> 3));
    return (int) (word >>> (bitOffset & 7) & ((1L << bitWidth) - 1));
  }

  @Override
  public void copyTo(int start, int[] target, int targetOffset, int count) {
    for (int i = 0; i < count; i++) {
      target[targetOffset + i] = get(start + i);
    }
  }

  @Override
  public void gather(int[] indexes, int count, int[] values, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      values[i] = get(indexes[i]);
    }
  }
}
