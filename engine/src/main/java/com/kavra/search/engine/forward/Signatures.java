package com.kavra.search.engine.forward;

import com.kavra.search.engine.batch.Scratch;
import java.util.SplittableRandom;

/**
 * A document's <em>signature</em> summarizes its row in a long, so that a search can reject it for
 * one cache miss and a few instructions. The low {@link #FILTER_BITS} are a Bloom filter of the
 * terms with an id that it contains, and of those that it repeats. The others have the highest
 * frequency of such a term, and the length code.
 */
public final class Signatures {
  public static final int FILTER_BITS = 56;

  /** The bits that a term sets. */
  public static final int BITS_PER_TERM = 3;

  /** Stands for any frequency from this one on. */
  public static final int MAX_FREQUENCY = 4;

  /** Stands for any length code from this one on. */
  public static final int MAX_NORM = 63;

  private static final int NORM_SHIFT = FILTER_BITS + 2;

  /** The filter of a longer row would be full, and finding its repeats takes quadratic time. */
  private static final int MAX_FILTERED_LANE_COUNT = 128;

  private static final int PATTERN_COUNT = 1 << 12;

  /** A repeat has the pattern of the term with an id that is higher by this. */
  private static final int REPEAT_OFFSET = PATTERN_COUNT / 2;

  private static final long[] PATTERNS = createPatterns();

  private Signatures() {}

  /** Returns the bits of every document that has the term with {@code termId}. */
  public static long getContainsBits(int termId) {
    return PATTERNS[termId & (PATTERN_COUNT - 1)];
  }

  /** Returns the bits of every document that has the term with {@code termId} more than once. */
  public static long getRepeatBits(int termId) {
    return getContainsBits(termId + REPEAT_OFFSET);
  }

  /** Returns the highest frequency of a term with an id, from 1 to {@link #MAX_FREQUENCY}. */
  public static int getMaxFrequency(long signature) {
    return ((int) (signature >>> FILTER_BITS) & (MAX_FREQUENCY - 1)) + 1;
  }

  /** Returns the length code, up to {@link #MAX_NORM}. */
  public static int getMinNorm(long signature) {
    return (int) (signature >>> NORM_SHIFT);
  }

  /** Sets {@code signatures[i]} to the signature of {@code documents[i]}, from its row. */
  public static void computeSignatures(
      RowSource source, int[] documents, int count, long[] signatures, Scratch scratch) {
    int[] starts = scratch.borrowInts();
    int[] laneCounts = scratch.borrowInts();
    TokenRows rows = source.readRows(documents, count, starts, laneCounts);
    for (int i = 0; i < count; i++) {
      signatures[i] = computeSignature(rows, starts[i], laneCounts[i]);
    }
    scratch.release(laneCounts);
    scratch.release(starts);
  }

  static long computeSignature(TokenRows rows, int start, int laneCount) {
    long normBits = (long) Math.min(rows.getNorm(start), MAX_NORM) << NORM_SHIFT;
    if (laneCount > MAX_FILTERED_LANE_COUNT) {
      return normBits | ~(-1L << NORM_SHIFT);
    }
    long filter = 0;
    long repeatFilter = 0;
    int maxFrequency = 1;
    for (int position = 0; position < TokenRows.countPositions(laneCount); position++) {
      int termId = rows.getTermId(start, position);
      // A mask in place of a branch, since many positions have no id.
      int missingMask = termId >> (Integer.SIZE - 1);
      long bits = getContainsBits(termId);
      if (((~filter & bits) | missingMask) == 0) {
        int frequency = countOccurrences(rows, start, position, termId);
        maxFrequency = Math.max(maxFrequency, frequency);
        repeatFilter |= frequency > 1 ? getRepeatBits(termId) : 0;
      }
      filter |= bits & ~missingMask;
    }
    return filter | repeatFilter | (long) (maxFrequency - 1) << FILTER_BITS | normBits;
  }

  /** Counts the term at {@code lastPosition} up to there, and up to {@link #MAX_FREQUENCY}. */
  private static int countOccurrences(TokenRows rows, int start, int lastPosition, int termId) {
    int frequency = 1;
    for (int position = lastPosition - 1; position >= 0 && frequency < MAX_FREQUENCY; position--) {
      frequency += rows.getTermId(start, position) == termId ? 1 : 0;
    }
    return frequency;
  }

  private static long[] createPatterns() {
    SplittableRandom random = new SplittableRandom(/* seed= */ 1);
    long[] patterns = new long[PATTERN_COUNT];
    for (int i = 0; i < patterns.length; i++) {
      while (Long.bitCount(patterns[i]) < BITS_PER_TERM) {
        patterns[i] |= 1L << random.nextInt(FILTER_BITS);
      }
    }
    return patterns;
  }
}
