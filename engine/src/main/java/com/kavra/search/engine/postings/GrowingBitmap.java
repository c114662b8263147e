package com.kavra.search.engine.postings;

import org.apache.lucene.util.ArrayUtil;

/**
 * A bitmap to which documents are appended. A view stays valid: it ends at a document count below
 * which nothing changes. Guarded by its owner's lock.
 */
final class GrowingBitmap {
  private long[] words = new long[0];
  private int[] wordRanks = new int[0];
  private int size;
  private int documentCount;

  /**
   * Extends the set to the first {@code newSize} of {@code members}, which start with the present
   * ones and are all the members below {@code newDocumentCount}.
   */
  void appendMembers(int[] members, int newSize, int newDocumentCount) {
    int wordCount = DocumentBitmap.countWords(newDocumentCount);
    words = ArrayUtil.grow(words, wordCount);
    wordRanks = ArrayUtil.grow(wordRanks, wordCount);
    DocumentBitmap.setBits(members, size, newSize, words);
    for (int i = Math.max(1, DocumentBitmap.countWords(documentCount)); i < wordCount; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
    size = newSize;
    documentCount = newDocumentCount;
  }

  /** Returns the members below {@code maxDocument}, which is at most the last document count. */
  DocumentSet createView(int maxDocument) {
    DocumentSet all = new HeapBitmap(words, wordRanks, size);
    return maxDocument == documentCount
        ? all
        : new HeapBitmap(words, wordRanks, all.countBelow(maxDocument));
  }
}
