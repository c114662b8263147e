package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import org.apache.lucene.util.FixedBitSet;

/**
 * An immutable set of one leaf's documents. It has no position: a probe takes constant time, in any
 * order. It also gives the <em>rank</em> of a member, the number of members below it, which indexes
 * the member's data. Thread-safe.
 */
public abstract sealed class DocumentSet permits DocumentBitmap, DocumentList {

  /** A set on the heap with at least one document in this many is a bitmap. */
  private static final int BITMAP_INVERSE_DENSITY = 64;

  private final int size;

  DocumentSet(int size) {
    this.size = size;
  }

  /** Not a constant, since two threads that initialize this class and a subclass could deadlock. */
  public static DocumentSet getEmptySet() {
    return HeapList.EMPTY;
  }

  /**
   * Returns the set of the first {@code size} of {@code documents}, which ascend. It may keep them.
   */
  public static DocumentSet fromSortedArray(int[] documents, int size, int maxDocument) {
    if (!isDense(size, maxDocument)) {
      return size == 0 ? getEmptySet() : new HeapList(documents, size, maxDocument);
    }
    long[] words = new long[DocumentBitmap.countWords(maxDocument)];
    DocumentBitmap.setBits(documents, 0, size, words);
    return HeapBitmap.fromWords(words, size);
  }

  /** Returns the set of {@code bits}, which it may keep. */
  public static DocumentSet fromBits(FixedBitSet bits) {
    int size = bits.cardinality();
    if (isDense(size, bits.length())) {
      return HeapBitmap.fromWords(bits.getBits(), size);
    }
    int[] documents = new int[size];
    bits.intoArray(0, bits.length(), 0, documents);
    return fromSortedArray(documents, size, bits.length());
  }

  public final int getSize() {
    return size;
  }

  /** Returns the approximate heap size. */
  public abstract long getMemoryBytes();

  /**
   * Finds the members of a batch, and returns their number.
   *
   * @param batchIndexes receives the index in {@code documents} of each member, ascending
   * @param ranks receives the rank of each member
   */
  public abstract int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch);

  /** Lists the index in {@code documents} of each member, and returns their number. */
  public abstract int findMembers(int[] documents, int count, int[] batchIndexes, Scratch scratch);

  /** Moves the members of a batch to its start, in order, and returns their number. */
  public abstract int retainMembers(int[] documents, int count, Scratch scratch);

  /** Returns the number of members below {@code document}, which is at most the leaf's end. */
  public abstract int countBelow(int document);

  /**
   * Copies the first {@code count} members from {@code fromDocument} on to {@code target} at {@code
   * offset}, in order. The set has at least that many.
   */
  public abstract void copyMembers(int fromDocument, int[] target, int offset, int count);

  private static boolean isDense(int size, int maxDocument) {
    return size > 0 && (long) size * BITMAP_INVERSE_DENSITY >= maxDocument;
  }
}
