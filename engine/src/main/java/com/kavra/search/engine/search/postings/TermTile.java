package com.kavra.search.engine.search.postings;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Terms of one length, as a bitmap for each position and character class. One thread at a time adds
 * terms, and any thread may read those below a {@link #getTermCount} that it has read.
 */
final class TermTile {
  /** So that the bitmaps of a {@link TileMatcher} fit the first-level cache. */
  static final int MAX_WORD_COUNT = 256;

  /** Later code points of a term are not indexed. */
  private static final int MAX_POSITION_COUNT = 24;

  /** A code point's class is its low bits, which tell apart the letters of most alphabets. */
  private static final int CLASS_COUNT = 32;

  private static final long[] EMPTY_BITMAP = new long[MAX_WORD_COUNT];
  private static final int ARRAY_HEADER_BYTES = 16;

  private final int termLength;
  private final long[] @Nullable [] bitmaps;
  private final long[] addresses;
  private volatile int termCount;

  TermTile(int termLength, int wordCount) {
    this.termLength = termLength;
    this.bitmaps = new long[Math.min(termLength, MAX_POSITION_COUNT) * CLASS_COUNT][];
    this.addresses = new long[wordCount * Long.SIZE];
  }

  /** Returns the length of every term, in code points. */
  int getTermLength() {
    return termLength;
  }

  int getPositionCount() {
    return bitmaps.length / CLASS_COUNT;
  }

  int getTermCount() {
    return termCount;
  }

  long getAddress(int termIndex) {
    return addresses[termIndex];
  }

  /** Returns at least the terms that have {@code codePoint} at {@code position}. */
  long[] getBitmap(int position, int codePoint) {
    long[] bitmap = bitmaps[getBitmapIndex(position, codePoint)];
    return bitmap == null ? EMPTY_BITMAP : bitmap;
  }

  boolean isFull() {
    return termCount == addresses.length;
  }

  /** Returns a copy with twice the capacity, or null if this tile has the largest. */
  @Nullable TermTile copyWithMoreCapacity() {
    if (getWordCount() == MAX_WORD_COUNT) {
      return null;
    }
    TermTile copy = new TermTile(termLength, 2 * getWordCount());
    for (int i = 0; i < bitmaps.length; i++) {
      long[] bitmap = bitmaps[i];
      copy.bitmaps[i] = bitmap == null ? null : Arrays.copyOf(bitmap, copy.getWordCount());
    }
    System.arraycopy(addresses, 0, copy.addresses, 0, addresses.length);
    copy.termCount = termCount;
    return copy;
  }

  void addTerm(int[] codePoints, long address) {
    int termIndex = termCount;
    for (int position = 0; position < getPositionCount(); position++) {
      int index = getBitmapIndex(position, codePoints[position]);
      long[] bitmap = bitmaps[index];
      if (bitmap == null) {
        bitmap = new long[getWordCount()];
        bitmaps[index] = bitmap;
      }
      bitmap[termIndex >>> 6] |= 1L << termIndex;
    }
    addresses[termIndex] = address;
    termCount = termIndex + 1;
  }

  /** Returns the heap size once every class occurs at every position. */
  long getMemoryBytes() {
    return bitmaps.length * (ARRAY_HEADER_BYTES + (long) getWordCount() * Long.BYTES)
        + (long) addresses.length * Long.BYTES;
  }

  private int getWordCount() {
    return addresses.length / Long.SIZE;
  }

  private static int getBitmapIndex(int position, int codePoint) {
    return position * CLASS_COUNT + (codePoint & (CLASS_COUNT - 1));
  }
}
