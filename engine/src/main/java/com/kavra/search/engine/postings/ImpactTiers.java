package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import java.util.function.Supplier;

/**
 * The highest-scoring documents of a term or phrase, in tiers of descending score and growing size.
 * Evaluating a tier lowers the bound on the score of all other documents.
 *
 * @param documents opens the documents of all tiers, best tier first
 * @param tierStarts the index in {@code documents} of each tier, then the end of the last tier
 * @param maxSaturations for each index of {@code tierStarts}, an upper bound of the saturation of
 *     the documents that are in no earlier tier
 * @param averageLength the average field length under which the saturations were computed
 */
public record ImpactTiers(
    Supplier<IntSequence> documents,
    int[] tierStarts,
    float[] maxSaturations,
    float averageLength) {
  private static final int[] NO_TIERS = {0};

  /** No tiers and no bound, for postings without scores. */
  public static final ImpactTiers UNBOUNDED = withBoundOnly(Float.POSITIVE_INFINITY, 1);

  /** Returns no tiers, and {@code maxSaturation} as the bound of all documents. */
  public static ImpactTiers withBoundOnly(float maxSaturation, float averageLength) {
    return new ImpactTiers(
        () -> IntSequence.EMPTY, NO_TIERS, new float[] {maxSaturation}, averageLength);
  }

  public int getTierCount() {
    return tierStarts.length - 1;
  }

  /** Returns the number of documents in all tiers. */
  public int getDocumentCount() {
    return tierStarts[getTierCount()];
  }
}
