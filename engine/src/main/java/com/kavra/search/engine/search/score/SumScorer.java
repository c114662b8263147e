package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Adds the scores of required clauses and of the optional clauses that match. */
public final class SumScorer extends Scorer {
  /** Up to this many optional clauses, every competitive combination of them is enumerated. */
  private static final int MAX_COMBINED_CLAUSES = 5;

  /** Exceeds the relative rounding error of a float sum of the most clauses that a query has. */
  private static final double ROUNDING_MARGIN = 1e-4;

  private final Scorer[] required;
  private final Scorer[] optional;
  private final int minimumOptionalCount;

  private SumScorer(
      Matcher matcher, Scorer[] required, Scorer[] optional, int minimumOptionalCount) {
    super(matcher);
    this.required = required;
    this.optional = optional;
    this.minimumOptionalCount = minimumOptionalCount;
  }

  /** Returns the sum, for documents that match at least {@code minimumOptionalCount} optionals. */
  public static Scorer create(Scorer[] required, Scorer[] allOptional, int minimumOptionalCount) {
    Scorer[] optional = listNonEmpty(allOptional);
    Matcher matcher =
        Conjunction.intersect(
            Conjunction.intersect(listMatchers(required)),
            Disjunction.requireAtLeast(minimumOptionalCount, listMatchers(optional)));
    if (matcher == Matcher.NONE) {
      return ConstantScorer.EMPTY;
    }
    if (required.length == 0 && optional.length == 1 && minimumOptionalCount == 1) {
      return optional[0];
    }
    return new SumScorer(matcher, required, optional, minimumOptionalCount);
  }

  @Override
  public void score(int[] documents, int count, float[] scores, Scratch scratch) {
    if (required.length == 0 && minimumOptionalCount <= 1) {
      scoreCandidates(documents, count, scores, scratch);
    } else {
      scoreMatchesOnly(documents, count, scores, scratch);
    }
  }

  @Override
  public void scoreCandidates(int[] documents, int count, float[] scores, Scratch scratch) {
    float[] clauseScores = scratch.borrowFloats();
    Arrays.fill(scores, 0, count, 0);
    for (Scorer clause : required) {
      clause.scoreCandidates(documents, count, clauseScores, scratch);
      for (int i = 0; i < count; i++) {
        scores[i] += clauseScores[i];
      }
    }
    if (optional.length > 0) {
      addOptionalScores(documents, count, scores, clauseScores, scratch);
    }
    scratch.release(clauseScores);
  }

  private void addOptionalScores(
      int[] documents, int count, float[] scores, float[] clauseScores, Scratch scratch) {
    int[] missCounts = scratch.borrowInts();
    Arrays.fill(missCounts, 0, count, 0);
    for (Scorer clause : optional) {
      clause.score(documents, count, clauseScores, scratch);
      for (int i = 0; i < count; i++) {
        // NO_MATCH is the only score with the sign bit set.
        int bits = Float.floatToRawIntBits(clauseScores[i]);
        missCounts[i] += bits >>> 31;
        scores[i] += Float.intBitsToFloat(bits & ~(bits >> 31));
      }
    }
    int maxMissCount = optional.length - minimumOptionalCount;
    for (int i = 0; i < count; i++) {
      if (missCounts[i] > maxMissCount) {
        scores[i] = NO_MATCH;
      }
    }
    scratch.release(missCounts);
  }

  @Override
  public float getUpperBound() {
    // The additions of score, in the same order, so rounding cannot put a score above the bound.
    float bound = 0;
    for (Scorer clause : required) {
      bound += clause.getUpperBound();
    }
    for (Scorer clause : optional) {
      bound += clause.getUpperBound();
    }
    return bound;
  }

  @Override
  public Matcher matchCompetitive(float minScore) {
    float bound = getUpperBound();
    if (bound < minScore) {
      return Matcher.NONE;
    }
    if (minScore <= 0 || Float.isInfinite(bound)) {
      return getMatcher();
    }
    // The score that a competitive document can lose against the bound.
    double slack = bound - minScore + bound * ROUNDING_MARGIN;
    Matcher[] conditions = new Matcher[required.length + 1];
    boolean isUnchanged = true;
    for (int i = 0; i < required.length; i++) {
      conditions[i] = restrictClause(required[i], slack);
      isUnchanged &= conditions[i] == required[i].getMatcher();
    }
    Matcher optionalCondition = matchOptionalCombinations(slack);
    if (optionalCondition == Matcher.ALL) {
      if (isUnchanged) {
        return getMatcher();
      }
      optionalCondition = Disjunction.requireAtLeast(minimumOptionalCount, listMatchers(optional));
    }
    conditions[required.length] = optionalCondition;
    return Conjunction.intersect(conditions);
  }

  @Override
  public @Nullable TermScorer selectTerm() {
    return selectTerm(optional, selectTerm(required, null));
  }

  private static @Nullable TermScorer selectTerm(
      Scorer[] clauses, @Nullable TermScorer earlierBest) {
    TermScorer best = earlierBest;
    for (Scorer clause : clauses) {
      TermScorer term = clause.selectTerm();
      if (term != null && (best == null || term.getNextTierYield() > best.getNextTierYield())) {
        best = term;
      }
    }
    return best;
  }

  /** Matches the documents whose missing optional clauses have bounds that sum to at most slack. */
  private Matcher matchOptionalCombinations(double slack) {
    if (optional.length == 0) {
      return Matcher.ALL;
    }
    Scorer[] highestFirst = optional.clone();
    Arrays.sort(
        highestFirst, (left, right) -> Float.compare(right.getUpperBound(), left.getUpperBound()));
    if (highestFirst.length <= MAX_COMBINED_CLAUSES) {
      return matchCombinations(highestFirst, 0, slack);
    }
    // A competitive document has one of the first clauses whose bounds exceed the slack together.
    double boundSum = 0;
    for (int i = 0; i < highestFirst.length; i++) {
      boundSum += highestFirst[i].getUpperBound();
      if (boundSum > slack) {
        return Disjunction.unite(listMatchers(Arrays.copyOf(highestFirst, i + 1)));
      }
    }
    return Matcher.ALL;
  }

  private static Matcher matchCombinations(Scorer[] clauses, int index, double slack) {
    if (index == clauses.length) {
      return Matcher.ALL;
    }
    double slackIfMissing = slack - clauses[index].getUpperBound();
    Matcher ifMissing =
        slackIfMissing < 0 ? Matcher.NONE : matchCombinations(clauses, index + 1, slackIfMissing);
    if (ifMissing == Matcher.ALL) {
      return ifMissing;
    }
    Matcher ifPresent =
        Conjunction.intersect(
            clauses[index].getMatcher(), matchCombinations(clauses, index + 1, slack));
    return Disjunction.unite(ifPresent, ifMissing);
  }

  private static Matcher restrictClause(Scorer clause, double slack) {
    return clause.matchCompetitive((float) (clause.getUpperBound() - slack));
  }
}
