package com.kavra.search.engine.postings.signature;

/**
 * Packs into an int what bounds the scores of all terms in one document: its length code, and its
 * <em>repetitions</em>, which are the occurrences of a term after the first. A signature has the
 * repetitions in the bits above its lanes.
 */
public final class ScoreClass {
  private static final int COUNTER_BITS = 3;

  /** A counter with this value stands for any number from it on. */
  private static final int SATURATED = (1 << COUNTER_BITS) - 1;

  private static final int NORM_BITS = 5;
  private static final int MAX_NORM = (1 << NORM_BITS) - 1;

  /** The number of classes. */
  static final int COUNT = 1 << (2 * COUNTER_BITS + NORM_BITS);

  private ScoreClass() {}

  /** Returns {@code signature} with one more term that has {@code repetitionCount} repetitions. */
  static long addRepetitions(long signature, int repetitionCount) {
    long counters = signature >>> SignatureLayout.BIT_COUNT;
    long total = Math.min((counters >>> COUNTER_BITS) + repetitionCount, SATURATED);
    long maximum = Math.clamp(repetitionCount, counters & SATURATED, SATURATED);
    return signature ^ (counters ^ (total << COUNTER_BITS | maximum)) << SignatureLayout.BIT_COUNT;
  }

  /**
   * Returns the class. Documents with fewer repetitions, and then shorter ones, have lower classes.
   */
  static int computeClass(long signature, int norm) {
    return (int) (signature >>> SignatureLayout.BIT_COUNT) << NORM_BITS | Math.min(norm, MAX_NORM);
  }

  /** Returns a lower bound of the length code. */
  public static int getMinNorm(int scoreClass) {
    return scoreClass & MAX_NORM;
  }

  /** Returns an upper bound of the repetitions of all terms together. */
  public static float getMaxRepetitionCount(int scoreClass) {
    return decodeCounter(scoreClass >>> (NORM_BITS + COUNTER_BITS));
  }

  /** Returns an upper bound of the frequency of any one term. */
  public static float getMaxFrequency(int scoreClass) {
    return 1 + decodeCounter(scoreClass >>> NORM_BITS & SATURATED);
  }

  private static float decodeCounter(int counter) {
    return counter == SATURATED ? 0x1p31f : counter;
  }
}
