package com.kavra.search.engine.postings.set;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * A set to which documents are appended. It has a bitmap only while it is dense, so that its memory
 * follows its size and not the chunk's. A view stays valid: it ends at a document count below which
 * nothing changes. Guarded by its owner's lock.
 */
public final class GrowingSet {
  /** A bitmap of this density takes 48 bytes for each member. */
  private static final long MAX_INVERSE_BITMAP_DENSITY = 256;

  private int[] members = {};
  private int size;
  private int documentCount;

  // The bitmap of the first bitmapSize members, which are those below bitmapDocumentCount.
  private long[] words = {};
  private int[] wordRanks = {};
  private int bitmapSize;
  private int bitmapDocumentCount;

  /**
   * Extends the set to the first {@code newSize} of {@code newMembers}, which start with the
   * present ones and are all the members below {@code newDocumentCount}. It keeps the array.
   */
  public void appendMembers(int[] newMembers, int newSize, int newDocumentCount) {
    members = newMembers;
    size = newSize;
    documentCount = newDocumentCount;
    if (size * MAX_INVERSE_BITMAP_DENSITY >= documentCount) {
      extendBitmap();
    }
  }

  /** Returns the members below {@code maxDocument}, which is at most the last document count. */
  public DocumentSet createView(int maxDocument) {
    int index =
        maxDocument == documentCount ? size : Arrays.binarySearch(members, 0, size, maxDocument);
    int viewSize = index < 0 ? ~index : index;
    return maxDocument <= bitmapDocumentCount
        ? new HeapBitmap(words, wordRanks, viewSize)
        : DocumentSet.fromSortedArray(members, viewSize, maxDocument);
  }

  private void extendBitmap() {
    int wordCount = DocumentSet.countWords(documentCount);
    words = ArrayUtil.grow(words, wordCount);
    wordRanks = ArrayUtil.grow(wordRanks, wordCount);
    DocumentSet.setBits(members, bitmapSize, size, 0, words);
    for (int i = Math.max(1, DocumentSet.countWords(bitmapDocumentCount)); i < wordCount; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
    bitmapSize = size;
    bitmapDocumentCount = documentCount;
  }
}
