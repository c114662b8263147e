package com.kavra.search.engine.leaf;

import java.util.Arrays;

/**
 * Byte strings to look up together in a {@link ByteStringTable}, which then overlaps their cache
 * misses. Reusable, and not thread-safe.
 */
public final class ByteStringBatch {
  /** More strings would evict each other's slots from the first-level cache before their use. */
  public static final int CAPACITY = 128;

  final long[] heads = new long[CAPACITY];
  final long[] tags = new long[CAPACITY];
  final int[] hashes = new int[CAPACITY];
  final int[] lengths = new int[CAPACITY];
  final int[] ids = new int[CAPACITY];

  /** Where each string starts in {@link #bytes}, which holds only those too long for a slot. */
  final int[] offsets = new int[CAPACITY];

  byte[] bytes = new byte[256];
  int count;

  private int byteCount;

  /** Adds a string, and returns its index. The batch must not be full. */
  public int add(byte[] source, int offset, int length) {
    int index = count++;
    long head = ByteStringTable.readWord(source, offset, length);
    long tag = ByteStringTable.computeTag(source, offset, length);
    heads[index] = head;
    tags[index] = tag;
    hashes[index] = ByteStringTable.computeHash(head, tag);
    lengths[index] = length;
    if (length > ByteStringTable.MAX_INLINE_LENGTH) {
      if (byteCount + length > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (byteCount + length));
      }
      System.arraycopy(source, offset, bytes, byteCount, length);
      offsets[index] = byteCount;
      byteCount += length;
    }
    return index;
  }

  public int getCount() {
    return count;
  }

  public boolean isFull() {
    return count == CAPACITY;
  }

  public int getLength(int index) {
    return lengths[index];
  }

  /** Returns what the last lookup of this batch gave for the string at {@code index}. */
  public int getId(int index) {
    return ids[index];
  }

  public void clear() {
    count = 0;
    byteCount = 0;
  }
}
