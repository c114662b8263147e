package com.kavra.search.engine.search.score;

import com.kavra.search.engine.postings.Bm25;

/**
 * What scoring needs from the cluster-wide statistics for one term or phrase.
 *
 * @param weight the boost times the inverse document frequency
 * @param baseFactor the multiple of {@code weight} that is added to the BM25 score of every match
 */
public record TermWeight(float weight, Bm25 bm25, int baseFactor) {
  public float getBaseScore() {
    return weight * (float) baseFactor;
  }

  /** Returns the BM25 score of {@code frequency} in a field with the length code {@code norm}. */
  public float computeScore(float frequency, int norm) {
    return Bm25.computeScore(weight, bm25.computeSaturation(frequency, norm));
  }

  /** Returns a score that no document exceeds. */
  public float getScoreLimit() {
    return getBaseScore() + weight;
  }
}
