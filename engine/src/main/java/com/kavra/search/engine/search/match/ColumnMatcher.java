package com.kavra.search.engine.search.match;

import static com.kavra.search.engine.postings.DocumentBitmap.countWords;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.RangeIndex;
import com.kavra.search.model.mapping.EncodedRange;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The documents whose single value in a column lies in a range. Not thread-safe. */
public final class ColumnMatcher extends Matcher {
  /** A probe is a load from an array that is too large for the processor's caches. */
  public static final float PROBE_NANOS = 5;

  /** In a smaller leaf, the column itself is about as cheap to read as an index. */
  private static final int MIN_INDEXED_DOCUMENTS = 256;

  /** The documents that each search adds to an index that is being built: about 50 microseconds. */
  private static final int BUILD_BUDGET = 8192;

  /** The cost of reading and combining the bitmaps of an index, for each document. */
  private static final float INDEX_WORD_NANOS = 4 * WORD_OPERATION_NANOS;

  private final NumericColumn column;
  private final long minimum;
  private final long maximum;
  private final RangeIndex.@Nullable Selection selection;

  private ColumnMatcher(
      NumericColumn column, long minimum, long maximum, RangeIndex.@Nullable Selection selection) {
    super(
        selection != null ? selection.estimateDensity() : minimum == maximum ? 0.2f : 0.6f,
        PROBE_NANOS,
        selection != null
            ? INDEX_WORD_NANOS + selection.estimateUncertainShare() * PROBE_NANOS
            : 0.8f);
    this.column = column;
    this.minimum = minimum;
    this.maximum = maximum;
    this.selection = selection;
  }

  /** Returns the documents of {@code leaf} that have a value in {@code range}. */
  public static Matcher matchRange(Leaf leaf, NumericColumn column, EncodedRange range) {
    long minimum = range.min();
    long maximum = range.max();
    if (minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE && column.isDense()) {
      return ALL;
    }
    return column.isMultiValued()
        ? matchAny(column, value -> value >= minimum && value <= maximum)
        : matchRange(column, minimum, maximum, findIndex(leaf, column));
  }

  /**
   * Returns the documents whose only value is from {@code minimum} to {@code maximum}, inclusive.
   */
  public static Matcher matchRange(
      NumericColumn column, long minimum, long maximum, @Nullable RangeIndex index) {
    long presentMinimum = Math.max(minimum, NumericColumn.ABSENT + 1);
    if (presentMinimum > maximum) {
      return NONE;
    }
    return new ColumnMatcher(
        column,
        presentMinimum,
        maximum,
        index == null ? null : index.selectRange(presentMinimum, maximum, column.isDense()));
  }

  /** Returns the index of a column of {@code leaf} if it has one, and helps to build it. */
  public static @Nullable RangeIndex findIndex(Leaf leaf, NumericColumn column) {
    return leaf.isGrowing() || leaf.getMaxDocument() < MIN_INDEXED_DOCUMENTS
        ? null
        : column.findRangeIndex(leaf.getMaxDocument(), BUILD_BUDGET);
  }

  /** Returns the documents that have one of {@code sortedValues}. */
  public static Matcher matchValues(NumericColumn column, long[] sortedValues) {
    LongPredicate isListed = value -> Arrays.binarySearch(sortedValues, value) >= 0;
    if (column.isMultiValued()) {
      return matchAny(column, isListed);
    }
    // A bit for the hash of each listed value rejects most others without a search.
    long hashBits =
        Arrays.stream(sortedValues)
            .map(value -> 1L << hashValue(value))
            .reduce(0, (left, right) -> left | right);
    return new ProbeMatcher(0.2f, PROBE_NANOS) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        long[] values = scratch.borrowLongs();
        column.gather(documents, count, values);
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
          if ((hashBits >>> hashValue(values[i]) & 1) != 0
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

  /** Returns a number from 0 to 63. */
  private static int hashValue(long value) {
    return (int) (value * 0x9E3779B97F4A7C15L >>> 58);
  }

  @Override
  float getAndWordNanos() {
    return selection == null ? getWordNanos() : INDEX_WORD_NANOS;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    int keptCount = Compaction.retainFlagged(documents, flags, count);
    scratch.release(flags);
    return keptCount;
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    if (selection == null) {
      fillWordsFromColumn(from, to, words, scratch);
    } else {
      Arrays.fill(words, 0, countWords(to - from), -1L);
      andWords(from, to, words, scratch);
    }
  }

  @Override
  void andWords(int from, int to, long[] words, Scratch scratch) {
    if (selection == null) {
      super.andWords(from, to, words, scratch);
      return;
    }
    int wordCount = countWords(to - from);
    long[] uncertain = scratch.borrowLongs();
    selection.intersectWords(from >>> 6, wordCount, words, uncertain, scratch);
    uncertain[wordCount - 1] &= -1L >>> -to;
    WordExtractor extractor =
        new WordExtractor(
            scratch, (documents, count) -> clearMismatches(documents, count, from, words, scratch));
    extractor.addWords(uncertain, wordCount, from);
    extractor.finish();
    scratch.release(uncertain);
  }

  private void clearMismatches(
      int[] documents, int count, int firstDocument, long[] words, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMatches(documents, count, flags, scratch);
    for (int i = 0; i < count; i++) {
      words[(documents[i] - firstDocument) >>> 6] &= ~((flags[i] ^ 1L) << documents[i]);
    }
    scratch.release(flags);
  }

  private void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    long[] values = scratch.borrowLongs();
    column.gather(documents, count, values);
    for (int i = 0; i < count; i++) {
      flags[i] = (int) testValue(values[i]);
    }
    scratch.release(values);
  }

  private void fillWordsFromColumn(int from, int to, long[] words, Scratch scratch) {
    long[] values = scratch.borrowLongs();
    for (int i = 0, wordCount = countWords(to - from); i < wordCount; i++) {
      int block = (from >>> 6) + i;
      long word = 0;
      if (column.getBlockMinimum(block) <= maximum && column.getBlockMaximum(block) >= minimum) {
        column.readBlock(block, values);
        for (int bit = 0; bit < Long.SIZE; bit++) {
          word |= testValue(values[bit]) << bit;
        }
      }
      words[i] = word;
    }
    scratch.release(values);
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
