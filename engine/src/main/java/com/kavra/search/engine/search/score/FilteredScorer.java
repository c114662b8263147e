package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restricts a scorer to the documents of a filter. */
public final class FilteredScorer extends Scorer {
  private final Scorer scorer;
  private final Matcher filter;

  public FilteredScorer(Scorer scorer, Matcher filter) {
    super(Conjunction.intersect(scorer.getMatcher(), filter));
    this.scorer = scorer;
    this.filter = filter;
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    scorer.score(documents, count, scores, scratch);
    applyFilter(filter, documents, count, scores, scratch);
  }

  @Override
  public float getUpperBound() {
    return scorer.getUpperBound();
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    return Conjunction.intersect(scorer.matchCompetitive(minScore), filter);
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return scorer.selectTerm();
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    scorer.visitTerms(visitor);
  }
}
