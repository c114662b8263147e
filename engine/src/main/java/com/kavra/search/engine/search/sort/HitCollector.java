package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import java.util.List;

/**
 * Collects the hits of one search, a batch at a time and one leaf after another. Each document has
 * a long <em>key</em> in the first column of the order, and the collector keeps the
 * <em>threshold</em> past which no key matters. Not thread-safe.
 */
public interface HitCollector {
  /** Directs later calls to a leaf. It may be repeated after {@code context} was suspended. */
  void startLeaf(LeafContext context);

  /** Returns the most hits that the result has. */
  int getLimit();

  /** Returns the lowest key that {@code search_after} admits. */
  long getLowestKey();

  /** Returns the highest key that can change the result. It never rises within a leaf. */
  long getThreshold();

  /** Returns a tie key above which no document whose key is the threshold can be collected. */
  default long findMaxCompetitiveTieKey() {
    return Long.MAX_VALUE;
  }

  /** Returns the lowest score that can change the result, for an order led by relevance. */
  default float getMinCompetitiveScore() {
    return ScoreColumn.decodeMinScore(getThreshold());
  }

  /** Sets {@code keys[i]} to the key of {@code documents[i]}, which has {@code scores[i]}. */
  void computeKeys(int[] documents, int count, float[] scores, long[] keys);

  /** Collects hits of the current leaf that were not collected before. */
  void collectHits(int[] documents, long[] keys, float[] scores, int count);

  /** Returns the first hits, in order. */
  List<RankedHit> finish();
}
