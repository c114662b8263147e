package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Scores by the best clause, plus {@code tieBreaker} times the other clauses. */
public final class MaxScorer extends Scorer {
  /** Covers the rounding of a score whose clauses are split differently from those of the bound. */
  private static final float ROUNDING_FACTOR = 1.0002f;

  private final Scorer[] clauses;
  private final float tieBreaker;

  /** The bounds before any tier was taken, which hold for every document. */
  private final float[] initialBounds;

  private MaxScorer(Scorer[] clauses, float tieBreaker) {
    super(Disjunction.unite(listMatchers(clauses)));
    this.clauses = clauses;
    this.tieBreaker = tieBreaker;
    this.initialBounds = new float[clauses.length];
    for (int i = 0; i < clauses.length; i++) {
      initialBounds[i] = clauses[i].getUpperBound();
    }
  }

  /** Returns the scorer of a {@code dis_max} query. */
  public static Scorer create(Scorer[] allClauses, float tieBreaker) {
    Scorer[] clauses = listNonEmpty(allClauses);
    return switch (clauses.length) {
      case 0 -> ConstantScorer.EMPTY;
      case 1 -> clauses[0];
      default -> new MaxScorer(clauses, tieBreaker);
    };
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    float[] clauseScores = scratch.borrowFloats();
    float[] otherSums = scratch.borrowFloats();
    clauses[0].score(documents, count, scores, scratch);
    Arrays.fill(otherSums, 0, count, 0);
    for (int clauseIndex = 1; clauseIndex < clauses.length; clauseIndex++) {
      CurrentTask.pollPreemption();
      if (tieBreaker == 0) {
        raiseScores(clauseIndex, documents, count, scores, clauseScores, scratch);
        continue;
      }
      clauses[clauseIndex].score(documents, count, clauseScores, scratch);
      for (int i = 0; i < count; i++) {
        otherSums[i] += Math.max(0, Math.min(scores[i], clauseScores[i]));
        scores[i] = Math.max(scores[i], clauseScores[i]);
      }
    }
    for (int i = 0; i < count; i++) {
      scores[i] += tieBreaker * otherSums[i];
    }
    scratch.release(otherSums);
    scratch.release(clauseScores);
  }

  /** Scores with a clause only the documents whose score it could raise. */
  private void raiseScores(
      int clauseIndex,
      int[] documents,
      int count,
      float[] scores,
      float[] clauseScores,
      Scratch scratch) {
    int[] indexes = scratch.borrowInts();
    int[] candidates = scratch.borrowInts();
    float bound = initialBounds[clauseIndex];
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      indexes[candidateCount] = i;
      candidates[candidateCount] = documents[i];
      candidateCount += Float.floatToRawIntBits(scores[i] - bound) >>> 31;
    }
    if (candidateCount > 0) {
      clauses[clauseIndex].score(candidates, candidateCount, clauseScores, scratch);
    }
    for (int i = 0; i < candidateCount; i++) {
      scores[indexes[i]] = Math.max(scores[indexes[i]], clauseScores[i]);
    }
    scratch.release(candidates);
    scratch.release(indexes);
  }

  @Override
  public float getUpperBound() {
    float best = 0;
    float otherSum = 0;
    for (Scorer clause : clauses) {
      float bound = clause.getUpperBound();
      otherSum += Math.min(best, bound);
      best = Math.max(best, bound);
    }
    return tieBreaker == 0 ? best : (best + tieBreaker * otherSum) * ROUNDING_FACTOR;
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    double boundSum = 0;
    for (Scorer clause : clauses) {
      boundSum += clause.getUpperBound();
    }
    if (tieBreaker != 0 && (Double.isInfinite(boundSum) || getUpperBound() < minScore)) {
      return super.matchCompetitive(minScore);
    }
    Matcher[] matchers = new Matcher[clauses.length];
    for (int i = 0; i < clauses.length; i++) {
      matchers[i] =
          clauses[i].matchCompetitive(
              tieBreaker == 0
                  ? minScore
                  : computeMinBestScore(minScore, boundSum - clauses[i].getUpperBound()));
    }
    return Disjunction.unite(matchers);
  }

  /** Returns what the best clause of a document must score; each other scores no more than that. */
  private float computeMinBestScore(float minScore, double otherBoundSum) {
    double target = minScore / ROUNDING_FACTOR;
    return (float)
        Math.max(
            target - tieBreaker * otherBoundSum,
            target / (1 + (double) tieBreaker * (clauses.length - 1)));
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    Scorer best = clauses[0];
    for (Scorer clause : clauses) {
      best = clause.getUpperBound() > best.getUpperBound() ? clause : best;
    }
    return best.selectTerm();
  }

  @Override
  public Scorer removeUncompetitive(float minScore) {
    Scorer competitive = ConstantScorer.EMPTY;
    int competitiveCount = 0;
    for (Scorer clause : clauses) {
      if (clause.getUpperBound() >= minScore) {
        competitive = clause;
        competitiveCount++;
      }
    }
    return tieBreaker != 0 || competitiveCount > 1 ? this : competitive;
  }

  @Override
  public List<ScoreSum> listScoreSums() {
    List<ScoreSum> sums = new ArrayList<>();
    for (Scorer clause : clauses) {
      if (tieBreaker != 0 || !sums.addAll(clause.listScoreSums())) {
        return List.of();
      }
    }
    return sums;
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    for (Scorer clause : clauses) {
      clause.visitTerms(visitor);
    }
  }
}
