package com.kavra.search.engine.postings;

import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.mapping.Similarity;
import it.unimi.dsi.fastutil.HashCommon;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** BM25 as Lucene computes it, with its one-byte lengths and its float arithmetic. Immutable. */
public final class Bm25 {

  private static final float[] DECODED_LENGTHS = decodeLengths();

  private static final byte[] LENGTH_CODES = encodeLengths();
  private static final int TABULATED_FREQUENCY_COUNT = 4;
  private static final int TABULATED_NORM_COUNT = 32;

  /** By a hash of the average length. All fields are final, so a race publishes them safely. */
  private static final @Nullable Bm25[] RECENT_FUNCTIONS = new Bm25[64];

  /** Whether this is the function under which postings store their tiers and bounds. */
  private final boolean isDefault;

  private final boolean hasNorms;
  private final Similarity similarity;
  private final float averageLength;
  private final float[] inverseNorms = new float[DECODED_LENGTHS.length];

  /**
   * By frequency less 1 and then length code, the score of a weight of 1. The last row has its
   * limit, for any frequency.
   */
  private final float[] unitScores =
      new float[(TABULATED_FREQUENCY_COUNT + 1) * TABULATED_NORM_COUNT];

  /** Creates the function for a field with these totals, which may be 0 while statistics lag. */
  public Bm25(long documentCount, long tokenCount) {
    this(documentCount, tokenCount, /* hasNorms= */ true, Similarity.DEFAULT);
  }

  /** Without norms, every document counts as having length 1, as in Lucene. */
  public Bm25(long documentCount, long tokenCount, boolean hasNorms, Similarity similarity) {
    this(computeAverageLength(documentCount, tokenCount), hasNorms, similarity);
  }

  private Bm25(float averageLength, boolean hasNorms, Similarity similarity) {
    this.averageLength = averageLength;
    this.hasNorms = hasNorms;
    this.similarity = similarity;
    isDefault = hasNorms && similarity.equals(Similarity.DEFAULT);
    for (int i = 0; i < inverseNorms.length; i++) {
      inverseNorms[i] = computeInverseNorm(hasNorms ? i : 1, averageLength, similarity);
    }
    for (int i = 0; i < unitScores.length; i++) {
      int frequency = i / TABULATED_NORM_COUNT + 1;
      unitScores[i] =
          frequency > TABULATED_FREQUENCY_COUNT
              ? 1
              : computeScore(1, computeSaturation((float) frequency, i % TABULATED_NORM_COUNT));
    }
  }

  /** Returns at least {@link #getUnitScore}, without a branch. {@code frequency} is positive. */
  public float getUnitScoreLimit(int frequency, int norm) {
    int row = Math.min(frequency - 1, TABULATED_FREQUENCY_COUNT);
    return unitScores[row * TABULATED_NORM_COUNT + Math.min(norm, TABULATED_NORM_COUNT - 1)];
  }

  /** Returns the score of a weight of 1, which for a short field needs no division. */
  public float getUnitScore(int frequency, int norm) {
    return frequency > 0 && frequency <= TABULATED_FREQUENCY_COUNT && norm < TABULATED_NORM_COUNT
        ? unitScores[(frequency - 1) * TABULATED_NORM_COUNT + norm]
        : computeScore(1, computeSaturation((float) frequency, norm));
  }

  /**
   * Like the constructor, but mostly without computing the tables, since averages seldom change.
   */
  public static Bm25 obtainFunction(
      long documentCount, long tokenCount, boolean hasNorms, Similarity similarity) {
    float averageLength = computeAverageLength(documentCount, tokenCount);
    int index =
        HashCommon.mix(Float.floatToRawIntBits(averageLength)) & (RECENT_FUNCTIONS.length - 1);
    Bm25 function = RECENT_FUNCTIONS[index];
    if (function == null
        || function.averageLength != averageLength
        || function.hasNorms != hasNorms
        || !function.similarity.equals(similarity)) {
      function = new Bm25(averageLength, hasNorms, similarity);
      RECENT_FUNCTIONS[index] = function;
    }
    return function;
  }

  public float getAverageLength() {
    return averageLength;
  }

  /** Returns the function for tiers that are kept, which must outlive a change of the mapping. */
  Bm25 withDefaultParameters() {
    return isDefault ? this : new Bm25(averageLength, /* hasNorms= */ true, Similarity.DEFAULT);
  }

  /** Writes what the mapping contributes to this function, for the key of a cached score. */
  public void writeParameters(BinaryWriter writer) {
    writer.writeBoolean(isDefault);
    if (!isDefault) {
      writer.writeBoolean(hasNorms).writeFloat(similarity.k1()).writeFloat(similarity.b());
    }
  }

  /** Returns the inverse document frequency. Lagging statistics are clamped to possible values. */
  public static float computeIdf(long documentFrequency, long documentCount) {
    long frequency = Math.max(documentFrequency, 1);
    long count = Math.max(documentCount, frequency);
    return (float)
        StrictMath.log(1 + ((double) (count - frequency) + 0.5) / ((double) frequency + 0.5));
  }

  /** Returns the score for a saturation, which is the frequency divided by the length norm. */
  public static float computeScore(float weight, float saturation) {
    return weight - weight / (1f + saturation);
  }

  /** Returns the saturation of a frequency in a field whose length has the code {@code norm}. */
  public float computeSaturation(float frequency, int norm) {
    return frequency * inverseNorms[norm];
  }

  /**
   * Returns a factor that turns a saturation under {@code otherAverageLength} into an upper bound
   * of the saturation under this function, rounding errors included.
   */
  public float getSaturationBoundFactor(float otherAverageLength) {
    float factor = Math.max(1, averageLength / otherAverageLength);
    if (!isDefault) {
      // The ratio of two saturations is monotonic in the length.
      for (int norm : new int[] {0, encodeLength(FieldLengths.MAX_LENGTH)}) {
        factor =
            Math.max(factor, inverseNorms[norm] / computeInverseNorm(norm, otherAverageLength));
      }
    }
    return factor * 1.00001f;
  }

  public static float computeAverageLength(long documentCount, long tokenCount) {
    return documentCount <= 0 || tokenCount <= 0
        ? 1
        : (float) (tokenCount / (double) documentCount);
  }

  public static float computeInverseNorm(int norm, float averageLength) {
    return computeInverseNorm(norm, averageLength, Similarity.DEFAULT);
  }

  private static float computeInverseNorm(int norm, float averageLength, Similarity similarity) {
    float b = similarity.b();
    return 1f / (similarity.k1() * ((1 - b) + b * DECODED_LENGTHS[norm] / averageLength));
  }

  /** Returns the one-byte code of a field length. */
  public static int encodeLength(int tokenCount) {
    return Byte.toUnsignedInt(
        tokenCount < LENGTH_CODES.length
            ? LENGTH_CODES[tokenCount]
            : SmallFloat.intToByte4(tokenCount));
  }

  private static byte[] encodeLengths() {
    byte[] codes = new byte[1024];
    for (int length = 0; length < codes.length; length++) {
      codes[length] = SmallFloat.intToByte4(length);
    }
    return codes;
  }

  private static float[] decodeLengths() {
    float[] lengths = new float[256];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = SmallFloat.byte4ToInt((byte) i);
    }
    return lengths;
  }
}
