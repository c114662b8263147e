package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a scorer to the documents that score at least {@code min_score}.
 *
 * <p>Such queries nest, so each method calls the inner scorer once. A second call would double the
 * cost with each level.
 */
final class MinScoreScorer extends Scorer {
  private final Scorer scorer;
  private final ScoreProbe probe;

  /** If so, nothing is pruned, because a sum asks each clause for several competitive matchers. */
  private final boolean hasInnerMinScore;

  MinScoreScorer(Scorer scorer, float minScore, boolean hasInnerMinScore) {
    this(scorer, new ScoreProbe(scorer, minScore), hasInnerMinScore);
  }

  private MinScoreScorer(Scorer scorer, ScoreProbe probe, boolean hasInnerMinScore) {
    super(
        probe.restrictMatcher(
            hasInnerMinScore ? scorer.getMatcher() : scorer.matchCompetitive(probe.minScore)));
    this.hasInnerMinScore = hasInnerMinScore;
    this.scorer = scorer;
    this.probe = probe;
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    CurrentTask.pollPreemption();
    scorer.score(documents, count, scores, scratch);
    for (int i = 0; i < count; i++) {
      scores[i] = scores[i] >= probe.minScore ? scores[i] : NO_MATCH;
    }
  }

  @Override
  public float getUpperBound() {
    return scorer.getUpperBound();
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    return hasInnerMinScore
        ? super.matchCompetitive(minScore)
        : probe.restrictMatcher(scorer.matchCompetitive(Math.max(minScore, probe.minScore)));
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return scorer.selectTerm();
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    scorer.visitTerms(visitor);
  }

  /**
   * Matches exactly the documents that reach the score. It caches the results of a batch, because
   * each enclosing boolean query tests that batch again.
   */
  private static final class ScoreProbe extends ProbeMatcher {
    private final Scorer scorer;
    private final float minScore;
    private final Int2DoubleMap scoresByDocument = new Int2DoubleOpenHashMap(0);

    ScoreProbe(Scorer scorer, float minScore) {
      super(0.5f, 50);
      this.scorer = scorer;
      this.minScore = minScore;
    }

    /** Intersects this probe with {@code superset}, less the inner probes, which it implies. */
    Matcher restrictMatcher(Matcher superset) {
      return Conjunction.intersect(
          Conjunction.selectClauses(superset, clause -> !(clause instanceof ScoreProbe)), this);
    }

    @Override
    public int retain(int[] documents, int count, Scratch scratch) {
      if (scoresByDocument.size() > Scratch.BATCH_SIZE) {
        scoresByDocument.clear();
      }
      scoreUncachedDocuments(documents, count, scratch);
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        double score = scoresByDocument.get(documents[i]);
        if (score >= minScore && score != NO_MATCH) {
          documents[keptCount++] = documents[i];
        }
      }
      return keptCount;
    }

    private void scoreUncachedDocuments(int[] documents, int count, Scratch scratch) {
      CurrentTask.pollPreemption();
      int[] uncached = scratch.borrowInts();
      int uncachedCount = 0;
      for (int i = 0; i < count; i++) {
        if (!scoresByDocument.containsKey(documents[i])) {
          uncached[uncachedCount++] = documents[i];
        }
      }
      if (uncachedCount > 0) {
        float[] scores = scratch.borrowFloats();
        scorer.score(uncached, uncachedCount, scores, scratch);
        for (int i = 0; i < uncachedCount; i++) {
          scoresByDocument.put(uncached[i], scores[i]);
        }
        scratch.release(scores);
      }
      scratch.release(uncached);
    }
  }
}
