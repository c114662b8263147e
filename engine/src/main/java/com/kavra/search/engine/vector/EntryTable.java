package com.kavra.search.engine.vector;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.apache.lucene.util.BitUtil;

/**
 * Entries in blocks of {@link EntryEstimator#BLOCK_ENTRY_COUNT}. A block has the first word of all
 * its entries, then the second, and so on. Thread-safe.
 *
 * @param blocks outside the heap
 * @param wordCount the words in an entry
 */
public record EntryTable(MemorySegment blocks, int wordCount) {
  /** The alignment at which no load spans two cache lines. */
  public static final int ALIGNMENT_BYTES = EntryEstimator.BLOCK_WORD_BYTES;

  private static final int BLOCK_ENTRY_COUNT = EntryEstimator.BLOCK_ENTRY_COUNT;
  static final ValueLayout.OfInt WORD =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** Returns the size of the blocks that hold {@code entryCount} entries. */
  public static long computeBytes(long entryCount, int wordCount) {
    return Math.ceilDiv(entryCount, BLOCK_ENTRY_COUNT)
        * wordCount
        * EntryEstimator.BLOCK_WORD_BYTES;
  }

  /** Returns where the block with the entry at {@code position} starts. */
  public static long computeBlockOffset(int position, int wordCount) {
    return computeOffset(position & -BLOCK_ENTRY_COUNT, 0, wordCount);
  }

  /** Returns a table with a copy of {@code blocks}, which the garbage collector frees. */
  static EntryTable copyBlocks(byte[] blocks, int wordCount) {
    return new EntryTable(
        Arena.ofAuto()
            .allocate(blocks.length, ALIGNMENT_BYTES)
            .copyFrom(MemorySegment.ofArray(blocks)),
        wordCount);
  }

  /** Stores {@code entry} in {@code blocks}, which become a table or a part of one. */
  public static void setEntry(byte[] blocks, int position, int[] entry) {
    for (int word = 0; word < entry.length; word++) {
      BitUtil.VH_LE_INT.set(blocks, (int) computeOffset(position, word, entry.length), entry[word]);
    }
  }

  /**
   * Adds the entries from {@code start} to {@code end}, exclusive, whose bound is at least {@code
   * threshold}, with their payloads.
   *
   * @param maxBound replaces any higher bound
   */
  void collectEntries(
      int start,
      int end,
      EntryEstimator estimator,
      float threshold,
      float maxBound,
      ScoredList results) {
    for (int first = start & -BLOCK_ENTRY_COUNT; first < end; first += BLOCK_ENTRY_COUNT) {
      int matches =
          estimator.scanBlock(blocks, getOffset(first, 0), threshold)
              & (-1 << Math.max(0, start - first))
              & ((1 << Math.min(BLOCK_ENTRY_COUNT, end - first)) - 1);
      for (; matches != 0; matches &= matches - 1) {
        int lane = Integer.numberOfTrailingZeros(matches);
        results.add(
            Math.min(maxBound, estimator.getBlockBounds()[lane]),
            blocks.get(WORD, getOffset(first + lane, wordCount - 1)));
      }
    }
  }

  /**
   * Stores the bound of each entry from {@code start} to {@code end} at its position in {@code
   * bounds}.
   */
  void computeBounds(int start, int end, EntryEstimator estimator, float[] bounds) {
    for (int first = start & -BLOCK_ENTRY_COUNT; first < end; first += BLOCK_ENTRY_COUNT) {
      var _ = estimator.scanBlock(blocks, getOffset(first, 0), 0);
      int from = Math.max(start, first);
      System.arraycopy(
          estimator.getBlockBounds(),
          from - first,
          bounds,
          from,
          Math.min(end, first + BLOCK_ENTRY_COUNT) - from);
    }
  }

  float computeBound(int position, EntryEstimator estimator) {
    var _ = estimator.scanBlock(blocks, computeBlockOffset(position, wordCount), 0);
    return estimator.getBlockBounds()[position % BLOCK_ENTRY_COUNT];
  }

  /** Loads the start of the block of {@code position} into the cache. The result has no meaning. */
  public int touchEntry(int position) {
    int sum = 0;
    for (int word = 0; word < wordCount; word += 2) {
      sum += blocks.get(WORD, getOffset(position, word));
    }
    return sum;
  }

  private long getOffset(int position, int word) {
    return computeOffset(position, word, wordCount);
  }

  private static long computeOffset(int position, int word, int wordCount) {
    return ((long) (position / BLOCK_ENTRY_COUNT) * wordCount + word)
            * EntryEstimator.BLOCK_WORD_BYTES
        + (long) (position % BLOCK_ENTRY_COUNT) * Integer.BYTES;
  }
}
