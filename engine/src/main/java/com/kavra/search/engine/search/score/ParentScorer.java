package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.model.query.NestedScoreMode;
import java.util.Arrays;
import java.util.function.Consumer;

/** Scores a parent by combining the scores of its matching elements. */
public final class ParentScorer extends Scorer {
  private final Scorer elements;
  private final ElementJoin join;
  private final NestedScoreMode mode;

  private ParentScorer(Matcher matcher, Scorer elements, ElementJoin join, NestedScoreMode mode) {
    super(matcher);
    this.elements = elements;
    this.join = join;
    this.mode = mode;
  }

  public static Scorer create(Scorer elements, ElementJoin join, NestedScoreMode mode) {
    Matcher matcher = ParentMatcher.matchParents(elements.getMatcher(), join);
    return matcher == Matcher.NONE
        ? ConstantScorer.EMPTY
        : new ParentScorer(matcher, elements, join, mode);
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    int[] matchCounts = scratch.borrowInts();
    // The bits of doubles, in which a mean does not exceed its largest input.
    long[] results = scratch.borrowLongs();
    float[] elementScores = scratch.borrowFloats();
    Arrays.fill(matchCounts, 0, count, 0);
    join.visitElements(
        documents,
        count,
        scratch,
        (batch, batchIndexes, size) -> {
          elements.score(batch, size, elementScores, scratch);
          for (int i = 0; i < size; i++) {
            if (elementScores[i] != NO_MATCH) {
              int index = batchIndexes[i];
              double result =
                  matchCounts[index]++ == 0
                      ? elementScores[i]
                      : combineScores(Double.longBitsToDouble(results[index]), elementScores[i]);
              results[index] = Double.doubleToRawLongBits(result);
            }
          }
        });
    for (int i = 0; i < count; i++) {
      double result =
          Double.longBitsToDouble(results[i]) / (mode == NestedScoreMode.AVG ? matchCounts[i] : 1);
      scores[i] = matchCounts[i] == 0 ? NO_MATCH : (float) Math.min(result, Float.MAX_VALUE);
    }
    scratch.release(elementScores);
    scratch.release(results);
    scratch.release(matchCounts);
  }

  @Override
  public float getUpperBound() {
    return mode == NestedScoreMode.SUM ? Float.POSITIVE_INFINITY : elements.getUpperBound();
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    Matcher competitive =
        mode == NestedScoreMode.SUM ? elements.getMatcher() : elements.matchCompetitive(minScore);
    return competitive == elements.getMatcher()
        ? getMatcher()
        : ParentMatcher.matchParents(competitive, join);
  }

  /** The tiers and lengths of the elements' terms say nothing about the parents. */
  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {}

  private double combineScores(double result, float score) {
    return switch (mode) {
      case AVG, SUM, NONE -> result + score;
      case MAX -> Math.max(result, score);
      case MIN -> Math.min(result, score);
    };
  }
}
