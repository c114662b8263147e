package com.kavra.search.engine.postings.cooccurrence;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Numbers in groups of 64, each group with its own bit width and a <em>base</em>. Immutable. */
final class PackedGroups {
  static final int GROUP_SIZE = Long.SIZE;

  /** One unaligned load then has all bits of a number. */
  private static final int MAX_WIDTH = Long.SIZE - Byte.SIZE;

  private final long[] bases;

  /** The first word of each group, and then their end. A group has as many words as its width. */
  private final int[] wordOffsets;

  private final byte[] bytes;

  private PackedGroups(long[] bases, int[] wordOffsets, byte[] bytes) {
    this.bases = bases;
    this.wordOffsets = wordOffsets;
    this.bytes = bytes;
  }

  /** Not thread-safe. */
  static final class Builder {
    private final LongArrayList bases = new LongArrayList();
    private final IntArrayList wordOffsets = IntArrayList.of(0);
    private byte[] bytes = {};

    /**
     * Appends a group of the first {@code count} of {@code numbers}, which are not negative, and
     * zeros.
     */
    void addGroup(long base, long[] numbers, int count) {
      long allBits = 0;
      for (int i = 0; i < count; i++) {
        allBits |= numbers[i];
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(allBits);
      checkArgument(
          width <= MAX_WIDTH, "numbers must have at most %s bits, got %s", MAX_WIDTH, width);
      int offset = wordOffsets.topInt() * Long.BYTES;
      bytes = ArrayUtil.grow(bytes, Math.addExact(offset, (width + 1) * Long.BYTES));
      long pendingBits = 0;
      for (int i = 0, pendingCount = 0; i < count; i++) {
        pendingBits |= numbers[i] << pendingCount;
        BitUtil.VH_LE_LONG.set(bytes, offset, pendingBits);
        pendingCount += width;
        offset += pendingCount >>> 3;
        pendingBits >>>= pendingCount & -Byte.SIZE;
        pendingCount &= Byte.SIZE - 1;
      }
      bases.add(base);
      wordOffsets.add(wordOffsets.topInt() + width);
    }

    PackedGroups build() {
      return new PackedGroups(
          bases.toLongArray(),
          wordOffsets.toIntArray(),
          Arrays.copyOf(bytes, (wordOffsets.topInt() + 1) * Long.BYTES));
    }
  }

  int getGroupCount() {
    return bases.length;
  }

  long getBase(int group) {
    return bases[group];
  }

  /**
   * Returns the last group whose base is at most {@code value}, or else 0. The bases must ascend.
   */
  int findGroup(long value) {
    int index = Arrays.binarySearch(bases, value);
    return index >= 0 ? index : Math.max(0, ~index - 1);
  }

  long getNumber(int group, int index) {
    return readNumber(wordOffsets[group], wordOffsets[group + 1] - wordOffsets[group], index);
  }

  /**
   * Sets the first 64 of {@code sums} to the base of {@code group} plus the running total of its
   * numbers.
   */
  void readRunningSums(int group, long[] sums) {
    int wordOffset = wordOffsets[group];
    int width = wordOffsets[group + 1] - wordOffset;
    long sum = bases[group];
    for (int i = 0; i < GROUP_SIZE; i++) {
      sum += readNumber(wordOffset, width, i);
      sums[i] = sum;
    }
  }

  long getMemoryBytes() {
    return (long) bases.length * (Long.BYTES + Integer.BYTES) + bytes.length;
  }

  private long readNumber(int wordOffset, int width, int index) {
    int bitOffset = index * width;
    long bits = (long) BitUtil.VH_LE_LONG.get(bytes, wordOffset * Long.BYTES + (bitOffset >>> 3));
    return bits >>> (bitOffset & (Byte.SIZE - 1)) & ~(-1L << width);
  }
}
