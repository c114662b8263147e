package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.postings.Postings;
import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/** Scores one term or phrase with BM25. */
public final class TermScorer extends Scorer {
  private final Postings postings;
  private final FieldLengths lengths;
  private final ImpactTiers tiers;
  private final float weight;
  private final Bm25 bm25;
  private final float saturationFactor;
  private int nextTier;
  private float upperBound;

  public TermScorer(
      Postings postings, FieldLengths lengths, int maxDocument, TermWeight termWeight) {
    super(SetMatcher.matchSet(postings.getDocuments(), maxDocument));
    this.postings = postings;
    this.lengths = lengths;
    this.tiers = postings.getTiers(termWeight.bm25());
    this.weight = termWeight.weight();
    this.bm25 = termWeight.bm25();
    this.saturationFactor = bm25.getSaturationBoundFactor(tiers.averageLength());
    this.upperBound = computeBound(0);
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    scoreMatchesOnly(documents, count, scores, scratch);
  }

  @Override
  public void scoreCandidates(int[] documents, int count, float[] scores, Scratch scratch) {
    int[] tokenCounts = scratch.borrowInts();
    float[] frequencies = scratch.borrowFloats();
    lengths.gather(documents, count, tokenCounts);
    postings.gatherFrequencies(documents, count, frequencies, scratch);
    for (int i = 0; i < count; i++) {
      scores[i] = bm25.computeSaturation(1, Bm25.encodeLength(tokenCounts[i]));
    }
    // A loop of its own, which the JIT vectorizes.
    for (int i = 0; i < count; i++) {
      scores[i] = Bm25.computeScore(weight, frequencies[i] * scores[i]);
    }
    scratch.release(frequencies);
    scratch.release(tokenCounts);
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
    int[] tier = new int[getNextTierSize()];
    tiers.documents().copyTo(tiers.tierStarts()[nextTier], tier, 0, tier.length);
    upperBound = computeBound(++nextTier);
    return IntBuffer.wrap(tier);
  }

  /** Returns by how much the next tier lowers the bound, for each of its documents. */
  float getNextTierYield() {
    return (upperBound - computeBound(nextTier + 1)) / getNextTierSize();
  }

  private float computeBound(int tier) {
    return Bm25.computeScore(weight, tiers.maxSaturations()[tier] * saturationFactor);
  }
}
