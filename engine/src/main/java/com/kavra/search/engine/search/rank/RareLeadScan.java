package com.kavra.search.engine.search.rank;

import com.google.common.collect.Iterables;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.match.WeightedUnion;
import com.kavra.search.engine.search.score.ScoreSum;
import com.kavra.search.engine.search.score.TermScorer;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the competitive documents of a term that is too rare for a co-occurrence index. Those that
 * have a further term are found by probing. The others score by this term alone, so its tiers have
 * the best of them. Not thread-safe.
 */
final class RareLeadScan {
  /** The slack in the units to which losses are rounded down. */
  private static final int SLACK_UNITS = 31;

  private static final int FIRST_BATCH_SIZE = 256;

  private final ScoreSum sum;
  private final ScoreSum.Summand lead;
  private final List<ScoreSum.Summand> others;
  private final DocumentSetReader unprobedDocuments;
  private final DocumentSetReader unlistedDocuments;
  private int batchSize = FIRST_BATCH_SIZE;

  /** Creates a scan of the first term of {@code sum}. */
  RareLeadScan(ScoreSum sum) {
    this.sum = sum;
    this.lead = sum.summands().getFirst();
    this.others = sum.summands().subList(1, sum.summands().size());
    this.unprobedDocuments = new DocumentSetReader(lead.term().getDocuments());
    this.unlistedDocuments = new DocumentSetReader(lead.term().getDocuments());
  }

  /**
   * Returns more documents that have a further term and may score {@code minScore}, or null at the
   * end.
   */
  @Nullable IntBuffer takeCombinations(float minScore) {
    if (others.isEmpty() || !unprobedDocuments.hasMore() || sum.computeMaxScore() < minScore) {
      return null;
    }
    Scratch scratch = Scratch.getForThread();
    int[] batch = new int[batchSize];
    batchSize = Scratch.BATCH_SIZE;
    return IntBuffer.wrap(
        batch,
        0,
        matchOtherTerms(minScore).retain(batch, unprobedDocuments.readBatch(batch), scratch));
  }

  /**
   * Returns more documents that may score {@code minScore} without a further term, or null at the
   * end.
   */
  @Nullable IntBuffer takeSingleMatches(float minScore) {
    TermScorer scorer = lead.scorer();
    float maxScore =
        scorer == null
            ? new ScoreSum(sum.bm25(), List.of(lead)).computeMaxScore()
            : scorer.getUpperBound();
    if (maxScore < minScore
        || Iterables.any(others, ScoreSum.Summand::isRequired)
        || !unlistedDocuments.hasMore()) {
      return null;
    }
    if (scorer != null && scorer.selectTerm() != null) {
      return scorer.takeTier();
    }
    int[] batch = new int[Math.min(Scratch.BATCH_SIZE, lead.term().getDocumentCount())];
    return IntBuffer.wrap(batch, 0, unlistedDocuments.readBatch(batch));
  }

  private Matcher matchOtherTerms(float minScore) {
    double slack = sum.computeMaxScore() - minScore + Float.MIN_NORMAL;
    Matcher[] matchers = new Matcher[others.size()];
    List<WeightedUnion.Clause> clauses = new ArrayList<>(matchers.length);
    for (int i = 0; i < matchers.length; i++) {
      ScoreSum.Summand other = others.get(i);
      SegmentTerm term = other.term();
      matchers[i] =
          SetMatcher.matchLazily(
              term::getDocuments, term.getDocumentCount(), term.getMaxDocument());
      double loss =
          other.isRequired() ? SLACK_UNITS + 1 : other.maxScore() / slack * (SLACK_UNITS + 0.99);
      clauses.add(new WeightedUnion.Clause(matchers[i], (int) Math.min(loss, SLACK_UNITS + 1)));
    }
    Matcher competitive = WeightedUnion.create(clauses, SLACK_UNITS);
    return competitive == Matcher.ALL ? Disjunction.unite(matchers) : competitive;
  }
}
