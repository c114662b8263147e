package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.FieldLengths;
import com.kavra.search.engine.search.match.DocumentSet;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Builds packed impacts and their {@link ImpactTiers} in two passes: one that looks up lengths and
 * counts quantized scores, and one that distributes the documents. Not thread-safe.
 */
final class ImpactTiersBuilder {
  /** Shorter postings are cheap to score completely. */
  static final int MIN_TIERED_SIZE = 256;

  private static final int LEVEL_COUNT = 256;
  private static final int FIRST_TIER_SIZE = 32;
  private static final int TIER_GROWTH_FACTOR = 3;

  /** The tiers hold at most one document in this many. */
  private static final int INVERSE_MAX_SHARE = 5;

  private final FieldLengths lengths;
  private final float averageLength;
  private final char[] impacts;
  private final byte[] levels;
  private final int[] levelSizes;
  private final float[] levelMaxima;
  private float maxSaturation;
  private @Nullable ImpactTiers tiers;
  private int minTieredLevel = LEVEL_COUNT;

  ImpactTiersBuilder(int size, FieldLengths lengths, float averageLength) {
    boolean isTiered = size >= MIN_TIERED_SIZE;
    this.lengths = lengths;
    this.averageLength = averageLength;
    this.impacts = new char[size];
    this.levels = new byte[isTiered ? size : 0];
    this.levelSizes = new int[isTiered ? LEVEL_COUNT : 0];
    this.levelMaxima = new float[levelSizes.length];
  }

  /** The first pass. */
  void countRange(int[] documents, byte[] frequencies, int start, int end) {
    // A loop of its own, so that its cache misses overlap.
    for (int rank = start; rank < end; rank++) {
      impacts[rank] = (char) lengths.get(documents[rank]);
    }
    for (int rank = start; rank < end; rank++) {
      int frequency = Byte.toUnsignedInt(frequencies[rank]);
      int norm = Bm25.encodeLength(impacts[rank]);
      impacts[rank] = (char) (frequency << 8 | norm);
      float saturation = frequency * Bm25.computeInverseNorm(norm, averageLength);
      if (saturation > maxSaturation) {
        maxSaturation = saturation;
      }
      if (levels.length > 0) {
        int level = (int) Bm25.computeScore(LEVEL_COUNT - 1, saturation);
        levels[rank] = (byte) level;
        levelSizes[level]++;
        if (saturation > levelMaxima[level]) {
          levelMaxima[level] = saturation;
        }
      }
    }
  }

  /** The second pass. */
  void distributeRange(int[] documents, int start, int end) {
    int[] tierDocuments = getTiers().documents();
    for (int rank = start; rank < end && tierDocuments.length > 0; rank++) {
      int level = Byte.toUnsignedInt(levels[rank]);
      if (level >= minTieredLevel) {
        tierDocuments[levelSizes[level]++] = documents[rank];
      }
    }
  }

  /** Returns the postings of {@code documents}, after both passes. */
  Postings build(DocumentSet documents) {
    return new Postings(documents, new Impacts.Packed(impacts), getTiers());
  }

  private ImpactTiers getTiers() {
    if (tiers == null) {
      tiers =
          levels.length == 0
              ? ImpactTiers.withBoundOnly(maxSaturation, averageLength)
              : planTiers();
    }
    return tiers;
  }

  /** Groups levels into tiers, and replaces each tiered level's size by its write position. */
  private ImpactTiers planTiers() {
    IntArrayList starts = new IntArrayList();
    FloatArrayList maxima = new FloatArrayList();
    int tieredCount = 0;
    int tierLimit = 0;
    for (int level = LEVEL_COUNT - 1; ; level--) {
      int levelSize = levelSizes[level];
      if (levelSize == 0) {
        continue;
      }
      boolean isRemainder = tieredCount + levelSize > levels.length / INVERSE_MAX_SHARE;
      if (isRemainder || tieredCount + levelSize > tierLimit) {
        starts.add(tieredCount);
        maxima.add(levelMaxima[level]);
        tierLimit = Math.max(FIRST_TIER_SIZE, tieredCount * TIER_GROWTH_FACTOR);
      }
      if (isRemainder) {
        minTieredLevel = level + 1;
        return new ImpactTiers(
            new int[tieredCount], starts.toIntArray(), maxima.toFloatArray(), averageLength);
      }
      levelSizes[level] = tieredCount;
      tieredCount += levelSize;
    }
  }
}
