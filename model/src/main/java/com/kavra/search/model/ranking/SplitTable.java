package com.kavra.search.model.ranking;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The distinct thresholds of a model, by feature. For a block of documents it computes one
 * <em>row</em> for each threshold: a bit set of those that go right. Each feature also has a row of
 * the documents without a value. Immutable.
 */
final class SplitTable {
  /**
   * A row is this many longs. A model with 256 thresholds for each of 50 features then fits the L2
   * cache.
   */
  static final int WORD_COUNT = 4;

  static final int BLOCK_SIZE = WORD_COUNT * Long.SIZE;

  /** The offset of a row without documents. */
  static final int EMPTY_ROW = 0;

  /**
   * By feature, the ascending keys from index 1, padded to a power of two with keys that no value
   * reaches.
   */
  private final int[][] thresholdKeys;

  private final int[] thresholdCounts;

  /**
   * By feature, the offset of its row of missing values, which the rows of its thresholds follow.
   */
  private final int[] firstRows;

  private final int totalWordCount;

  SplitTable(List<DecisionTree> trees, int featureCount) {
    List<IntStream.Builder> keys = Stream.generate(IntStream::builder).limit(featureCount).toList();
    for (DecisionTree tree : trees) {
      tree.visitSplits(
          0, node -> keys.get(tree.features()[node]).add(computeKey(tree.values()[node])));
    }
    thresholdKeys = new int[featureCount][];
    thresholdCounts = new int[featureCount];
    firstRows = new int[featureCount];
    int offset = WORD_COUNT;
    for (int feature = 0; feature < featureCount; feature++) {
      int[] sorted = keys.get(feature).build().sorted().distinct().toArray();
      thresholdKeys[feature] = new int[IntMath.ceilingPowerOfTwo(sorted.length + 1)];
      Arrays.fill(thresholdKeys[feature], Integer.MAX_VALUE);
      System.arraycopy(sorted, 0, thresholdKeys[feature], 1, sorted.length);
      thresholdCounts[feature] = sorted.length;
      firstRows[feature] = offset;
      offset += WORD_COUNT * (sorted.length + 1);
    }
    totalWordCount = offset;
  }

  int getTotalWordCount() {
    return totalWordCount;
  }

  int getMissingRow(int feature) {
    return firstRows[feature];
  }

  int getThresholdRow(int feature, float threshold) {
    return firstRows[feature]
        + WORD_COUNT
            * Arrays.binarySearch(
                thresholdKeys[feature], 1, thresholdCounts[feature] + 1, computeKey(threshold));
  }

  /**
   * Fills {@code rows} for the {@code count} documents from {@code start}. Document {@code 8j + k}
   * of a word has the bit {@code 8k + j}, which the transposition in {@link ShallowTree} inverts.
   */
  void computeRows(float[][] columns, int start, int count, long[] rows) {
    Arrays.fill(rows, 0);
    int[] keys = new int[count];
    int[] ranks = new int[count];
    long[] missing = new long[WORD_COUNT];
    for (int feature = 0; feature < firstRows.length; feature++) {
      if (thresholdCounts[feature] > 0) {
        readKeys(columns[feature], start, keys, missing);
        rankKeys(thresholdKeys[feature], keys, ranks);
        setRows(ranks, firstRows[feature], thresholdCounts[feature], rows);
        System.arraycopy(missing, 0, rows, firstRows[feature], WORD_COUNT);
      }
    }
  }

  /** A missing value gets a key below every threshold. */
  private static void readKeys(float[] column, int start, int[] keys, long[] missing) {
    Arrays.fill(missing, 0);
    for (int i = 0; i < keys.length; i++) {
      float value = column[start + i];
      int missingMask = (0x7F800000 - (Float.floatToRawIntBits(value) & Integer.MAX_VALUE)) >> 31;
      keys[i] = (computeKey(value) & ~missingMask) | (Integer.MIN_VALUE & missingMask);
      missing[i >>> 6] |= computeBit(i) & missingMask;
    }
  }

  /**
   * Counts the thresholds that each key reaches, by binary searches that advance together and have
   * no branch.
   */
  private static void rankKeys(int[] thresholds, int[] keys, int[] ranks) {
    Arrays.fill(ranks, 0);
    int indexMask = thresholds.length - 1;
    for (int step = thresholds.length / 2; step > 0; step /= 2) {
      for (int i = 0; i < keys.length; i++) {
        ranks[i] +=
            step & ~(int) (((long) keys[i] - thresholds[(ranks[i] + step) & indexMask]) >> 63);
      }
    }
  }

  private static void setRows(int[] ranks, int firstRow, int thresholdCount, long[] rows) {
    for (int i = 0; i < ranks.length; i++) {
      rows[firstRow + WORD_COUNT * ranks[i] + (i >>> 6)] |= computeBit(i);
    }
    for (int word = firstRow + WORD_COUNT * thresholdCount - 1;
        word >= firstRow + WORD_COUNT;
        word--) {
      rows[word] |= rows[word + WORD_COUNT];
    }
  }

  private static long computeBit(int document) {
    return 1L << ((document & 7) << 3 | (document >>> 3 & 7));
  }

  /** Returns an int with the order of {@code value}, and the same for 0 and -0. */
  private static int computeKey(float value) {
    int bits = Float.floatToRawIntBits(value + 0f);
    return bits ^ (bits >> 31 & Integer.MAX_VALUE);
  }
}
