package com.kavra.search.engine.leaf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Byte strings in the form of {@link ByteStringTable} slots, to look up together so that their
 * cache misses overlap. Reusable, and not thread-safe.
 */
public final class ByteStringBatch {
  /** More strings would evict each other's slots from the first-level cache before their use. */
  public static final int CAPACITY = 128;

  /**
   * The head and then the tag of each string. Where a slot has an id, the tag of a string that is
   * too long for a slot has its index in {@link #longOffsets}.
   */
  private long[] words;

  /** The hash of each string until its only lookup, and its id afterwards. */
  int[] ids;

  final BytesRefBuilder longBytes = new BytesRefBuilder();
  private final IntArrayList longOffsets = IntArrayList.of(0);
  private int count;

  public ByteStringBatch() {
    this(CAPACITY);
  }

  /** Creates a batch that grows when it gets more than {@code expectedCount} strings. */
  public ByteStringBatch(int expectedCount) {
    words = new long[2 * expectedCount];
    ids = new int[expectedCount];
  }

  /** Adds a string, and returns its index. */
  public int add(byte[] source, int offset, int length) {
    if (count == ids.length) {
      ids = Arrays.copyOf(ids, 2 * count + 1);
      words = Arrays.copyOf(words, 2 * ids.length);
    }
    long tag = ByteStringTable.computeTag(source, offset, length);
    if (length > ByteStringTable.MAX_INLINE_LENGTH) {
      tag |= longOffsets.size() - 1;
      longBytes.append(source, offset, length);
      longOffsets.add(longBytes.length());
    }
    words[2 * count] = ByteStringTable.readWord(source, offset, length);
    words[2 * count + 1] = tag;
    ids[count] = ByteStringTable.computeHash(getHead(count), getTag(count));
    return count++;
  }

  public int getCount() {
    return count;
  }

  /** Returns the total length of the strings that do not fit a slot. */
  public int getLongStringBytes() {
    return longBytes.length();
  }

  /** Returns whether a larger batch would make a lookup no faster. */
  public boolean isFull() {
    return count >= CAPACITY;
  }

  int getLength(int index) {
    int length = ByteStringTable.getTagLength(words[2 * index + 1]);
    return length <= ByteStringTable.MAX_INLINE_LENGTH
        ? length
        : longOffsets.getInt(getLongIndex(index) + 1) - getLongOffset(index);
  }

  /** Returns what the lookup of this batch gave for the string at {@code index}. */
  public int getId(int index) {
    return ids[index];
  }

  public void clear() {
    count = 0;
    longBytes.clear();
    longOffsets.size(1);
  }

  long getHead(int index) {
    return words[2 * index];
  }

  long getTag(int index) {
    return words[2 * index + 1] & ~ByteStringTable.ID_MASK;
  }

  /** Returns where a string starts in {@link #longBytes}, or 0 if it fits a slot. */
  int getLongOffset(int index) {
    return longOffsets.getInt(getLongIndex(index));
  }

  private int getLongIndex(int index) {
    return (int) (words[2 * index + 1] & ByteStringTable.ID_MASK);
  }
}
