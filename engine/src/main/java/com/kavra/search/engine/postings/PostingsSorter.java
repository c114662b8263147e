package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.PackedInts;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Sorts postings by document, in arrays that it reuses. Not thread-safe. */
final class PostingsSorter {
  private static final int MAX_INSERTION_SORT_SIZE = 24;

  /** The counts of one digit, and the ends of its buckets, stay in the first-level cache. */
  private static final int MAX_DIGIT_BITS = 11;

  private final int documentBits;

  private final int[] bucketStarts = new int[1 << MAX_DIGIT_BITS];
  private int[] scratchKeys = {};
  private int[] scratchValues = {};
  private int[] repeatRanks = {};
  private int[] scratchStarts = {};
  private int[] scratchPositions = {};

  PostingsSorter(int maxDocument) {
    documentBits = PackedInts.computeBitWidth(maxDocument);
  }

  void sortPostings(PostingsBuffer buffer) {
    sortPairs(buffer.documents, buffer.firstPositions, 0, buffer.size);
    if (findRunEnd(buffer.repeatingDocuments, 0, buffer.repeatingCount) < buffer.repeatingCount) {
      sortRepeats(buffer);
    }
  }

  private void sortRepeats(PostingsBuffer buffer) {
    int count = buffer.repeatingCount;
    repeatRanks = ArrayUtil.growNoCopy(repeatRanks, count);
    for (int rank = 0; rank < count; rank++) {
      repeatRanks[rank] = rank;
    }
    sortPairs(buffer.repeatingDocuments, repeatRanks, 0, count);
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

  /**
   * Sorts a range of keys, and moves each value with its key. The largest inputs come first, and
   * each is one ascending run if it was ordered by the same model.
   */
  private void sortPairs(int[] keys, int[] values, int from, int to) {
    int runEnd = findRunEnd(keys, from, to);
    if (runEnd >= to) {
      return;
    }
    if (to - from <= MAX_INSERTION_SORT_SIZE) {
      sortByInsertion(keys, values, from, to);
      return;
    }
    scratchKeys = ArrayUtil.growNoCopy(scratchKeys, to);
    scratchValues = ArrayUtil.growNoCopy(scratchValues, to);
    if (runEnd - from >= (to - from) / 3) {
      sortPairs(keys, values, runEnd, to);
      mergeRuns(keys, values, from, runEnd, to);
    } else {
      sortByRadix(keys, values, from, to);
    }
  }

  private void mergeRuns(int[] keys, int[] values, int from, int middle, int to) {
    int left = from;
    int right = middle;
    int end = from;
    for (; left < middle && right < to; end++) {
      int leftKey = keys[left];
      int rightKey = keys[right];
      int rightMask = (rightKey - leftKey) >> (Integer.SIZE - 1);
      scratchKeys[end] = Math.min(leftKey, rightKey);
      scratchValues[end] = values[left + ((right - left) & rightMask)];
      left += 1 + rightMask;
      right -= rightMask;
    }
    System.arraycopy(keys, left, keys, end, middle - left);
    System.arraycopy(values, left, values, end, middle - left);
    copyFromScratch(keys, values, from, end);
  }

  private void copyFromScratch(int[] keys, int[] values, int from, int to) {
    System.arraycopy(scratchKeys, from, keys, from, to - from);
    System.arraycopy(scratchValues, from, values, from, to - from);
  }

  private void sortByRadix(int[] keys, int[] values, int from, int to) {
    int count = to - from;
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passCount = Math.ceilDiv(documentBits, maxDigitBits);
    int digitBits = Math.ceilDiv(documentBits, passCount);
    for (int pass = 0; pass < passCount; pass++) {
      int shift = pass * digitBits;
      if (pass % 2 == 0) {
        distribute(keys, values, scratchKeys, scratchValues, from, to, shift, digitBits);
      } else {
        distribute(scratchKeys, scratchValues, keys, values, from, to, shift, digitBits);
      }
    }
    if (passCount % 2 == 1) {
      copyFromScratch(keys, values, from, to);
    }
  }

  /** One stable pass of a radix sort. */
  private void distribute(
      int[] keys,
      int[] values,
      int[] targetKeys,
      int[] targetValues,
      int from,
      int to,
      int shift,
      int digitBits) {
    int[] starts = bucketStarts;
    int mask = (1 << digitBits) - 1;
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      starts[keys[i] >>> shift & mask]++;
    }
    for (int digit = 0, start = from; digit <= mask; digit++) {
      int size = starts[digit];
      starts[digit] = start;
      start += size;
    }
    for (int i = from; i < to; i++) {
      int key = keys[i];
      int value = values[i];
      int index = starts[key >>> shift & mask]++;
      targetKeys[index] = key;
      targetValues[index] = value;
    }
  }

  private static void sortByInsertion(int[] keys, int[] values, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int key = keys[i];
      int value = values[i];
      int index = i;
      for (; index > from && keys[index - 1] > key; index--) {
        keys[index] = keys[index - 1];
        values[index] = values[index - 1];
      }
      keys[index] = key;
      values[index] = value;
    }
  }

  /** Returns the end of the ascending run that starts at {@code from}. */
  private static int findRunEnd(int[] keys, int from, int to) {
    int end = from + 1;
    while (end < to && keys[end - 1] < keys[end]) {
      end++;
    }
    return end;
  }
}
