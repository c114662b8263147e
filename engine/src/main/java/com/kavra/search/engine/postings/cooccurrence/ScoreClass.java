package com.kavra.search.engine.postings.cooccurrence;

/**
 * Packs into an int what bounds the scores of a document in a {@link CooccurrenceIndex}: its length
 * code, the frequency of the lead, and the highest frequency of a more frequent term.
 */
public final class ScoreClass {
  private static final int FREQUENCY_BITS = 3;

  /** Stands for any frequency from this one on. */
  static final int MAX_FREQUENCY = 1 << FREQUENCY_BITS;

  private static final int NORM_BITS = 5;
  private static final int MAX_NORM = (1 << NORM_BITS) - 1;

  /** The number of classes. */
  static final int COUNT = 1 << (2 * FREQUENCY_BITS + NORM_BITS);

  private ScoreClass() {}

  /** Returns the class. Higher frequencies, and then shorter documents, have lower classes. */
  static int computeClass(int leadFrequency, int otherFrequency, int norm) {
    int frequencies =
        (MAX_FREQUENCY - leadFrequency) << FREQUENCY_BITS | (MAX_FREQUENCY - otherFrequency);
    return frequencies << NORM_BITS | Math.min(norm, MAX_NORM);
  }

  /** Returns a lower bound of the length code. */
  public static int getMinNorm(int scoreClass) {
    return scoreClass & MAX_NORM;
  }

  /** Returns an upper bound of the frequency of the lead. */
  public static float getMaxLeadFrequency(int scoreClass) {
    return decodeFrequency(scoreClass >>> (NORM_BITS + FREQUENCY_BITS));
  }

  /** Returns an upper bound of the frequency of each term that the index lists. */
  public static float getMaxOtherFrequency(int scoreClass) {
    return decodeFrequency(scoreClass >>> NORM_BITS & (MAX_FREQUENCY - 1));
  }

  private static float decodeFrequency(int code) {
    return code == 0 ? 0x1p31f : MAX_FREQUENCY - code;
  }
}
