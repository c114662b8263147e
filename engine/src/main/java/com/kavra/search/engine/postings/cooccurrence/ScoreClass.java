package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.Bm25;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/**
 * Packs into an int what bounds the scores of a document in a {@link CooccurrenceIndex}: its length
 * code, the frequency of the lead, and the highest frequency of a more frequent term.
 */
public final class ScoreClass {
  private static final int FREQUENCY_BITS = 3;

  /** Stands for any frequency from this one on. */
  private static final int MAX_FREQUENCY = 1 << FREQUENCY_BITS;

  private static final int NORM_BITS = 5;
  private static final int MAX_NORM = (1 << NORM_BITS) - 1;

  /** The number of classes. */
  static final int COUNT = 1 << (2 * FREQUENCY_BITS + NORM_BITS);

  /** The weight of the other terms of a typical search, relative to that of its rarest. */
  public static final float OTHER_WEIGHT = 0.4f;

  private ScoreClass() {}

  /**
   * Returns the class for the frequencies of two {@link RowEntry}s. Higher frequencies, and then
   * shorter documents, have lower classes.
   */
  static int computeClass(int leadFrequency, int otherFrequency, int norm) {
    int frequencies =
        encodeFrequency(leadFrequency) << FREQUENCY_BITS | encodeFrequency(otherFrequency);
    return frequencies << NORM_BITS | Math.min(norm, MAX_NORM);
  }

  /**
   * Returns all classes, by descending bound of a typical search in a field of {@code
   * averageLength}.
   */
  static int[] listBestFirst(float averageLength) {
    float[] bounds = new float[COUNT];
    for (int scoreClass = 0; scoreClass < COUNT; scoreClass++) {
      float inverseNorm = Bm25.computeInverseNorm(getMinNorm(scoreClass), averageLength);
      bounds[scoreClass] =
          Bm25.computeScore(1, getMaxLeadFrequency(scoreClass) * inverseNorm)
              + Bm25.computeScore(OTHER_WEIGHT, getMaxOtherFrequency(scoreClass) * inverseNorm);
    }
    int[] classes = IntStream.range(0, COUNT).toArray();
    IntArrays.stableSort(classes, (first, second) -> Float.compare(bounds[second], bounds[first]));
    return classes;
  }

  /** Returns a lower bound of the length code. */
  public static int getMinNorm(int scoreClass) {
    return scoreClass & MAX_NORM;
  }

  /** Returns whether the bounds of the length code and of the lead's frequency are their values. */
  public static boolean isExact(int scoreClass) {
    return getMinNorm(scoreClass) < MAX_NORM && getMaxLeadFrequency(scoreClass) < MAX_FREQUENCY;
  }

  /** Returns an upper bound of the frequency of the lead. */
  public static float getMaxLeadFrequency(int scoreClass) {
    return decodeFrequency(scoreClass >>> (NORM_BITS + FREQUENCY_BITS));
  }

  /** Returns an upper bound of the frequency of each term that the index lists. */
  public static float getMaxOtherFrequency(int scoreClass) {
    return decodeFrequency(scoreClass >>> NORM_BITS & (MAX_FREQUENCY - 1));
  }

  private static int encodeFrequency(int frequency) {
    return frequency == RowEntry.MAX_FREQUENCY ? 0 : MAX_FREQUENCY - frequency;
  }

  private static float decodeFrequency(int code) {
    return code == 0 ? 0x1p31f : MAX_FREQUENCY - code;
  }
}
