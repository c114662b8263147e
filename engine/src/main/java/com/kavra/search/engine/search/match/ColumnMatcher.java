package com.kavra.search.engine.search.match;

import static com.kavra.search.engine.postings.DocumentBitmap.countWords;

import com.kavra.search.engine.column.NumericColumn;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The documents whose single value in a column lies in a range. Not thread-safe. */
public final class ColumnMatcher extends Matcher {
  /** A probe is a load from an array that is too large for the processor's caches. */
  public static final float PROBE_NANOS = 5;

  private final NumericColumn column;
  private final long minimum;
  private final long maximum;

  private ColumnMatcher(NumericColumn column, long minimum, long maximum) {
    super(minimum == maximum ? 0.2f : 0.6f, PROBE_NANOS, 0.8f);
    this.column = column;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Returns the documents that have a value from {@code minimum} to {@code maximum}, inclusive. */
  public static Matcher matchRange(NumericColumn column, long minimum, long maximum) {
    if (minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE && column.isDense()) {
      return ALL;
    }
    if (column.isMultiValued()) {
      return matchAny(column, value -> value >= minimum && value <= maximum);
    }
    long presentMinimum = Math.max(minimum, NumericColumn.ABSENT + 1);
    return presentMinimum > maximum ? NONE : new ColumnMatcher(column, presentMinimum, maximum);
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
  public int retain(int[] documents, int count, Scratch scratch) {
    long[] values = scratch.borrowLongs();
    column.gather(documents, count, values);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      documents[keptCount] = documents[i];
      keptCount += (int) testValue(values[i]);
    }
    scratch.release(values);
    return keptCount;
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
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

  /** Returns 1 if {@code value} is in the range, else 0, without a branch. */
  private long testValue(long value) {
    return ~(long) Long.compareUnsigned(maximum - minimum, value - minimum) >>> 63;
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
