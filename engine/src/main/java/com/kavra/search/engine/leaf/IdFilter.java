package com.kavra.search.engine.leaf;

import java.util.Arrays;

/**
 * A Bloom filter of a segment's ids, with 10 bits for each and about 2% false positives. An id is
 * looked up in every segment until one has it, and the filter answers from one cache line of the
 * heap where the id table needs a page of a file. Immutable.
 */
public final class IdFilter {
  private static final int IDS_PER_WORD = 6;

  private final long[] words;

  public IdFilter(LeafContent content) {
    words = new long[content.getDocumentCount() / IDS_PER_WORD + 1];
    for (int document = 0; document < content.getDocumentCount(); document++) {
      long idHash = content.getIdHash(document);
      words[getWordIndex(idHash)] |= computeMask(idHash);
    }
  }

  /**
   * Returns the indexes of those of the first {@code count} of {@code idHashes} that may be
   * present.
   */
  public int[] selectPossibleIds(long[] idHashes, int count) {
    // A loop of its own, so that the cache misses overlap.
    long[] loadedWords = new long[count];
    for (int i = 0; i < count; i++) {
      loadedWords[i] = words[getWordIndex(idHashes[i])];
    }
    int[] indexes = new int[count];
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      indexes[selectedCount] = i;
      selectedCount += (computeMask(idHashes[i]) & ~loadedWords[i]) == 0 ? 1 : 0;
    }
    return Arrays.copyOf(indexes, selectedCount);
  }

  public long getMemoryBytes() {
    return (long) words.length * Long.BYTES;
  }

  private int getWordIndex(long idHash) {
    return (int) ((idHash >>> Integer.SIZE) * words.length >>> Integer.SIZE);
  }

  /** Leaves out the low bits, which are equal within a partition. */
  private static long computeMask(long idHash) {
    return 1L << (idHash >>> 8)
        | 1L << (idHash >>> 14)
        | 1L << (idHash >>> 20)
        | 1L << (idHash >>> 26);
  }
}
