package com.kavra.search.engine.search.match;

import org.apache.lucene.util.FixedBitSet;

/**
 * An immutable, materialized set of documents that also gives the rank of a member, which indexes
 * the member's data in parallel arrays. Thread-safe.
 */
public abstract sealed class DocumentSet extends Matcher
    permits DenseDocumentSet, SparseDocumentSet {
  /** A set with at least one document in this many is stored as a bitmap. */
  private static final int DENSE_INVERSE_DENSITY = 64;

  private final int size;

  DocumentSet(int size, int maxDocument, float scanNanos, float probeNanos, float wordNanos) {
    super((float) size / maxDocument, scanNanos, probeNanos, wordNanos);
    this.size = size;
  }

  /** Builds a set a range of documents at a time, so that the caller can yield in between. */
  public interface Builder {
    /** Indexes the documents of ranks {@code start} to {@code end - 1}. Ranges ascend. */
    void addRange(int start, int end);

    DocumentSet build();
  }

  /** Returns a builder of the first {@code size} of {@code documents}, which ascend. */
  public static Builder createBuilder(int[] documents, int size, int maxDocument) {
    return isDense(size, maxDocument)
        ? DenseDocumentSet.createDenseBuilder(documents, size, maxDocument)
        : SparseDocumentSet.createSparseBuilder(documents, size, maxDocument);
  }

  /** Returns the set of the first {@code size} of {@code documents}, which ascend. */
  public static DocumentSet fromSortedArray(int[] documents, int size, int maxDocument) {
    Builder builder = createBuilder(documents, size, maxDocument);
    builder.addRange(0, size);
    return builder.build();
  }

  /** Returns the set of {@code bits}, which it may keep. It does not support {@link #findRanks}. */
  public static DocumentSet fromBits(FixedBitSet bits) {
    int size = bits.cardinality();
    if (isDense(size, bits.length())) {
      return new DenseDocumentSet(bits.getBits(), new int[0], size, bits.length());
    }
    int[] documents = new int[size];
    bits.intoArray(0, bits.length(), 0, documents);
    return fromSortedArray(documents, size, bits.length());
  }

  /**
   * Returns a view of the first {@code maxDocument} bits of {@code bitmap}, of which {@code size}
   * are set.
   *
   * @param wordRanks for each non-zero word, the number of bits that are set before it
   */
  public static DocumentSet fromBitmap(long[] bitmap, int[] wordRanks, int size, int maxDocument) {
    return new DenseDocumentSet(bitmap, wordRanks, size, maxDocument);
  }

  public final int getSize() {
    return size;
  }

  @Override
  public final int getMinimumCount(int maxDocument) {
    return size;
  }

  public abstract long getMemoryBytes();

  /**
   * Finds the members of a batch, and returns their number.
   *
   * @param batchIndexes receives the index in {@code documents} of each member, ascending
   * @param ranks receives the rank in this set of each member
   */
  public abstract int findRanks(int[] documents, int count, int[] batchIndexes, int[] ranks);

  private static boolean isDense(int size, int maxDocument) {
    return (long) size * DENSE_INVERSE_DENSITY >= maxDocument;
  }
}
