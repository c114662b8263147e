package com.kavra.search.engine.batch;

/** Turns bitmap words into batches of the indexes of their set bits. */
public final class WordExtractor {
  private WordExtractor() {}

  /**
   * Passes the indexes of the set bits in the first {@code wordCount} of {@code words} to {@code
   * consumer}.
   */
  public static void extractBits(
      long[] words, int wordCount, Scratch scratch, BatchConsumer consumer) {
    int[] wordIndexes = scratch.borrowInts();
    int[] bitIndexes = scratch.borrowInts();
    // Listing the non-zero words first avoids a mispredicted branch for each word.
    int nonZeroCount = Compaction.listNonZero(words, wordCount, wordIndexes);
    int count = 0;
    for (int i = 0; i < nonZeroCount; i++) {
      count = appendBits(words[wordIndexes[i]], wordIndexes[i] * Long.SIZE, bitIndexes, count);
      if (count > Scratch.BATCH_SIZE - 2 * Long.SIZE) {
        consumer.accept(bitIndexes, count);
        count = 0;
      }
    }
    consumer.acceptIfAny(bitIndexes, count);
    scratch.release(bitIndexes);
    scratch.release(wordIndexes);
  }

  /** Appends the bits of a non-zero word, and may write three more elements after them. */
  private static int appendBits(long word, int firstIndex, int[] indexes, int count) {
    int end = count + Long.bitCount(word);
    if (word == -1) {
      for (int i = 0; i < Long.SIZE; i++) {
        indexes[count + i] = firstIndex + i;
      }
      return end;
    }
    long remainingBits = word;
    // Three at a time: most words then take one iteration, and the branch is predictable.
    indexes[count] = firstIndex + Long.numberOfTrailingZeros(remainingBits);
    int position = count + 1;
    do {
      remainingBits &= remainingBits - 1;
      indexes[position] = firstIndex + Long.numberOfTrailingZeros(remainingBits);
      remainingBits &= remainingBits - 1;
      indexes[position + 1] = firstIndex + Long.numberOfTrailingZeros(remainingBits);
      remainingBits &= remainingBits - 1;
      indexes[position + 2] = firstIndex + Long.numberOfTrailingZeros(remainingBits);
      position += 3;
    } while (position < end);
    return end;
  }
}
