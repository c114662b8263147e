package com.kavra.search.engine.column;

import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;

/**
 * Bitmaps of the documents whose value is at least each of about 16 bounds, so that a range filter
 * decides 64 documents at once. See journal/range-filters.md.
 *
 * <p>The bitmaps never change. An update marks its document as <em>changed</em>. Changed documents
 * and those in the buckets at the ends of a range are <em>uncertain</em>: a reader checks them in
 * the column.
 */
public final class RangeIndex extends ColumnIndex {
  private static final int BUCKET_COUNT = 16;
  private static final int SAMPLES_PER_BUCKET = 64;

  /** The index is replaced once one document in this many has changed. */
  private static final int INVERSE_MAX_CHANGED_SHARE = 16;

  private static final int FIRST_PRESENT_BUCKET = 1;

  private final ValueBuckets buckets;

  /** Written by the writer thread alone. A snapshot orders the updates that a reader must see. */
  private final long[] changed;

  /** From bucket 1 on, the documents in each bucket or a higher one. */
  private final long[][] bitmaps;

  /** The number of documents in each of {@link #bitmaps}, and a last element of 0. */
  private final int[] bitmapSizes;

  private int allocatedCount = FIRST_PRESENT_BUCKET;
  private int builtWordCount;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  RangeIndex(VersionedArray values, int documentCount) {
    super(values, documentCount, documentCount / INVERSE_MAX_CHANGED_SHARE);
    buckets = new ValueBuckets(values, documentCount, BUCKET_COUNT, SAMPLES_PER_BUCKET);
    changed = new long[Math.ceilDiv(documentCount, Long.SIZE)];
    bitmaps = new long[buckets.getCount()][];
    bitmapSizes = new int[buckets.getCount() + 1];
    bitmapSizes[0] = documentCount;
  }

  /**
   * Returns the documents with a value from {@code minimum} to {@code maximum}, inclusive.
   *
   * @param minimum above {@link NumericColumn#ABSENT}
   * @param isDense whether only documents that are not live lack a value; the result may have those
   */
  public Selection selectRange(long minimum, long maximum, boolean isDense) {
    int outerStart;
    int innerStart;
    if (minimum <= minValue) {
      outerStart = isDense ? 0 : FIRST_PRESENT_BUCKET;
      innerStart = outerStart;
    } else {
      outerStart = buckets.findBucket(minimum);
      innerStart = buckets.getLowestValue(outerStart) == minimum ? outerStart : outerStart + 1;
    }
    boolean hasNoEnd = maximum >= maxValue;
    int outerEnd = hasNoEnd ? buckets.getCount() : buckets.findBucket(maximum) + 1;
    int innerEnd = hasNoEnd ? buckets.getCount() : buckets.findBucket(maximum + 1);
    return new Selection(outerStart, outerEnd, innerStart, innerEnd);
  }

  @Override
  boolean buildPart(int documentBudget) {
    if (allocatedCount < bitmaps.length) {
      for (int budget = documentBudget; budget > 0 && allocatedCount < bitmaps.length; ) {
        bitmaps[allocatedCount++] = new long[changed.length];
        budget -= changed.length;
      }
      return false;
    }
    int end = Math.min(changed.length, builtWordCount + Math.ceilDiv(documentBudget, Long.SIZE));
    long[] wordsByBucket = new long[bitmaps.length];
    for (; builtWordCount < end; builtWordCount++) {
      buildWord(builtWordCount, wordsByBucket);
    }
    return end == changed.length;
  }

  @Override
  boolean addUpdate(int document, long value) {
    long word = changed[document >>> 6];
    boolean isFirstChange = (word >>> document & 1) == 0;
    if (isFirstChange) {
      changed[document >>> 6] = word | 1L << document;
    }
    return isFirstChange;
  }

  @Override
  long getMemoryBytes() {
    return (long) bitmaps.length * changed.length * Long.BYTES;
  }

  private void buildWord(int wordIndex, long[] wordsByBucket) {
    Arrays.fill(wordsByBucket, 0);
    int end = Math.min(documentCount, (wordIndex + 1) * Long.SIZE);
    for (int document = wordIndex * Long.SIZE; document < end; document++) {
      long value = values.get(document);
      wordsByBucket[buckets.findBucket(value)] |= 1L << document;
      minValue = value == VersionedArray.ABSENT ? minValue : Math.min(minValue, value);
      maxValue = Math.max(maxValue, value);
    }
    long word = 0;
    for (int bucket = bitmaps.length - 1; bucket >= FIRST_PRESENT_BUCKET; bucket--) {
      word |= wordsByBucket[bucket];
      bitmaps[bucket][wordIndex] = word;
      bitmapSizes[bucket] += Long.bitCount(word);
    }
  }

  /** A range, as the buckets that overlap it and those that lie inside it. Immutable. */
  public final class Selection {
    private final int outerStart;
    private final int outerEnd;
    private final int innerStart;
    private final int innerEnd;

    private Selection(int outerStart, int outerEnd, int innerStart, int innerEnd) {
      this.outerStart = outerStart;
      this.outerEnd = outerEnd;
      this.innerStart = innerStart;
      this.innerEnd = innerEnd;
    }

    /** Returns an estimate of the share of all documents that are in the range. */
    public float estimateDensity() {
      return (computeShare(outerStart, outerEnd) + computeShare(innerStart, innerEnd)) / 2;
    }

    /** Returns an estimate of the share of all documents that are uncertain. */
    public float estimateUncertainShare() {
      float changedShare = 0.5f / INVERSE_MAX_CHANGED_SHARE;
      return computeShare(outerStart, outerEnd) - computeShare(innerStart, innerEnd) + changedShare;
    }

    /**
     * Clears the bits of the documents that are certainly outside the range in {@code count} words,
     * and sets {@code uncertain} to the remaining bits that may be.
     *
     * @param words the words of a bitmap from {@code firstWord} on
     */
    public void intersectWords(
        int firstWord, int count, long[] words, long[] uncertain, Scratch scratch) {
      // The JIT vectorizes a loop over several arrays only if it uses one index for all.
      long[] outer = scratch.borrowLongs();
      long[] other = scratch.borrowLongs();
      readBuckets(outerStart, outerEnd, firstWord, count, outer, other);
      readBuckets(innerStart, innerEnd, firstWord, count, uncertain, other);
      System.arraycopy(changed, firstWord, other, 0, count);
      for (int i = 0; i < count; i++) {
        long kept = words[i] & (outer[i] | other[i]);
        words[i] = kept;
        uncertain[i] = kept & (~uncertain[i] | other[i]);
      }
      scratch.release(other);
      scratch.release(outer);
    }

    private void readBuckets(
        int start, int end, int firstWord, int count, long[] target, long[] excluded) {
      if (start == 0 || start >= end) {
        Arrays.fill(target, 0, count, start < end ? -1L : 0);
      } else {
        System.arraycopy(bitmaps[start], firstWord, target, 0, count);
      }
      if (start < end && end < bitmaps.length) {
        System.arraycopy(bitmaps[end], firstWord, excluded, 0, count);
        for (int i = 0; i < count; i++) {
          target[i] &= ~excluded[i];
        }
      }
    }

    private float computeShare(int start, int end) {
      return start < end ? (float) (bitmapSizes[start] - bitmapSizes[end]) / documentCount : 0;
    }
  }
}
