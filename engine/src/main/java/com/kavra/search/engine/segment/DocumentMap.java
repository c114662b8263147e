package com.kavra.search.engine.segment;

/**
 * The new numbers of the live documents of one merge input, as a bit set with ranks. It takes 2
 * bits a document, so the random lookups of a postings merge hit the cache where an int array would
 * not.
 */
final class DocumentMap {
  /** For each 32 documents: the new number of the first selected one, above their bits. */
  private final long[] blocks;

  /** Keeps the entries of {@code newNumbers} that are below {@code liveDocumentLimit}. */
  DocumentMap(int[] newNumbers, int liveDocumentLimit) {
    blocks = new long[Math.ceilDiv(newNumbers.length, Integer.SIZE)];
    for (int document = 0; document < newNumbers.length; document++) {
      int newNumber = newNumbers[document];
      if (newNumber != DocumentSelection.SKIPPED && newNumber < liveDocumentLimit) {
        int block = document / Integer.SIZE;
        if (blocks[block] == 0) {
          blocks[block] = (long) newNumber << Integer.SIZE;
        }
        blocks[block] |= 1L << (document % Integer.SIZE);
      }
    }
  }

  /** Returns the new number of {@code document}, or {@link DocumentSelection#SKIPPED}. */
  int get(int document) {
    long block = blocks[document >>> 5];
    int bit = 1 << document;
    return ((int) block & bit) == 0
        ? DocumentSelection.SKIPPED
        : (int) (block >>> Integer.SIZE) + Integer.bitCount((int) block & (bit - 1));
  }
}
