package com.kavra.search.engine.search.match;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.RangeIndex;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.geo.EncodedRegion;
import com.kavra.search.model.mapping.EncodedRange;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The documents whose single value in a column lies in a range. Not thread-safe. */
public final class ColumnMatcher extends Matcher {
  /** A probe is a load from an array that is too large for the processor's caches. */
  public static final float PROBE_NANOS = 5;

  /** In a smaller leaf, the column itself is about as cheap to read as an index. */
  private static final int MIN_INDEXED_DOCUMENTS = 256;

  /** The documents that each search adds to an index that is being built: about 50 microseconds. */
  private static final int BUILD_BUDGET = 8192;

  /** The cost of reading and combining the bitmaps of an index, for one block. */
  private static final float INDEX_WORD_NANOS = 3 * BLOCK_BITMAP_NANOS;

  /** The assumed share of the documents that pass the threshold of a sort. */
  private static final float THRESHOLD_DENSITY = 0.02f;

  private final NumericColumn column;
  private final long minimum;
  private final long maximum;
  private final RangeIndex.@Nullable Selection selection;

  /** Whether the bounds of most words are expected to lie outside the range. */
  private final boolean isNarrow;

  private ColumnMatcher(
      NumericColumn column,
      long minimum,
      long maximum,
      RangeIndex.@Nullable Selection selection,
      float density,
      float wordNanos) {
    super(density, PROBE_NANOS, wordNanos);
    this.isNarrow = density <= THRESHOLD_DENSITY;
    this.column = column;
    this.minimum = minimum;
    this.maximum = maximum;
    this.selection = selection;
  }

  /** Returns the documents of {@code leaf} that have a value in {@code range}. */
  public static Matcher matchRange(Leaf leaf, NumericColumn column, EncodedRange range) {
    return matchRange(column, range, () -> findIndex(leaf, column));
  }

  /** Like {@link #matchRange}, for a caller that only probes, and so needs no index. */
  public static Matcher matchRangeByProbes(NumericColumn column, EncodedRange range) {
    return matchRange(column, range, () -> null);
  }

  private static Matcher matchRange(
      NumericColumn column, EncodedRange range, Supplier<@Nullable RangeIndex> index) {
    long minimum = range.min();
    long maximum = range.max();
    if (minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE && column.isDense()) {
      return ALL;
    }
    return column.isMultiValued()
        ? matchAny(column, value -> value >= minimum && value <= maximum)
        : matchRange(column, minimum, maximum, index.get());
  }

  /** Returns the documents whose only value lies in an inclusive range at one end of a sort. */
  public static Matcher matchExtremeRange(NumericColumn column, long minimum, long maximum) {
    long presentMinimum = Math.max(minimum, NumericColumn.ABSENT + 1);
    return presentMinimum > maximum
        ? NONE
        : new ColumnMatcher(
            column, presentMinimum, maximum, null, THRESHOLD_DENSITY, 3 * BLOCK_BITMAP_NANOS);
  }

  private static Matcher matchRange(
      NumericColumn column, long minimum, long maximum, @Nullable RangeIndex index) {
    long presentMinimum = Math.max(minimum, NumericColumn.ABSENT + 1);
    if (presentMinimum > maximum) {
      return NONE;
    }
    if (index == null) {
      return new ColumnMatcher(
          column,
          presentMinimum,
          maximum,
          null,
          minimum == maximum ? 0.2f : 0.6f,
          0.8f * BlockSet.BLOCK_DOCUMENTS);
    }
    RangeIndex.Selection selection = index.selectRange(presentMinimum, maximum, column.isDense());
    return new ColumnMatcher(
        column,
        presentMinimum,
        maximum,
        selection,
        selection.estimateDensity(),
        2 * INDEX_WORD_NANOS);
  }

  /** Returns the index of a column of {@code leaf} if it has one, and helps to build it. */
  private static @Nullable RangeIndex findIndex(Leaf leaf, NumericColumn column) {
    return hasIndexes(leaf) ? column.findRangeIndex(leaf.getMaxDocument(), BUILD_BUDGET) : null;
  }

  /** Returns whether the columns of {@code leaf} may get indexes. */
  static boolean hasIndexes(Leaf leaf) {
    return !leaf.isGrowing() && leaf.getMaxDocument() >= MIN_INDEXED_DOCUMENTS;
  }

  /** Returns whether the range is known to have too many documents for a lookup. */
  boolean isBroad() {
    return selection != null && selection.estimateCertainDensity() > THRESHOLD_DENSITY;
  }

  /** Returns the documents that have one of {@code sortedValues}. */
  static Matcher matchValues(NumericColumn column, long[] sortedValues) {
    LongPredicate isListed = value -> Arrays.binarySearch(sortedValues, value) >= 0;
    if (column.isMultiValued()) {
      return matchAny(column, isListed);
    }
    // A bit for the hash of each listed value rejects most others without a search.
    int hashBitCount = PackedInts.computeBitWidth((long) sortedValues.length * Long.SIZE);
    long[] filter = new long[DocumentSet.countWords(1 << hashBitCount)];
    for (long value : sortedValues) {
      int hash = hashValue(value, hashBitCount);
      filter[hash >>> 6] |= 1L << hash;
    }
    return new ProbeMatcher(0.2f, PROBE_NANOS) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        long[] values = scratch.borrowLongs();
        column.gather(documents, count, values);
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
          int hash = hashValue(values[i], hashBitCount);
          if ((filter[hash >>> 6] >>> hash & 1) != 0
              && values[i] != NumericColumn.ABSENT
              && isListed.test(values[i])) {
            documents[keptCount++] = documents[i];
          }
        }
        scratch.release(values);
        return keptCount;
      }
    };
  }

  /** Returns the documents that have a point in {@code region}. */
  static Matcher matchPoints(NumericColumn column, EncodedRegion region) {
    if (column.isMultiValued()) {
      return matchAny(column, region::containsPoint);
    }
    return new ProbeMatcher(0.1f, PROBE_NANOS) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        return retainByFlags(documents, count, scratch);
      }

      @Override
      void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
        long[] points = scratch.borrowLongs();
        column.gather(documents, count, points);
        for (int i = 0; i < count; i++) {
          flags[i] = points[i] != NumericColumn.ABSENT && region.containsPoint(points[i]) ? 1 : 0;
        }
        scratch.release(points);
      }
    };
  }

  /** Returns a number of {@code bitCount} bits. */
  private static int hashValue(long value, int bitCount) {
    return (int) (value * 0x9E3779B97F4A7C15L >>> (Long.SIZE - bitCount));
  }

  /**
   * Leaves out the documents that the index is uncertain about, each of which costs a cache miss.
   */
  @Override
  public @Nullable Matcher selectCountingSubset(float minDensity) {
    RangeIndex.Selection buckets = selection;
    if (buckets == null
        || buckets.estimateCertainDensity() < Math.max(minDensity, getDensity() / 3)) {
      return super.selectCountingSubset(minDensity);
    }
    return new Matcher(buckets.estimateCertainDensity(), PROBE_NANOS, INDEX_WORD_NANOS / 2) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        return ColumnMatcher.this.retain(documents, count, scratch);
      }

      @Override
      void fillWords(Window window, long[] words, Scratch scratch) {
        fillWordsByIntersection(window, words, scratch);
      }

      @Override
      void andWords(Window window, long[] words, Scratch scratch) {
        buckets.retainCertainWords(window, words, scratch);
      }
    };
  }

  @Override
  public boolean isLateFilter() {
    return true;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainByFlags(documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    markByFlags(documents, count, marks, scratch);
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    if (selection == null) {
      fillWordsFromColumn(window, words, scratch);
    } else {
      fillWordsByIntersection(window, words, scratch);
    }
  }

  @Override
  void andWords(Window window, long[] words, Scratch scratch) {
    if (selection != null) {
      long[] uncertain = scratch.borrowLongs();
      selection.intersectWords(window, words, uncertain, scratch);
      clearMismatches(window, uncertain, words, scratch);
      scratch.release(uncertain);
    } else if (isNarrow) {
      for (int run = 0; run < window.getRunCount(); run++) {
        int offset = window.getRunFirstWord(run);
        int firstWord = window.getRunStart(run) >>> 6;
        for (int i = 0, wordCount = window.getRunWordCount(run); i < wordCount; i++) {
          words[offset + i] = overlapsWord(firstWord + i) ? words[offset + i] : 0;
        }
      }
      clearMismatches(window, words, words, scratch);
    } else {
      super.andWords(window, words, scratch);
    }
  }

  @Override
  void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    long[] values = scratch.borrowLongs();
    column.gather(documents, count, values);
    for (int i = 0; i < count; i++) {
      flags[i] = (int) testValue(values[i]);
    }
    scratch.release(values);
  }

  private void fillWordsFromColumn(Window window, long[] words, Scratch scratch) {
    long[] values = scratch.borrowLongs();
    for (int i = 0, wordCount = window.getWordCount(); i < wordCount; i++) {
      int block = window.getDocument(i * Long.SIZE) >>> 6;
      long word = 0;
      if (overlapsWord(block)) {
        column.readBlock(block, values);
        for (int bit = 0; bit < Long.SIZE; bit++) {
          word |= testValue(values[bit]) << bit;
        }
      }
      words[i] = word;
    }
    scratch.release(values);
  }

  private boolean overlapsWord(int wordIndex) {
    return column.getBlockMinimum(wordIndex) <= maximum
        && column.getBlockMaximum(wordIndex) >= minimum;
  }

  /** Returns 1 if {@code value} is in the range, else 0, in operations that the JIT vectorizes. */
  private long testValue(long value) {
    long width = maximum - minimum;
    long offset = value - minimum;
    // The borrow of the unsigned subtraction width - offset.
    long borrow = (~width & offset) | (~(width ^ offset) & (width - offset));
    return ~borrow >>> 63;
  }

  private static Matcher matchAny(NumericColumn column, LongPredicate predicate) {
    return ProbeMatcher.fromPredicate(
        document -> {
          for (int i = 0, valueCount = column.getValueCount(document); i < valueCount; i++) {
            if (predicate.test(column.getValue(document, i))) {
              return true;
            }
          }
          return false;
        },
        0.5f,
        4 * PROBE_NANOS);
  }
}
