package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Builds {@link ImpactTiers} by a counting sort of quantized scores. */
public final class ImpactTiersBuilder {
  /** Shorter postings are cheap to score completely. */
  static final int MIN_TIERED_SIZE = 256;

  /** At most one document in this many is in a tier. */
  static final int INVERSE_TIERED_SHARE = 8;

  /** Past this many scattered documents, scanning the blocks of the shortest ones is cheaper. */
  private static final int MAX_TIERED_COUNT = 4096;

  /** A level is a saturation's exponent and 5 bits of its mantissa, from 2^-4 to 2^4. */
  private static final int LEVEL_SHIFT = 18;

  private static final int LEVEL_COUNT = 256;
  private static final int FIRST_LEVEL = Float.floatToRawIntBits(0x1p-4f) >>> LEVEL_SHIFT;
  private static final int FIRST_TIER_SIZE = 32;
  private static final int TIER_GROWTH_FACTOR = 3;

  private ImpactTiersBuilder() {}

  /** Returns the tiers of the first {@code size} of {@code documents}, which ascend. */
  public static ImpactTiers buildTiers(
      int[] documents, float[] saturations, int size, float averageLength) {
    if (size < MIN_TIERED_SIZE) {
      return ImpactTiers.withBoundOnly(findMaximum(saturations, size), averageLength);
    }
    int[] levelSizes = new int[LEVEL_COUNT];
    // Positive floats are ordered as their bits are.
    int[] levelMaxima = new int[LEVEL_COUNT];
    for (int i = 0; i < size; i++) {
      int level = getLevel(saturations[i]);
      levelSizes[level]++;
      levelMaxima[level] = Math.max(levelMaxima[level], Float.floatToRawIntBits(saturations[i]));
    }
    int maxTieredCount =
        Math.min(
            MAX_TIERED_COUNT,
            size / (FieldLayout.isLongField(averageLength) ? 32 : INVERSE_TIERED_SHARE));
    IntArrayList starts = new IntArrayList();
    FloatArrayList maxima = new FloatArrayList();
    int tieredCount = 0;
    int tierLimit = 0;
    int level = LEVEL_COUNT - 1;
    // Groups levels into tiers, and replaces each tiered level's size by its write position.
    for (; ; level--) {
      int levelEnd = tieredCount + levelSizes[level];
      if (levelSizes[level] > 0 && levelEnd > Math.min(tierLimit, maxTieredCount)) {
        starts.add(tieredCount);
        maxima.add(Float.intBitsToFloat(levelMaxima[level]));
        tierLimit = Math.max(FIRST_TIER_SIZE, tieredCount * TIER_GROWTH_FACTOR);
      }
      if (levelEnd > maxTieredCount) {
        break;
      }
      levelSizes[level] = tieredCount;
      tieredCount = levelEnd;
    }
    int[] tierDocuments = new int[tieredCount];
    for (int i = 0; i < size && tieredCount > 0; i++) {
      if (getLevel(saturations[i]) > level) {
        tierDocuments[levelSizes[getLevel(saturations[i])]++] = documents[i];
      }
    }
    return new ImpactTiers(
        () -> IntSequence.wrap(tierDocuments),
        starts.toIntArray(),
        maxima.toFloatArray(),
        averageLength);
  }

  /** Returns the highest of the first {@code size} of {@code saturations}, or 0. */
  public static float findMaximum(float[] saturations, int size) {
    int maxBits = 0;
    for (int i = 0; i < size; i++) {
      maxBits = Math.max(maxBits, Float.floatToRawIntBits(saturations[i]));
    }
    return Float.intBitsToFloat(maxBits);
  }

  private static int getLevel(float saturation) {
    int level = (Float.floatToRawIntBits(saturation) >>> LEVEL_SHIFT) - FIRST_LEVEL;
    return Math.min(Math.max(level, 0), LEVEL_COUNT - 1);
  }
}
