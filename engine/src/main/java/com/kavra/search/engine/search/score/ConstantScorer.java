package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import java.util.Arrays;
import java.util.function.Consumer;

/** Gives every match the same score. */
public final class ConstantScorer extends Scorer {
  /** Matches no document. */
  public static final Scorer EMPTY = new ConstantScorer(Matcher.NONE, NO_MATCH);

  private final float score;

  public ConstantScorer(Matcher matcher, float score) {
    super(matcher);
    this.score = score;
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    Arrays.fill(scores, 0, count, score);
    if (getMatcher() != Matcher.ALL) {
      applyFilter(getMatcher(), documents, count, scores, scratch);
    }
  }

  @Override
  public float getUpperBound() {
    return score;
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {}

  @Override
  public boolean isConstant() {
    return true;
  }
}
