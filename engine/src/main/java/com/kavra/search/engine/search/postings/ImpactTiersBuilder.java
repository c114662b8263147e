package com.kavra.search.engine.search.postings;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@link ImpactTiers} in two passes: one that quantizes and counts scores, and one that
 * distributes the documents. Not thread-safe.
 */
final class ImpactTiersBuilder {
  /** Shorter postings are cheap to score completely. */
  private static final int MIN_POSTINGS_SIZE = 256;

  private static final int LEVEL_COUNT = 256;
  private static final int FIRST_TIER_SIZE = 32;
  private static final int TIER_GROWTH_FACTOR = 3;

  /** The tiers hold at most one document in this many. */
  private static final int INVERSE_MAX_SHARE = 4;

  private final float averageLength;
  private final byte[] levels;
  private final int[] levelSizes;
  private final float[] levelMaxima;
  private float maxSaturation;
  private @Nullable ImpactTiers tiers;
  private int minTieredLevel = LEVEL_COUNT;

  ImpactTiersBuilder(int size, float averageLength) {
    boolean isTiered = size >= MIN_POSTINGS_SIZE;
    this.averageLength = averageLength;
    this.levels = new byte[isTiered ? size : 0];
    this.levelSizes = new int[isTiered ? LEVEL_COUNT : 0];
    this.levelMaxima = new float[levelSizes.length];
  }

  /** The first pass. */
  void countRange(char[] impacts, float @Nullable [] exactFrequencies, int start, int end) {
    if (levels.length == 0 && exactFrequencies == null) {
      boundRange(impacts, start, end);
      return;
    }
    for (int rank = start; rank < end; rank++) {
      float frequency = exactFrequencies == null ? impacts[rank] >>> 8 : exactFrequencies[rank];
      float saturation = frequency * Bm25.computeInverseNorm(impacts[rank] & 0xFF, averageLength);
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

  /** Raises the bound without a division for each document. */
  private void boundRange(char[] impacts, int start, int end) {
    // Frequency 1 is bounded apart, since the highest frequency is seldom in the shortest field.
    int maxImpact = 0;
    int minNorm = 0xFF;
    int minRepeatedNorm = 0xFF;
    for (int rank = start; rank < end; rank++) {
      int impact = impacts[rank];
      maxImpact = Math.max(maxImpact, impact);
      minNorm = Math.min(minNorm, impact & 0xFF);
      minRepeatedNorm = Math.min(minRepeatedNorm, (impact | (impact - 0x200) >> 31) & 0xFF);
    }
    float single = Bm25.computeInverseNorm(minNorm, averageLength);
    float repeated = (maxImpact >>> 8) * Bm25.computeInverseNorm(minRepeatedNorm, averageLength);
    maxSaturation = Math.max(maxSaturation, Math.max(single, repeated));
  }

  /** The second pass. */
  void distributeRange(int[] documents, int start, int end) {
    int[] tierDocuments = build().documents();
    for (int rank = start; rank < end && tierDocuments.length > 0; rank++) {
      int level = Byte.toUnsignedInt(levels[rank]);
      if (level >= minTieredLevel) {
        tierDocuments[levelSizes[level]++] = documents[rank];
      }
    }
  }

  /** Returns the tiers, whose documents are complete after the second pass. */
  ImpactTiers build() {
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
