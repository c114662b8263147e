package com.kavra.search.engine.search.score;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.ColumnMatcher;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.model.mapping.EncodedRange;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes the scores of another scorer as a {@code function_score} query says.
 *
 * <p>The bounds of the columns, which updates only widen, bound the functions. So a threshold gives
 * a least score of the query, and the bound of the query a least value in a column. A leaf in which
 * a document may fail the search is not pruned, so that the failure does not depend on the
 * placement.
 */
public final class FunctionScorer extends Scorer {
  private final Scorer scorer;
  private final FunctionSet functions;
  private final Matcher hitFilter;
  private final Leaf leaf;

  /** The bound of the functions' result, which is infinite if nothing may be pruned. */
  private final double maxResult;

  private FunctionScorer(
      Scorer scorer, FunctionSet functions, Matcher hitFilter, Leaf leaf, double maxResult) {
    super(scorer.getMatcher());
    this.scorer = scorer;
    this.functions = functions;
    this.hitFilter = hitFilter;
    this.leaf = leaf;
    this.maxResult = maxResult;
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
    boolean isBounded =
        Float.isFinite(scorer.getUpperBound()) && functions.definition().maxBoost() >= 0;
    double maxResult =
        isBounded ? functions.computeMaxResult(null, Long.MAX_VALUE) : Double.POSITIVE_INFINITY;
    Scorer result = new FunctionScorer(scorer, functions, hitFilter, leaf, maxResult);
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
    return Double.isFinite(maxResult) ? computeBound(maxResult) : Float.POSITIVE_INFINITY;
  }

  @Override
  public Scorer removeUncompetitive(float minScore) {
    Scorer reduced = scorer.removeUncompetitive(findMinQueryScore(minScore));
    return reduced == scorer
        ? this
        : new FunctionScorer(reduced, functions, hitFilter, leaf, maxResult);
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    if (!Double.isFinite(maxResult) || minScore <= 0 || getUpperBound() < minScore) {
      return super.matchCompetitive(minScore);
    }
    Matcher competitive = scorer.matchCompetitive(findMinQueryScore(minScore));
    for (LeafFunction function : functions.functions()) {
      NumericColumn column = function.column();
      if (column != null && !column.isMultiValued()) {
        return Conjunction.intersect(
            competitive, matchCompetitiveInputs(function, column, minScore));
      }
    }
    return competitive;
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return Double.isFinite(maxResult) ? scorer.selectTerm() : null;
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

  private float computeBound(double functionResult) {
    return functions.combineWithQuery(Math.max(0, scorer.getUpperBound()), functionResult);
  }

  private float findMinQueryScore(float minScore) {
    if (!Double.isFinite(maxResult)) {
      return 0;
    }
    // Floats that are not negative are ordered as their bits are.
    LongPredicate isCompetitive =
        bits -> functions.combineWithQuery(Float.intBitsToFloat((int) bits), maxResult) >= minScore;
    return Float.intBitsToFloat(
        (int) findFirst(0, Float.floatToIntBits(Float.MAX_VALUE), isCompetitive));
  }

  private Matcher matchCompetitiveInputs(
      LeafFunction function, NumericColumn column, float minScore) {
    long minimum = column.getMinimum();
    long minInput =
        findFirst(
            minimum,
            column.getMaximum(),
            input -> computeBound(functions.computeMaxResult(function, input)) >= minScore);
    return minInput == minimum
        ? Matcher.ALL
        : ColumnMatcher.matchRange(leaf, column, new EncodedRange(minInput, Long.MAX_VALUE));
  }

  /**
   * Returns the first value from {@code low} that satisfies a monotonic test, or else {@code high}.
   */
  private static long findFirst(long low, long high, LongPredicate test) {
    long first = low;
    for (long last = high; first < last; ) {
      long middle = first + ((last - first) >>> 1);
      if (test.test(middle)) {
        last = middle;
      } else {
        first = middle + 1;
      }
    }
    return first;
  }
}
