package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;

/** Passes the competitive hits of one leaf to the search's collector. Not thread-safe. */
final class HitBatch extends CandidateBatch {
  private static final int MAX_TARGET_SIZE = 256;

  final DistinctCollector collector;
  private final boolean isByScore;

  HitBatch(
      FlatLeaf leaf,
      DistinctCollector collector,
      boolean isByScore,
      int maxCandidateCount,
      Scratch scratch) {
    super(leaf, maxCandidateCount, scratch);
    this.collector = collector;
    this.isByScore = isByScore;
  }

  /** Precedes the candidates of each lead, whose first batch has {@code firstSize}. */
  void startLead(LeafClause source, int firstSize) {
    clause = source;
    targetSize = Math.min(firstSize, MAX_TARGET_SIZE);
  }

  @Override
  boolean evaluateDocuments(LeafClause source, boolean matchesClause) {
    targetSize = Math.min(2 * targetSize, MAX_TARGET_SIZE);
    float[] scores = scratch.borrowFloats();
    long[] keys = scratch.borrowLongs();
    boolean isEvaluated = true;
    if (isByScore) {
      source.scoreDocuments(documents, count, scores, scratch);
      retainScores(scores, collector.getMinCompetitiveScore());
      count = leaf.retainFiltered(documents, count, scores, scratch);
      isEvaluated = leaf.tryRaiseScores(source, documents, count, scores, scratch);
    } else {
      retainCompetitiveKeys(scores, keys);
      if (!matchesClause && count > 0) {
        source.scoreDocuments(documents, count, scores, scratch);
        retainScores(scores, /* minScore= */ 0);
      }
      count = leaf.retainFiltered(documents, count, scratch);
    }
    if (isEvaluated && count > 0) {
      collector.computeKeys(documents, count, scores, keys);
      collector.collectHits(documents, keys, scores, count);
    }
    scratch.release(keys);
    scratch.release(scores);
    return isEvaluated;
  }

  private void retainScores(float[] scores, float minScore) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      float score = scores[i];
      documents[keptCount] = documents[i];
      scores[keptCount] = score;
      keptCount += score >= minScore ? 1 : 0;
    }
    count = keptCount;
  }

  private void retainCompetitiveKeys(float[] scores, long[] keys) {
    collector.computeKeys(documents, count, scores, keys);
    long firstKey = collector.getLowestKey();
    long threshold = collector.getThreshold();
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      documents[keptCount] = documents[i];
      keptCount += keys[i] >= firstKey && keys[i] <= threshold ? 1 : 0;
    }
    count = keptCount;
  }
}
