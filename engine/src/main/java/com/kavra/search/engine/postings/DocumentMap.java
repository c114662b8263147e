package com.kavra.search.engine.postings;

/**
 * The new numbers of the live documents of one merge input, as a bit set with ranks. It takes 2
 * bits a document, so the random lookups of a postings merge hit the cache where an int array would
 * not. Immutable.
 */
public final class DocumentMap {
  /** For each 32 documents: the new number of the first selected one, above their bits. */
  private final long[] blocks;

  private final int inputCount;
  private final int selectedCount;

  /**
   * Keeps the entries of {@code newNumbers} from 0 to {@code liveDocumentLimit - 1}, which are
   * consecutive numbers in ascending order.
   */
  public DocumentMap(int[] newNumbers, int liveDocumentLimit) {
    inputCount = newNumbers.length;
    blocks = new long[Math.ceilDiv(newNumbers.length, Integer.SIZE)];
    int count = 0;
    for (int document = 0; document < newNumbers.length; document++) {
      int newNumber = newNumbers[document];
      if (newNumber >= 0 && newNumber < liveDocumentLimit) {
        int block = document / Integer.SIZE;
        if (blocks[block] == 0) {
          blocks[block] = (long) newNumber << Integer.SIZE;
        }
        blocks[block] |= 1L << (document % Integer.SIZE);
        count++;
      }
    }
    selectedCount = count;
  }

  int getInputCount() {
    return inputCount;
  }

  /** Returns whether few documents are selected, as when one partition of many is exported. */
  boolean isSparse() {
    return selectedCount < inputCount / 4;
  }

  boolean contains(int document) {
    return ((int) blocks[document >>> 5] >>> document & 1) != 0;
  }

  /** Returns the new number of {@code document}, or -1. Free of branches. */
  int get(int document) {
    long block = blocks[document >>> 5];
    int newNumber =
        (int) (block >>> Integer.SIZE) + Integer.bitCount((int) block & ((1 << document) - 1));
    return newNumber | (((int) block >>> document & 1) - 1);
  }
}
