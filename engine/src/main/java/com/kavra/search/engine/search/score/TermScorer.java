package com.kavra.search.engine.search.score;

import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.postings.Postings;
import java.nio.IntBuffer;
import java.util.Arrays;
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
    int[] batchIndexes = scratch.borrowInts();
    int[] matches = scratch.borrowInts();
    int[] tokenCounts = scratch.borrowInts();
    float[] frequencies = scratch.borrowFloats();
    int matchCount = postings.getDocuments().findMembers(documents, count, batchIndexes, matches);
    for (int i = 0; i < matchCount; i++) {
      matches[i] = documents[batchIndexes[i]];
    }
    lengths.gather(matches, matchCount, tokenCounts);
    postings.gatherFrequencies(matches, matchCount, frequencies, scratch);
    if (matchCount < count) {
      Arrays.fill(scores, 0, count, NO_MATCH);
    }
    for (int i = 0; i < matchCount; i++) {
      float saturation = bm25.computeSaturation(frequencies[i], Bm25.encodeLength(tokenCounts[i]));
      scores[batchIndexes[i]] = Bm25.computeScore(weight, saturation);
    }
    scratch.release(frequencies);
    scratch.release(tokenCounts);
    scratch.release(matches);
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
