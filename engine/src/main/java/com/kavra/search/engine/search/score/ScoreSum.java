package com.kavra.search.engine.search.score;

import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a score by the sum of the BM25 scores of distinct terms of one field. A document has that
 * score only if it has every required term, and at least one term.
 */
public record ScoreSum(Bm25 bm25, List<Summand> summands) {
  /**
   * One term.
   *
   * @param maxScore bounds what it adds to the score of the remaining documents
   * @param scorer gives exactly that addend, if one scorer does
   */
  public record Summand(
      SegmentTerm term,
      float weight,
      float maxScore,
      boolean isRequired,
      @Nullable TermScorer scorer) {}

  /** Returns this sum without required terms. */
  ScoreSum makeOptional() {
    List<Summand> optional = new ArrayList<>(summands.size());
    for (Summand summand : summands) {
      optional.add(
          new Summand(
              summand.term,
              summand.weight,
              summand.maxScore,
              /* isRequired= */ false,
              summand.scorer));
    }
    return new ScoreSum(bm25, optional);
  }

  /** Returns the total of {@code sums}, or null unless they are all of one field. */
  static @Nullable ScoreSum addSums(List<ScoreSum> sums) {
    ScoreSum first = sums.getFirst();
    List<Summand> total = new ArrayList<>();
    for (ScoreSum sum : sums) {
      if (!sum.bm25.equals(first.bm25) || !sum.getField().equals(first.getField())) {
        return null;
      }
      for (Summand summand : sum.summands) {
        addSummand(summand, total);
      }
    }
    return new ScoreSum(first.bm25, total);
  }

  /** Returns an upper bound of the sum, whatever the order of its additions. */
  public float computeMaxScore() {
    float maxScore = 0;
    for (Summand summand : summands) {
      maxScore += summand.maxScore;
    }
    return maxScore * 1.0001f;
  }

  public String getField() {
    return summands.getFirst().term.getField();
  }

  private static void addSummand(Summand added, List<Summand> total) {
    for (int i = 0; i < total.size(); i++) {
      Summand earlier = total.get(i);
      if (earlier.term.isSameTerm(added.term)) {
        total.set(
            i,
            new Summand(
                added.term,
                earlier.weight + added.weight,
                earlier.maxScore + added.maxScore,
                earlier.isRequired || added.isRequired,
                /* scorer= */ null));
        return;
      }
    }
    total.add(added);
  }
}
