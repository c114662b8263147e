package com.kavra.search.engine.search.score;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.WeightedUnion;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds the scores of required clauses and of the optional clauses that match. */
public final class SumScorer extends Scorer {
  /** The slack in the units to which losses are rounded down. */
  private static final int SLACK_UNITS = 31;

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
      CurrentTask.pollPreemption();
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
      CurrentTask.pollPreemption();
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
    List<WeightedUnion.Clause> conditions = new ArrayList<>();
    for (Scorer clause : required) {
      addConditions(clause, /* isRequired= */ true, slack, conditions);
    }
    addOptionalConditions(slack, conditions);
    Matcher competitive = WeightedUnion.create(conditions, SLACK_UNITS);
    if (competitive == Matcher.ALL) {
      return getMatcher();
    }
    // A document that satisfies any condition on optional clauses has one of them.
    boolean isMinimumImplied = minimumOptionalCount <= (required.length == 0 ? 1 : 0);
    return isMinimumImplied
        ? competitive
        : Conjunction.intersect(
            competitive, Disjunction.requireAtLeast(minimumOptionalCount, listMatchers(optional)));
  }

  @Override
  public List<ScoreSum> listScoreSums() {
    List<ScoreSum> sums = new ArrayList<>();
    for (int i = 0; i < required.length + optional.length; i++) {
      boolean isRequired = i < required.length;
      List<ScoreSum> clauseSums =
          (isRequired ? required[i] : optional[i - required.length]).listScoreSums();
      if (clauseSums.size() != 1) {
        return List.of();
      }
      sums.add(
          isRequired || minimumOptionalCount == optional.length
              ? clauseSums.getFirst()
              : clauseSums.getFirst().makeOptional());
    }
    ScoreSum total = required.length + minimumOptionalCount == 0 ? null : ScoreSum.addSums(sums);
    return total == null ? List.of() : List.of(total);
  }

  @Override
  public void visitTerms(Consumer<TermScorer> visitor) {
    for (Scorer clause : required) {
      clause.visitTerms(visitor);
    }
    for (Scorer clause : optional) {
      clause.visitTerms(visitor);
    }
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

  /** A nested sum is replaced by its clauses, which gives tighter conditions. */
  private void addOptionalConditions(double slack, List<WeightedUnion.Clause> conditions) {
    for (Scorer clause : optional) {
      if (clause instanceof SumScorer nested
          && nested.required.length == 0
          && nested.minimumOptionalCount == 1) {
        nested.addOptionalConditions(slack, conditions);
      } else {
        addConditions(clause, clause.getUpperBound() > slack, slack, conditions);
      }
    }
  }

  /**
   * Adds what a document loses against the bound by lacking a clause, or by having a term only
   * once.
   */
  private static void addConditions(
      Scorer clause, boolean isRequired, double slack, List<WeightedUnion.Clause> conditions) {
    double bound = clause.getUpperBound();
    Matcher matches =
        isRequired ? clause.matchCompetitive((float) (bound - slack)) : clause.getMatcher();
    int repeatLoss = 0;
    if (clause instanceof TermScorer term && matches == term.getMatcher()) {
      repeatLoss = roundLoss(bound - term.getSingleBound(), slack);
      if (repeatLoss > 0) {
        conditions.add(new WeightedUnion.Clause(term.getRepeatingMatcher(), repeatLoss));
      }
    }
    conditions.add(
        new WeightedUnion.Clause(
            matches, isRequired ? SLACK_UNITS + 1 : roundLoss(bound, slack) - repeatLoss));
  }

  private static int roundLoss(double loss, double slack) {
    return (int) Math.min(loss / slack * (SLACK_UNITS + 0.99), SLACK_UNITS + 1);
  }
}
