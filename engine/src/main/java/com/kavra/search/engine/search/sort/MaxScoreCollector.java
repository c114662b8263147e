package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import java.util.List;

/**
 * Tracks the highest score of all hits, for another collector whose order is not led by relevance.
 */
public final class MaxScoreCollector implements HitCollector {
  private final HitCollector delegate;
  private float maxScore = Float.NEGATIVE_INFINITY;

  public MaxScoreCollector(HitCollector delegate) {
    this.delegate = delegate;
  }

  /** Returns the highest score, or NaN if there was no hit. */
  public float getMaxScore() {
    return maxScore < 0 ? Float.NaN : maxScore;
  }

  @Override
  public void startLeaf(LeafContext context) {
    delegate.startLeaf(context);
  }

  @Override
  public int getLimit() {
    return delegate.getLimit();
  }

  @Override
  public long getLowestKey() {
    return Long.MIN_VALUE;
  }

  @Override
  public long getThreshold() {
    return Long.MAX_VALUE;
  }

  @Override
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    delegate.computeKeys(documents, count, scores, keys);
  }

  @Override
  public void collectHits(int[] documents, long[] keys, float[] scores, int count) {
    for (int i = 0; i < count; i++) {
      maxScore = Math.max(maxScore, scores[i]);
    }
    delegate.collectHits(documents, keys, scores, count);
  }

  @Override
  public List<RankedHit> finish() {
    return delegate.finish();
  }
}
