package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.postings.set.DocumentSet;
import org.jspecify.annotations.Nullable;

/**
 * A lead on the heap, for a term without a co-occurrence index. It has the Bloom filters of the
 * {@linkplain Signatures signatures} of its documents transposed, in one bitmap for each of their
 * bits, so a set is the intersection of three bitmaps.
 */
final class HeapLead extends Lead {
  private static final int OVERHEAD_BYTES = 112;
  private static final int MAX_RUN_COUNT = 256;
  private static final float WORD_NANOS = 1;

  private static final int[] UNBOUNDED_CLASSES = {
    packClass(UNBOUNDED_FREQUENCY, UNBOUNDED_FREQUENCY, /* norm= */ 0)
  };
  private static final long[] NO_SLICES = {};

  private final int[] documents;

  /** The bitmap of signature bit b starts at b times the words of a bitmap. */
  private final long[] slices;

  private final class SignatureFilter implements PositionFilter {
    private final int firstOffset;
    private final int secondOffset;
    private final int thirdOffset;
    private int memberCount = -1;

    SignatureFilter(long bits) {
      int wordCount = DocumentSet.countWords(size);
      firstOffset = Long.numberOfTrailingZeros(bits) * wordCount;
      secondOffset = Long.numberOfTrailingZeros(bits & (bits - 1)) * wordCount;
      thirdOffset = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits)) * wordCount;
    }

    @Override
    public int getSize() {
      if (memberCount < 0) {
        int count = 0;
        for (int i = 0, wordCount = DocumentSet.countWords(size); i < wordCount; i++) {
          count +=
              Long.bitCount(
                  slices[firstOffset + i] & slices[secondOffset + i] & slices[thirdOffset + i]);
        }
        memberCount = count;
      }
      return memberCount;
    }

    @Override
    public float estimateReadNanos() {
      return WORD_NANOS * (float) DocumentSet.countWords(size);
    }

    @Override
    public void fillWords(int start, int end, long[] words) {
      int first = firstOffset + start / Long.SIZE;
      int second = secondOffset + start / Long.SIZE;
      int third = thirdOffset + start / Long.SIZE;
      for (int i = 0, wordCount = DocumentSet.countWords(end - start); i < wordCount; i++) {
        words[i] = slices[first + i] & slices[second + i] & slices[third + i];
      }
    }
  }

  HeapLead(int[] documents, int size, int[] runClasses, int[] runEnds, long[] slices) {
    super(size, runClasses, runEnds);
    this.documents = documents;
    this.slices = slices;
  }

  /**
   * Returns a lead of the first {@code size} of {@code documents} that bounds and lists nothing.
   */
  static HeapLead createUnindexed(int[] documents, int size) {
    return new HeapLead(documents, size, UNBOUNDED_CLASSES, new int[] {size}, NO_SLICES);
  }

  static long estimateMemoryBytes(int size) {
    return OVERHEAD_BYTES
        + (long) size * Integer.BYTES
        + (long) DocumentSet.countWords(size) * Signatures.FILTER_BITS * Long.BYTES
        + 2L * Math.min(size, MAX_RUN_COUNT) * Integer.BYTES;
  }

  @Override
  boolean listsTerm(int termId) {
    return termId >= 0 && slices.length > 0;
  }

  @Override
  PositionFilter openSet(int termId) {
    return new SignatureFilter(Signatures.getContainsBits(termId));
  }

  @Override
  @Nullable PositionFilter openSubset(int termId, PositionFilter termSet, TermRelation relation) {
    return relation == TermRelation.REPEATS
        ? new SignatureFilter(Signatures.getRepeatBits(termId))
        : null;
  }

  @Override
  boolean hasExactSets() {
    return false;
  }

  @Override
  void convertToDocuments(int[] positions, int count, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      positions[i] = documents[positions[i]];
    }
  }

  @Override
  void copyDocuments(int firstPosition, int count, int[] target) {
    System.arraycopy(documents, firstPosition, target, 0, count);
  }

  @Override
  long getMemoryBytes() {
    return estimateMemoryBytes(size);
  }
}
