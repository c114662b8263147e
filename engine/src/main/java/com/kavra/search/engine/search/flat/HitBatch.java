package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.score.BoundedFunctions;
import org.jspecify.annotations.Nullable;

/** Passes the competitive hits of one leaf to the search's collector. Not thread-safe. */
final class HitBatch extends CandidateBatch {
  /** The condition that a document's key is competitive, unless an update has changed it. */
  static final int KEY_CONDITION = CLAUSE_CONDITION >>> 1;

  static final float UNKNOWN_SCORE = -1;

  private static final int MAX_TARGET_SIZE = 256;

  final DistinctCollector collector;

  private final @Nullable BoundedFunctions functions;

  /** Parallel to {@link #documents}, in an order by score. */
  private final float[] scores;

  /** Bounds the score of the candidates in their clause. */
  private float maxTextScore;

  // The last result of getMinTextScore, and the collector's score from which it follows.
  private float minTextScore;
  private float minFinalScore;

  HitBatch(
      FlatLeaf leaf,
      DistinctCollector collector,
      @Nullable BoundedFunctions functions,
      int maxCandidateCount,
      Scratch scratch) {
    super(leaf, maxCandidateCount, scratch);
    this.collector = collector;
    this.functions = functions;
    scores = scratch.borrowFloats();
  }

  @Override
  void releaseArrays() {
    scratch.release(scores);
    super.releaseArrays();
  }

  /**
   * Adds a position of an order by score, with its score in the clause or {@link #UNKNOWN_SCORE}.
   */
  void addCandidate(int position, float score) {
    scores[count] = score;
    addPosition(position);
  }

  /** Returns the lowest score in a clause with which a document can compete. */
  float getMinTextScore() {
    float minScore = collector.getMinCompetitiveScore();
    if (minScore != minFinalScore) {
      minFinalScore = minScore;
      minTextScore = functions == null ? minScore : functions.findMinQueryScore(minScore);
    }
    return minTextScore;
  }

  /**
   * Records that the candidates that were added since the last call score at most {@code bound}.
   */
  void recordTextBound(float bound) {
    maxTextScore = Math.max(maxTextScore, bound);
  }

  /** Precedes the candidates of each lead, whose first batch has {@code firstSize}. */
  void startLead(LeafClause source, int firstSize) {
    clause = source;
    targetSize = Math.min(firstSize, MAX_TARGET_SIZE);
  }

  @Override
  boolean evaluateDocuments(LeafClause source, int provenConditions) {
    targetSize = Math.min(targetSize + targetSize / 2 + 1, MAX_TARGET_SIZE);
    long[] keys = scratch.borrowLongs();
    if (leaf.query.sortColumn == null) {
      retainScoredHits(source, provenConditions);
      if (leaf.query.clauses.size() > 1) {
        leaf.raiseScores(source, documents, count, scores, scratch);
      }
      if (functions != null) {
        functions.applyFunctions(documents, count, scores, scratch);
      }
    } else {
      if ((provenConditions & KEY_CONDITION) == 0) {
        retainCompetitiveKeys(keys);
      }
      retainHits(source, provenConditions);
    }
    if (count > 0) {
      collector.computeKeys(documents, count, scores, keys);
      collector.collectHits(documents, keys, scores, count);
    }
    scratch.release(keys);
    return true;
  }

  /**
   * Keeps the hits whose score in {@code source} is competitive, and sets their {@link #scores}.
   */
  private void retainScoredHits(LeafClause source, int provenConditions) {
    int[] candidates = scratch.borrowInts();
    System.arraycopy(documents, 0, candidates, 0, count);
    if (functions != null && getMinTextScore() > 0) {
      count =
          functions
              .matchCompetitiveInputs(
                  maxTextScore, minFinalScore, ColumnMatcher::matchRangeByProbes)
              .retain(documents, count, scratch);
    }
    maxTextScore = 0;
    count = leaf.retainByKeywords(documents, count, provenConditions, scratch);
    alignScores(candidates);
    computeUnknownScores(source);
    retainScores(scores, getMinTextScore());
    System.arraycopy(documents, 0, candidates, 0, count);
    count = leaf.retainByOtherFilters(documents, count, scratch);
    alignScores(candidates);
    scratch.release(candidates);
  }

  /** Moves the scores of {@code candidates} to those of them that remain in {@link #documents}. */
  private void alignScores(int[] candidates) {
    for (int i = 0, keptIndex = 0; keptIndex < count; i++) {
      scores[keptIndex] = scores[i];
      keptIndex += candidates[i] == documents[keptIndex] ? 1 : 0;
    }
  }

  private void computeUnknownScores(LeafClause source) {
    int[] indexes = scratch.borrowInts();
    int[] selected = scratch.borrowInts();
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      indexes[selectedCount] = i;
      selected[selectedCount] = documents[i];
      selectedCount += scores[i] == UNKNOWN_SCORE ? 1 : 0;
    }
    if (selectedCount > 0) {
      float[] selectedScores = scratch.borrowFloats();
      source.scoreDocuments(selected, selectedCount, selectedScores, scratch);
      for (int i = 0; i < selectedCount; i++) {
        scores[indexes[i]] = selectedScores[i];
      }
      scratch.release(selectedScores);
    }
    scratch.release(selected);
    scratch.release(indexes);
  }

  private void retainCompetitiveKeys(long[] keys) {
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
