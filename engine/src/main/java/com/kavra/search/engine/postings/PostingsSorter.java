package com.kavra.search.engine.postings;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Sorts renumbered postings by document, in arrays that it reuses. Not thread-safe. */
final class PostingsSorter {
  private static final int MAX_INSERTION_SORT_SIZE = 40;

  /** The counts of one digit, and the ends of its buckets, stay in the first-level cache. */
  private static final int MAX_DIGIT_BITS = 11;

  private final int documentBits;
  private final int[] bucketStarts = new int[1 << MAX_DIGIT_BITS];
  private int[] scratchKeys = {};
  private int[] scratchValues = {};
  private int[] repeatRanks = {};
  private int[] scratchStarts = {};
  private int[] scratchPositions = {};

  /** Creates a sorter of documents below {@code documentLimit}. */
  PostingsSorter(int documentLimit) {
    documentBits = Integer.SIZE - Integer.numberOfLeadingZeros(documentLimit);
  }

  void sortPostings(PostingsBuffer buffer) {
    if (isAscending(buffer.documents, buffer.size)) {
      return;
    }
    sortPairs(buffer.documents, buffer.firstPositions, buffer.size);
    if (!isAscending(buffer.repeatingDocuments, buffer.repeatingCount)) {
      sortRepeats(buffer);
    }
  }

  private void sortRepeats(PostingsBuffer buffer) {
    int count = buffer.repeatingCount;
    repeatRanks = ArrayUtil.growNoCopy(repeatRanks, count);
    for (int rank = 0; rank < count; rank++) {
      repeatRanks[rank] = rank;
    }
    sortPairs(buffer.repeatingDocuments, repeatRanks, count);
    int[] oldStarts = buffer.laterStarts;
    int[] oldPositions = buffer.laterPositions;
    int[] starts = ArrayUtil.growNoCopy(scratchStarts, count + 1);
    int[] positions = ArrayUtil.growNoCopy(scratchPositions, oldStarts[count]);
    int end = 0;
    for (int i = 0; i < count; i++) {
      starts[i] = end;
      for (int j = oldStarts[repeatRanks[i]]; j < oldStarts[repeatRanks[i] + 1]; j++) {
        positions[end++] = oldPositions[j];
      }
    }
    starts[count] = end;
    buffer.laterStarts = starts;
    buffer.laterPositions = positions;
    scratchStarts = oldStarts;
    scratchPositions = oldPositions;
  }

  /** Sorts the first {@code count} keys, and moves each value with its key. */
  private void sortPairs(int[] keys, int[] values, int count) {
    if (count <= MAX_INSERTION_SORT_SIZE) {
      sortByInsertion(keys, values, count);
      return;
    }
    scratchKeys = ArrayUtil.growNoCopy(scratchKeys, count);
    scratchValues = ArrayUtil.growNoCopy(scratchValues, count);
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passCount = Math.ceilDiv(documentBits, maxDigitBits);
    int digitBits = Math.ceilDiv(documentBits, passCount);
    for (int pass = 0; pass < passCount; pass++) {
      if (pass % 2 == 0) {
        distribute(keys, values, scratchKeys, scratchValues, count, pass * digitBits, digitBits);
      } else {
        distribute(scratchKeys, scratchValues, keys, values, count, pass * digitBits, digitBits);
      }
    }
    if (passCount % 2 == 1) {
      System.arraycopy(scratchKeys, 0, keys, 0, count);
      System.arraycopy(scratchValues, 0, values, 0, count);
    }
  }

  /** One stable pass of a radix sort. */
  private void distribute(
      int[] keys,
      int[] values,
      int[] targetKeys,
      int[] targetValues,
      int count,
      int shift,
      int digitBits) {
    int[] starts = bucketStarts;
    int mask = (1 << digitBits) - 1;
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[keys[i] >>> shift & mask]++;
    }
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      int size = starts[digit];
      starts[digit] = start;
      start += size;
    }
    for (int i = 0; i < count; i++) {
      int index = starts[keys[i] >>> shift & mask]++;
      targetKeys[index] = keys[i];
      targetValues[index] = values[i];
    }
  }

  private static void sortByInsertion(int[] keys, int[] values, int count) {
    for (int i = 1; i < count; i++) {
      int key = keys[i];
      int value = values[i];
      int index = i;
      for (; index > 0 && keys[index - 1] > key; index--) {
        keys[index] = keys[index - 1];
        values[index] = values[index - 1];
      }
      keys[index] = key;
      values[index] = value;
    }
  }

  private static boolean isAscending(int[] values, int count) {
    for (int i = 1; i < count; i++) {
      if (values[i - 1] > values[i]) {
        return false;
      }
    }
    return true;
  }
}
