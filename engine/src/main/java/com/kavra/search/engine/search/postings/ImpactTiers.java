package com.kavra.search.engine.search.postings;

/**
 * The highest-scoring documents of some {@link Postings}, in tiers of descending score and growing
 * size. Evaluating a tier lowers the bound on the score of all other documents.
 *
 * @param documents the documents of all tiers, best tier first
 * @param tierStarts the index in {@code documents} of each tier, then the end of the last tier
 * @param maxSaturations for each index of {@code tierStarts}, an upper bound of the saturation of
 *     the documents that are in no earlier tier
 * @param averageLength the average field length under which the saturations were computed
 */
public record ImpactTiers(
    int[] documents, int[] tierStarts, float[] maxSaturations, float averageLength) {
  private static final int[] NO_DOCUMENTS = {};
  private static final int[] NO_TIERS = {0};

  static final ImpactTiers NONE = withBoundOnly(Float.POSITIVE_INFINITY, 1);

  static ImpactTiers withBoundOnly(float maxSaturation, float averageLength) {
    return new ImpactTiers(NO_DOCUMENTS, NO_TIERS, new float[] {maxSaturation}, averageLength);
  }

  public int getTierCount() {
    return tierStarts.length - 1;
  }
}
