package com.kavra.search.engine.search.score;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes the scores of another scorer as a {@code function_score} query says.
 *
 * <p>A leaf in which a document may fail the search is not pruned, so that the failure does not
 * depend on the placement.
 */
public final class FunctionScorer extends Scorer {
  private final Scorer scorer;
  private final FunctionSet functions;
  private final Matcher hitFilter;
  private final Leaf leaf;

  /** Null if nothing may be pruned. */
  private final @Nullable BoundedFunctions bounds;

  private FunctionScorer(
      Scorer scorer,
      FunctionSet functions,
      Matcher hitFilter,
      Leaf leaf,
      @Nullable BoundedFunctions bounds) {
    super(scorer.getMatcher());
    this.scorer = scorer;
    this.functions = functions;
    this.hitFilter = hitFilter;
    this.leaf = leaf;
    this.bounds = bounds;
  }

  /**
   * Returns the scorer.
   *
   * @param hasInnerMinScore whether the query of {@code scorer} contains a {@code min_score}
   * @param hitFilter a superset of the search's hits. Other documents, deleted ones for example,
   *     are not evaluated, so that their values cannot fail the search.
   */
  public static Scorer create(
      Scorer scorer,
      boolean hasInnerMinScore,
      FunctionSet functions,
      Matcher hitFilter,
      Leaf leaf) {
    if (scorer.getMatcher() == Matcher.NONE) {
      return ConstantScorer.EMPTY;
    }
    BoundedFunctions bounds =
        Float.isFinite(scorer.getUpperBound()) ? BoundedFunctions.create(functions) : null;
    Scorer result = new FunctionScorer(scorer, functions, hitFilter, leaf, bounds);
    Float minScore = functions.definition().minScore();
    return minScore == null ? result : new MinScoreScorer(result, minScore, hasInnerMinScore);
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    scorer.score(documents, count, scores, scratch);
    applyFunctions(documents, count, scores, scratch);
  }

  @Override
  public void scoreCandidates(int[] documents, int count, float[] scores, Scratch scratch) {
    scorer.scoreCandidates(documents, count, scores, scratch);
    applyFunctions(documents, count, scores, scratch);
  }

  @Override
  public float getUpperBound() {
    return bounds != null ? bounds.computeBound(scorer.getUpperBound()) : Float.POSITIVE_INFINITY;
  }

  @Override
  public Scorer removeUncompetitive(float minScore) {
    Scorer reduced =
        scorer.removeUncompetitive(bounds == null ? 0 : bounds.findMinQueryScore(minScore));
    return reduced == scorer
        ? this
        : new FunctionScorer(reduced, functions, hitFilter, leaf, bounds);
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    if (bounds == null || minScore <= 0 || getUpperBound() < minScore) {
      return super.matchCompetitive(minScore);
    }
    return Conjunction.intersect(
        scorer.matchCompetitive(bounds.findMinQueryScore(minScore)),
        bounds.matchCompetitiveInputs(
            scorer.getUpperBound(),
            minScore,
            (column, range) -> ColumnMatcher.matchRange(leaf, column, range)));
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return bounds != null ? scorer.selectTerm() : null;
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    scorer.visitTerms(visitor);
  }

  private void applyFunctions(int[] documents, int count, float[] scores, Scratch scratch) {
    if (hitFilter != Matcher.ALL) {
      applyFilter(hitFilter, documents, count, scores, scratch);
    }
    functions.applyFunctions(documents, count, scores, scratch);
  }
}
