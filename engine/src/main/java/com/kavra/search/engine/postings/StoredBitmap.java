package com.kavra.search.engine.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * A bitmap in a mapped file: its words, padded to whole groups of four, then an int with the rank
 * of each group.
 */
final class StoredBitmap extends DocumentBitmap {
  private static final int GROUP_SHIFT = 2;
  private static final int GROUP_WORDS = 1 << GROUP_SHIFT;

  private final MemorySegment file;
  private final long wordsOffset;
  private final long ranksOffset;

  StoredBitmap(MemorySegment file, long offset, int size, int maxDocument) {
    super(size);
    this.file = file;
    this.wordsOffset = Layouts.alignToLong(offset);
    this.ranksOffset = wordsOffset + (long) countGroups(maxDocument) * GROUP_WORDS * Long.BYTES;
  }

  static long computeEnd(long offset, int maxDocument) {
    return Layouts.alignToLong(offset)
        + (long) countGroups(maxDocument) * (GROUP_WORDS * Long.BYTES + Integer.BYTES);
  }

  static void write(int[] documents, int size, int maxDocument, PostingsOutput output)
      throws IOException {
    long[] words = new long[countGroups(maxDocument) * GROUP_WORDS];
    setBits(documents, 0, size, words);
    output.alignToLong();
    for (long word : words) {
      output.writeLong(word);
    }
    int rank = 0;
    for (int i = 0; i < words.length; i++) {
      if (i % GROUP_WORDS == 0) {
        output.writeInt(rank);
      }
      rank += Long.bitCount(words[i]);
    }
  }

  @Override
  public long getMemoryBytes() {
    return 0;
  }

  @Override
  public void copyWords(int firstWord, long[] target, int count) {
    MemorySegment.copy(
        file, Layouts.LONG, wordsOffset + (long) firstWord * Long.BYTES, target, 0, count);
  }

  @Override
  long getWord(int wordIndex) {
    return file.get(Layouts.LONG, wordsOffset + (long) wordIndex * Long.BYTES);
  }

  @Override
  int countBelowWord(int wordIndex) {
    int firstWord = wordIndex & -GROUP_WORDS;
    int precedingCount = wordIndex - firstWord;
    // Masks in place of a loop, whose length could not be predicted.
    return file.get(Layouts.INT, ranksOffset + (long) (wordIndex >>> GROUP_SHIFT) * Integer.BYTES)
        + (Long.bitCount(getWord(firstWord)) & -precedingCount >> 31)
        + (Long.bitCount(getWord(firstWord + 1)) & (1 - precedingCount) >> 31)
        + (Long.bitCount(getWord(firstWord + 2)) & (2 - precedingCount) >> 31);
  }

  private static int countGroups(int maxDocument) {
    return Math.ceilDiv(countWords(maxDocument), GROUP_WORDS);
  }
}
