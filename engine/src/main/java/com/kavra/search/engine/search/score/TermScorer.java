package com.kavra.search.engine.search.score;

import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.postings.Bm25;
import com.kavra.search.engine.search.postings.ImpactTiers;
import com.kavra.search.engine.search.postings.Postings;
import java.nio.IntBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Scores one term or phrase with BM25. */
public final class TermScorer extends Scorer {
  private final Postings postings;
  private final ImpactTiers tiers;
  private final float weight;
  private final Bm25 bm25;
  private final float saturationFactor;
  private int nextTier;
  private float upperBound;

  public TermScorer(Postings postings, TermWeight termWeight) {
    super(postings.getMatcher());
    this.postings = postings;
    this.tiers = postings.tiers();
    this.weight = termWeight.weight();
    this.bm25 = termWeight.bm25();
    this.saturationFactor = bm25.getSaturationBoundFactor(tiers.averageLength());
    this.upperBound = computeBound(0);
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int[] ranks = scratch.borrowInts();
    int matchCount = postings.documents().findRanks(documents, count, batchIndexes, ranks);
    int[] matches = scratch.borrowInts();
    float[] saturations = scratch.borrowFloats();
    for (int i = 0; i < matchCount; i++) {
      matches[i] = documents[batchIndexes[i]];
    }
    postings.impacts().computeSaturations(matches, ranks, matchCount, bm25, saturations);
    if (matchCount < count) {
      Arrays.fill(scores, 0, count, NO_MATCH);
    }
    for (int i = 0; i < matchCount; i++) {
      scores[batchIndexes[i]] = Bm25.computeScore(weight, saturations[i]);
    }
    scratch.release(saturations);
    scratch.release(matches);
    scratch.release(ranks);
    scratch.release(batchIndexes);
  }

  @Override
  public float getUpperBound() {
    return upperBound;
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return nextTier < tiers.getTierCount() ? this : null;
  }

  /** Returns the number of documents in the next tier. */
  public int getNextTierSize() {
    return tiers.tierStarts()[nextTier + 1] - tiers.tierStarts()[nextTier];
  }

  /** Returns the documents of the next tier, which the caller must evaluate. */
  public IntBuffer takeTier() {
    IntBuffer tier =
        IntBuffer.wrap(tiers.documents(), tiers.tierStarts()[nextTier], getNextTierSize());
    upperBound = computeBound(++nextTier);
    return tier;
  }

  /** Returns by how much the next tier lowers the bound, for each of its documents. */
  float getNextTierYield() {
    return (upperBound - computeBound(nextTier + 1)) / getNextTierSize();
  }

  private float computeBound(int tier) {
    return Bm25.computeScore(weight, tiers.maxSaturations()[tier] * saturationFactor);
  }
}
