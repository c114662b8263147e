package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.file.PackedInts;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.LSBRadixSorter;

/**
 * An immutable set of one leaf's documents. It has no position: a probe takes constant time, in any
 * order. It also gives the <em>rank</em> of a member, the number of members below it, which indexes
 * the member's data. Thread-safe.
 */
public abstract sealed class DocumentSet
    permits HeapBitmap, HeapList, CacheLineDocumentSet, ResidentSet {
  /** A set on the heap with at least one document in this many is a bitmap. */
  private static final int BITMAP_INVERSE_DENSITY = 64;

  /**
   * From this many members on, combining the words of a block is cheaper than probing with them.
   */
  static final int MIN_DENSE_BLOCK_SIZE = 8;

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
    long[] words = new long[countWords(maxDocument)];
    setBits(documents, 0, size, 0, words);
    return HeapBitmap.fromWords(words, size);
  }

  /** Like {@link #fromSortedArray}, in any order and with repetitions. It overwrites the array. */
  public static DocumentSet fromUnsortedArray(int[] documents, int count, int maxDocument) {
    new LSBRadixSorter().sort(PackedInts.computeBitWidth(maxDocument), documents, count);
    int size = Math.min(count, 1);
    for (int i = 1; i < count; i++) {
      if (documents[i] != documents[size - 1]) {
        documents[size++] = documents[i];
      }
    }
    return fromSortedArray(documents, size, maxDocument);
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

  /** Returns the length of a bitmap of {@code documentCount} documents. */
  public static int countWords(int documentCount) {
    return (documentCount + Long.SIZE - 1) >>> 6;
  }

  /**
   * Sets the bits of the elements of {@code documents} from {@code start} to {@code end - 1}, in a
   * bitmap that begins at {@code firstDocument}, a multiple of 64.
   */
  public static void setBits(int[] documents, int start, int end, int firstDocument, long[] words) {
    for (int i = start; i < end; i++) {
      words[(documents[i] - firstDocument) >>> 6] |= 1L << documents[i];
    }
  }

  /** Returns the number of set bits in the first {@code wordCount} of {@code words}. */
  public static int countBits(long[] words, int wordCount) {
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      count += Long.bitCount(words[i]);
    }
    return count;
  }

  public final int getSize() {
    return size;
  }

  /** Returns a copy of this set on the heap. */
  public final DocumentSet copyToHeap(int maxDocument) {
    int[] members = new int[size];
    copyMembers(0, members, 0, size);
    return fromSortedArray(members, size, maxDocument);
  }

  /** Returns this set, with its probes and words answered by {@code bitmap}, which it keeps. */
  public final DocumentSet withBitmap(long[] bitmap) {
    return new ResidentSet(this, bitmap);
  }

  /** Returns the approximate heap size. */
  public abstract long getMemoryBytes();

  /** Returns the number of members below {@code document}, which is at most the leaf's end. */
  public abstract int countBelow(int document);

  /** Returns at least the blocks that have a member. */
  public abstract BlockSet getBlocks();

  /** Returns the blocks with so many members that they are best read as words. */
  public abstract BlockSet getDenseBlocks();

  /**
   * Returns the mean number of members in the other blocks that have any, or 0 if there is none.
   */
  public abstract float getSparseBlockSize();

  /** Sets {@code flags[i]} to 1 if {@code documents[i]} is a member, else to 0. */
  public abstract void flagMembers(int[] documents, int count, int[] flags, Scratch scratch);

  /**
   * Finds the members of a batch, and returns their number.
   *
   * @param batchIndexes receives the index in {@code documents} of each member, ascending
   * @param ranks receives the rank of each member
   */
  public abstract int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch);

  /**
   * Passes the members in {@code blocks}, none of which is dense, to {@code consumer}, in ascending
   * order.
   */
  public abstract void scanBlocks(BlockSet blocks, Scratch scratch, BatchConsumer consumer);

  /**
   * Unites {@code words} with the bitmap of {@code window}. Bits past the leaf become arbitrary.
   */
  public abstract void orWords(Window window, long[] words, Scratch scratch);

  /** Like {@link #orWords}, into words whose content is replaced. */
  public void fillWords(Window window, long[] words, Scratch scratch) {
    Arrays.fill(words, 0, window.getWordCount(), 0);
    orWords(window, words, scratch);
  }

  /**
   * Copies the first {@code count} members from {@code fromDocument} on to {@code target} at {@code
   * offset}, in order. The set has at least that many.
   */
  public abstract void copyMembers(int fromDocument, int[] target, int offset, int count);

  /** Sets the first {@code count} of {@code flags} to 1 at the listed indexes, and else to 0. */
  static void flagIndexes(int[] indexes, int indexCount, int[] flags, int count) {
    Arrays.fill(flags, 0, count, 0);
    for (int i = 0; i < indexCount; i++) {
      flags[indexes[i]] = 1;
    }
  }

  private static boolean isDense(int size, int maxDocument) {
    return size > 0 && (long) size * BITMAP_INVERSE_DENSITY >= maxDocument;
  }
}
