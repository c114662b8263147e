package com.kavra.search.engine.column;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.Window;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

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

  private final IntToLongFunction valueReader;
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

  /** {@code valueReader} returns the latest flat values, and is called by one thread at a time. */
  RangeIndex(VersionedArray values, IntToLongFunction valueReader, int documentCount) {
    super(values, documentCount, documentCount / INVERSE_MAX_CHANGED_SHARE);
    this.valueReader = valueReader;
    buckets = new ValueBuckets(valueReader, documentCount, BUCKET_COUNT, SAMPLES_PER_BUCKET);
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
      long value = valueReader.applyAsLong(document);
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

    /** Returns an estimate of the share of all documents that are certainly in the range. */
    public float estimateCertainDensity() {
      return computeShare(innerStart, innerEnd) * (1 - 1f / INVERSE_MAX_CHANGED_SHARE);
    }

    /** Keeps, in the bitmap of {@code window}, the documents that are certainly in the range. */
    public void retainCertainWords(Window window, long[] words, Scratch scratch) {
      long[] other = scratch.borrowLongs();
      intersectBuckets(innerStart, innerEnd, window, words, other);
      intersectBitmap(changed, -1L, window, words, other);
      scratch.release(other);
    }

    /**
     * Clears the documents that are certainly outside the range in the bitmap of {@code window},
     * and sets {@code uncertain} to the remaining ones that may be.
     */
    public void intersectWords(Window window, long[] words, long[] uncertain, Scratch scratch) {
      int count = window.getWordCount();
      long[] outer = scratch.borrowLongs();
      long[] other = scratch.borrowLongs();
      Arrays.fill(outer, 0, count, -1L);
      Arrays.fill(uncertain, 0, count, -1L);
      intersectBuckets(outerStart, outerEnd, window, outer, other);
      intersectBuckets(innerStart, innerEnd, window, uncertain, other);
      window.copyWords(changed, other);
      for (int i = 0; i < count; i++) {
        long kept = words[i] & (outer[i] | other[i]);
        words[i] = kept;
        uncertain[i] = kept & (~uncertain[i] | other[i]);
      }
      scratch.release(other);
      scratch.release(outer);
    }

    private void intersectBuckets(int start, int end, Window window, long[] target, long[] copy) {
      if (start >= end) {
        Arrays.fill(target, 0, window.getWordCount(), 0);
        return;
      }
      if (start > 0) {
        intersectBitmap(bitmaps[start], 0, window, target, copy);
      }
      if (end < bitmaps.length) {
        intersectBitmap(bitmaps[end], -1L, window, target, copy);
      }
    }

    private static void intersectBitmap(
        long[] bitmap, long inversion, Window window, long[] target, long[] copy) {
      // The JIT vectorizes a loop over several arrays only if it uses one index for all.
      window.copyWords(bitmap, copy);
      for (int i = 0, count = window.getWordCount(); i < count; i++) {
        target[i] &= copy[i] ^ inversion;
      }
    }

    private float computeShare(int start, int end) {
      return start < end ? (float) (bitmapSizes[start] - bitmapSizes[end]) / documentCount : 0;
    }
  }
}
