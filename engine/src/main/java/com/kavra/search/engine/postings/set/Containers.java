package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.postings.file.CheckedFile;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes and reads <em>containers</em>. A container is one line of a file, with the members of a
 * set in a range of <em>cells</em> of 384 documents.
 *
 * <pre>
 * word     bitmap, of one cell     list, of any number of cells
 * 0        6 words of bits         the high bits of the members, in unary (Elias-Fano)
 * 1 to 5                           the low bits of the members, packed
 * 6        the first cell, the end cell, and the width of the low bits, which is 0 for a bitmap
 * 7        the rank of the first member, and the line's checksum
 * </pre>
 *
 * <p>A list stores each member as its distance from the start of the first cell.
 */
final class Containers {
  static final int CELLS_PER_BLOCK = 8;
  static final int CELL_DOCUMENTS = BlockSet.BLOCK_DOCUMENTS / CELLS_PER_BLOCK;
  static final int CELL_WORDS = CELL_DOCUMENTS / Long.SIZE;

  private static final int RANGE_WORD = 6;
  private static final int RANK_WORD = 7;
  private static final int CELL_BITS = 24;
  private static final int CELL_MASK = (1 << CELL_BITS) - 1;
  private static final int TOTAL_LOW_BITS = 5 * Long.SIZE;
  private static final int MAX_LOW_WIDTH = 26;

  /** By the number of members. */
  private static final int[] LOW_WIDTHS =
      IntStream.rangeClosed(0, Long.SIZE)
          .map(count -> Math.min(MAX_LOW_WIDTH, TOTAL_LOW_BITS / Math.max(1, count)))
          .toArray();

  /** By width, the lowest bit of each whole lane of that width in a word. */
  private static final long[] LANE_ONES =
      IntStream.rangeClosed(0, MAX_LOW_WIDTH).mapToLong(Containers::computeLaneOnes).toArray();

  private Containers() {}

  static int getCell(int document) {
    return document / CELL_DOCUMENTS;
  }

  /** Returns whether a list holds {@code count} members, the last at {@code lastDistance}. */
  static boolean fitsList(int count, int lastDistance) {
    return count + (lastDistance >>> LOW_WIDTHS[count]) < Long.SIZE;
  }

  /** Encodes the members with ranks from {@code startRank} to {@code endRank - 1} as a list. */
  static void encodeList(
      int[] members, int startRank, int endRank, int firstCell, int endCell, long[] words) {
    int width = LOW_WIDTHS[endRank - startRank];
    encodeHeader(startRank, firstCell, endCell, width, words);
    long highBits = 0;
    for (int i = 0; i < endRank - startRank; i++) {
      int distance = members[startRank + i] - firstCell * CELL_DOCUMENTS;
      highBits |= 1L << ((distance >>> width) + i);
      long low = distance & ((1 << width) - 1);
      int bitOffset = Long.SIZE + i * width;
      words[bitOffset >>> 6] |= low << bitOffset;
      words[(bitOffset >>> 6) + 1] |= low >>> 1 >>> ~bitOffset;
    }
    words[0] = highBits;
  }

  /** Like {@link #encodeList}, for a bitmap. */
  static void encodeBitmap(int[] members, int startRank, int endRank, int cell, long[] words) {
    encodeHeader(startRank, cell, cell + 1, 0, words);
    DocumentSet.setBits(members, startRank, endRank, cell * CELL_DOCUMENTS, words);
  }

  static int getFirstCell(long[] words) {
    return (int) words[RANGE_WORD] & CELL_MASK;
  }

  static int getEndCell(long[] words) {
    return (int) (words[RANGE_WORD] >>> CELL_BITS) & CELL_MASK;
  }

  static int getFirstRank(long[] words) {
    return (int) words[RANK_WORD];
  }

  static boolean coversCell(long[] words, int cell) {
    return cell >= getFirstCell(words) && cell < getEndCell(words);
  }

  static boolean isBitmap(long[] words) {
    return getLowWidth(words) == 0;
  }

  /** Unites {@code target}, from index {@code offset} on, with a bitmap. */
  static void orBitmap(long[] words, long[] target, int offset) {
    for (int i = 0; i < CELL_WORDS; i++) {
      target[offset + i] |= words[i];
    }
  }

  /** Returns 1 if the document at {@code distance} from the first cell is a member, else 0. */
  static int testMember(long[] words, int distance) {
    return isBitmap(words)
        ? (int) (words[distance >>> 6] >>> distance) & 1
        : ~findInList(words, distance) >>> 31;
  }

  /** Returns the rank of the document at {@code distance} from the first cell, or -1. */
  static int findRank(long[] words, int distance) {
    int index = isBitmap(words) ? findInBitmap(words, distance) : findInList(words, distance);
    return (getFirstRank(words) + index) | index >> 31;
  }

  /**
   * Appends the members to the first {@code count} of {@code target}, and returns the new count. It
   * may overwrite one further element.
   */
  static int decodeMembers(long[] words, int[] target, int count) {
    int firstDocument = getFirstCell(words) * CELL_DOCUMENTS;
    int width = getLowWidth(words);
    int end = count;
    if (width == 0) {
      for (int i = 0; i < CELL_WORDS; i++) {
        for (long bits = words[i]; bits != 0; bits &= bits - 1) {
          target[end++] = firstDocument + i * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
      return end;
    }
    int lowMask = (1 << width) - 1;
    int memberCount = Long.bitCount(words[0]);
    long highBits = words[0];
    for (int i = 0; i < memberCount; i += 2) {
      long lowBits = CheckedFile.extractBits(words, Long.SIZE + i * width);
      int high = Long.numberOfTrailingZeros(highBits) - i;
      target[count + i] = firstDocument + (high << width | ((int) lowBits & lowMask));
      highBits &= highBits - 1;
      high = Long.numberOfTrailingZeros(highBits) - i - 1;
      target[count + i + 1] =
          firstDocument + (high << width | ((int) (lowBits >>> width) & lowMask));
      highBits &= highBits - 1;
    }
    return count + memberCount;
  }

  private static int getLowWidth(long[] words) {
    return (int) (words[RANGE_WORD] >>> 2 * CELL_BITS);
  }

  private static void encodeHeader(
      int startRank, int firstCell, int endCell, int lowWidth, long[] words) {
    Arrays.fill(words, 0);
    words[RANGE_WORD] = firstCell | (long) endCell << CELL_BITS | (long) lowWidth << 2 * CELL_BITS;
    words[RANK_WORD] = startRank;
  }

  /** Returns the index among the container's members, or -1. */
  private static int findInBitmap(long[] words, int distance) {
    int wordIndex = distance >>> 6;
    long word = words[wordIndex] << ~distance;
    int index = Long.bitCount(word) - 1;
    // Masks in place of a loop whose length could not be predicted.
    for (int i = 0; i < CELL_WORDS - 1; i++) {
      index += Long.bitCount(words[i]) & (i - wordIndex) >> 31;
    }
    return index | (int) (~word >> 63);
  }

  /** Returns the index among the container's members, or -1. */
  private static int findInList(long[] words, int distance) {
    int width = getLowWidth(words);
    long highBits = words[0];
    // The members with equal high bits are a run of ones, after as many zeros as those bits say.
    long runStart = Long.expand(1L << Math.min(distance >>> width, 63), ~highBits << 1 | 1);
    int index = Long.bitCount(highBits & (runStart - 1));
    int end = index + Long.bitCount(highBits & ~(highBits + runStart));
    long ones = LANE_ONES[width];
    long signs = ones << (width - 1);
    long pattern = (distance & ((1L << width) - 1)) * ones;
    while (true) {
      // Compares a word of members at once. The lowest set bit marks the first equal lane.
      long difference = CheckedFile.extractBits(words, Long.SIZE + index * width) ^ pattern;
      long equalLanes = (difference - ones) & ~difference & signs;
      int found = index + Long.bitCount(signs & (equalLanes - 1) & ~equalLanes);
      index += Long.bitCount(ones);
      if (Math.min(found + 1, end) <= index) {
        return found | (end - 1 - found) >> 31;
      }
    }
  }

  private static long computeLaneOnes(int width) {
    long ones = 0;
    for (int shift = 0; width > 0 && shift + width <= Long.SIZE; shift += width) {
      ones |= 1L << shift;
    }
    return ones;
  }
}
