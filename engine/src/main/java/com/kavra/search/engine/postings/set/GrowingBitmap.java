package com.kavra.search.engine.postings.set;

import org.apache.lucene.util.ArrayUtil;

/**
 * A bitmap to which documents are appended. A view stays valid: it ends at a document count below
 * which nothing changes. Guarded by its owner's lock.
 */
public final class GrowingBitmap {
  private long[] words = new long[0];
  private int[] wordRanks = new int[0];
  private int size;
  private int documentCount;

  /**
   * Extends the set to the first {@code newSize} of {@code members}, which start with the present
   * ones and are all the members below {@code newDocumentCount}.
   */
  public void appendMembers(int[] members, int newSize, int newDocumentCount) {
    int wordCount = DocumentSet.countWords(newDocumentCount);
    words = ArrayUtil.grow(words, wordCount);
    wordRanks = ArrayUtil.grow(wordRanks, wordCount);
    DocumentSet.setBits(members, size, newSize, 0, words);
    for (int i = Math.max(1, DocumentSet.countWords(documentCount)); i < wordCount; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
    size = newSize;
    documentCount = newDocumentCount;
  }

  /** Returns the members below {@code maxDocument}, which is at most the last document count. */
  public DocumentSet createView(int maxDocument) {
    HeapBitmap all = new HeapBitmap(words, wordRanks, size);
    return maxDocument == documentCount
        ? all
        : new HeapBitmap(words, wordRanks, all.countBelow(maxDocument));
  }
}
