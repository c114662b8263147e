package com.kavra.search.engine.search.score;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.postings.Postings;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scores one term or phrase with BM25. */
public final class TermScorer extends Scorer {
  private final Postings postings;
  private final FieldLengths lengths;
  private final int maxDocument;
  private final ImpactTiers tiers;
  private final float weight;
  private final float baseScore;
  private final Bm25 bm25;
  private final float saturationFactor;
  private @Nullable Matcher repeatingMatcher;
  private int nextTier;
  private int minNorm;
  private float upperBound;
  private float singleBound;

  public TermScorer(
      Postings postings, FieldLengths lengths, int maxDocument, TermWeight termWeight) {
    super(postings.matchDocuments(maxDocument));
    this.postings = postings;
    this.lengths = lengths;
    this.maxDocument = maxDocument;
    this.tiers = postings.getTiers(termWeight.bm25());
    this.weight = termWeight.weight();
    this.baseScore = termWeight.getBaseScore();
    this.bm25 = termWeight.bm25();
    this.saturationFactor = bm25.getSaturationBoundFactor(tiers.averageLength());
    raiseMinNorm(lengths.getStrata().getFirst().minNorm());
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    scoreMatchesOnly(documents, count, scores, scratch);
  }

  @Override
  public void scoreCandidates(int[] documents, int count, float[] scores, Scratch scratch) {
    int[] norms = scratch.borrowInts();
    float[] frequencies = scratch.borrowFloats();
    lengths.gatherNorms(documents, count, norms, scratch);
    postings.gatherFrequencies(documents, count, frequencies, scratch);
    for (int i = 0; i < count; i++) {
      scores[i] = bm25.computeSaturation(1, norms[i]);
    }
    // A loop of its own, which the JIT vectorizes.
    for (int i = 0; i < count; i++) {
      scores[i] = baseScore + Bm25.computeScore(weight, frequencies[i] * scores[i]);
    }
    scratch.release(frequencies);
    scratch.release(norms);
  }

  @Override
  public float getUpperBound() {
    return upperBound;
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    return singleBound >= minScore
        ? getMatcher()
        : upperBound >= minScore ? getRepeatingMatcher() : Matcher.NONE;
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return nextTier < tiers.getTierCount() ? this : null;
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    visitor.accept(this);
  }

  /**
   * A phrase occurs no more often than its rarest term, which therefore gets the whole weight. No
   * sum of BM25 scores bounds a fuzzy word, which adds {@link #baseScore}.
   */
  @Override
  public List<ScoreSum> listScoreSums() {
    if (baseScore != 0) {
      return List.of();
    }
    List<ScoreSum> sums = new ArrayList<>();
    for (SegmentTerm term : getMatcher().listRequiredTerms()) {
      boolean isFirst = sums.isEmpty();
      sums.add(
          new ScoreSum(
              bm25,
              List.of(
                  new ScoreSum.Summand(
                      term,
                      isFirst ? weight : 0,
                      isFirst ? upperBound : 0,
                      /* isRequired= */ true,
                      isFirst ? this : null))));
    }
    return sums.size() <= 1 ? sums : List.of(requireNonNull(ScoreSum.addSums(sums)));
  }

  public FieldLengths getLengths() {
    return lengths;
  }

  /**
   * Leaves only the documents whose length code is at least {@code norm} among the remaining ones.
   */
  public void raiseMinNorm(int norm) {
    minNorm = norm;
    updateBounds();
  }

  /** Returns the number of documents in the next tier. */
  public int getNextTierSize() {
    return tiers.tierStarts()[nextTier + 1] - tiers.tierStarts()[nextTier];
  }

  /** Returns the documents of the next tier, which the caller must evaluate. */
  public IntBuffer takeTier() {
    int[] tier = new int[getNextTierSize()];
    tiers.documents().get().copyTo(tiers.tierStarts()[nextTier++], tier, 0, tier.length);
    updateBounds();
    return IntBuffer.wrap(tier);
  }

  /** Returns by how much the next tier lowers the bound, for each of its documents. */
  float getNextTierYield() {
    return (upperBound - computeBound(nextTier + 1, postings.getMaxFrequency()))
        / getNextTierSize();
  }

  /**
   * Returns the bound of the remaining documents that {@link #getRepeatingMatcher} does not match.
   */
  float getSingleBound() {
    return singleBound;
  }

  Matcher getRepeatingMatcher() {
    if (repeatingMatcher == null) {
      repeatingMatcher = postings.matchRepeating(maxDocument);
    }
    return repeatingMatcher;
  }

  private void updateBounds() {
    upperBound = computeBound(nextTier, postings.getMaxFrequency());
    singleBound = Math.min(upperBound, computeBound(nextTier, 1));
  }

  private float computeBound(int tier, float frequency) {
    float tierSaturation = tiers.maxSaturations()[tier] * saturationFactor;
    return baseScore
        + Bm25.computeScore(
            weight, Math.min(tierSaturation, bm25.computeSaturation(frequency, minNorm)));
  }
}
