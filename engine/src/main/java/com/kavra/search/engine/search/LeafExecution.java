package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.DocumentSet;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.score.Scorer;
import org.jspecify.annotations.Nullable;

/**
 * One search in one leaf, in steps of tens of microseconds. Not thread-safe.
 *
 * <p>The phases, in order:
 *
 * <ol>
 *   <li>{@code TIERS} ranks the best documents of single terms, which often completes the ranking.
 *   <li>{@code ALL_MATCHES} enumerates matches for as long as the count or the aggregations need
 *       them, and ranks them unless the ranking is complete.
 *   <li>{@code COMPETITIVE_MATCHES} ranks the rest of the leaf, skipping what cannot compete.
 *   <li>{@code ALL_DOCUMENTS} finds the keys of empty buckets, if an aggregation shows them.
 * </ol>
 */
final class LeafExecution {
  private static final float STEP_NANOS = 40_000;

  /** The cost of aggregating one document. */
  private static final float AGGREGATION_NANOS = 15;

  private enum Phase {
    TIERS,
    ALL_MATCHES,
    COMPETITIVE_MATCHES,
    ALL_DOCUMENTS,
    FINISHED
  }

  private final Leaf leaf;
  private final int maxDocument;
  private final Matcher visibleDocuments;
  private final Matcher matches;
  private final Matcher postFilter;
  private final @Nullable LeafRanker ranker;
  private final HitCounter counter;
  private final AggregationSet aggregations;

  private Phase phase = Phase.TIERS;
  private int nextDocument;

  /** Whether the hits of the whole leaf were counted without a scan. */
  private boolean isCounted;

  /**
   * Creates the execution.
   *
   * @param matches the documents that match the query, live or not
   * @param ranker null if the search returns no hits
   */
  LeafExecution(
      Leaf leaf,
      Matcher visibleDocuments,
      Matcher matches,
      Matcher postFilter,
      @Nullable LeafRanker ranker,
      HitCounter counter,
      AggregationSet aggregations) {
    this.leaf = leaf;
    this.maxDocument = leaf.getMaxDocument();
    this.visibleDocuments = visibleDocuments;
    this.matches = matches;
    this.postFilter = postFilter;
    this.ranker = ranker;
    this.counter = counter;
    this.aggregations = aggregations;
  }

  /** Does one step, and returns whether the leaf is finished. */
  boolean advance(Scratch scratch) {
    switch (phase) {
      case TIERS -> {
        if (ranker == null || !ranker.rankTierBatch(scratch)) {
          phase = Phase.ALL_MATCHES;
        }
      }
      case ALL_MATCHES -> visitMatches(scratch);
      case COMPETITIVE_MATCHES -> rankCompetitiveMatches(scratch);
      case ALL_DOCUMENTS -> visitAllDocuments(scratch);
      case FINISHED -> throw new IllegalStateException("the leaf is finished");
    }
    return phase == Phase.FINISHED;
  }

  /** Returns the highest score that the ranker tracked. */
  float getMaxScore() {
    return ranker == null ? Scorer.NO_MATCH : ranker.getMaxScore();
  }

  private void visitMatches(Scratch scratch) {
    if (aggregations.isEmpty() && (counter.getRemainingCount() <= 0 || countWithoutScan())) {
      phase = Phase.COMPETITIVE_MATCHES;
      return;
    }
    LeafRanker activeRanker =
        ranker != null && ranker.matchCandidates() != Matcher.NONE ? ranker : null;
    int from = nextDocument;
    if (aggregations.isEmpty()) {
      Matcher hits = Conjunction.intersect(matches, postFilter, visibleDocuments);
      // A little more than is expected to reach the limit, so that one step usually does.
      float expectedWidth = 1.1f * (float) counter.getRemainingCount() / hits.getDensity();
      int to =
          takeRange(Math.min(STEP_NANOS / LeafRanker.estimateRankingNanos(hits), expectedWidth));
      if (activeRanker == null) {
        counter.addHits(hits.count(from, to, scratch));
      } else {
        hits.scan(
            from,
            to,
            scratch,
            (documents, count) -> addHits(documents, count, activeRanker, scratch));
      }
    } else {
      Matcher aggregated = Conjunction.intersect(matches, visibleDocuments);
      float documentNanos = aggregated.getDensity() * AGGREGATION_NANOS * aggregations.getSize();
      aggregated.scan(
          from,
          takeRange(STEP_NANOS / (aggregated.getScanNanos() + documentNanos)),
          scratch,
          (documents, count) -> {
            aggregations.collect(documents, count, scratch);
            addHits(documents, postFilter.retain(documents, count, scratch), activeRanker, scratch);
          });
    }
    if (nextDocument == maxDocument) {
      finishMatches();
    }
  }

  private void addHits(
      int[] documents, int count, @Nullable LeafRanker activeRanker, Scratch scratch) {
    counter.addHits(count);
    if (activeRanker != null) {
      activeRanker.rankHits(documents, count, scratch);
    }
  }

  /** Counts the leaf, or past the limit, from the sizes of sets. Returns whether it could. */
  private boolean countWithoutScan() {
    if (nextDocument > 0 || postFilter != Matcher.ALL) {
      return false;
    }
    int size =
        matches == Matcher.ALL
            ? maxDocument
            : matches instanceof DocumentSet set ? set.getSize() : -1;
    boolean isLiveOnly = visibleDocuments == Matcher.ALL || visibleDocuments instanceof LiveMatcher;
    int deletedCount = maxDocument - leaf.getLiveDocumentCount();
    boolean isExact = deletedCount == 0 || size == maxDocument;
    if (size < 0
        || !isLiveOnly
        || !(isExact || size - deletedCount >= counter.getRemainingCount())) {
      return false;
    }
    counter.addHits(size - deletedCount);
    isCounted = isExact;
    return true;
  }

  private void rankCompetitiveMatches(Scratch scratch) {
    if (!isCounted) {
      counter.markInexact();
    }
    Matcher candidates = ranker == null ? Matcher.NONE : ranker.matchCandidates();
    if (ranker != null && candidates != Matcher.NONE) {
      int from = nextDocument;
      // Early steps are short, since the threshold then rises fastest and can narrow the matcher.
      float stepNanos = STEP_NANOS / 8 + from * LeafRanker.estimateRankingNanos(candidates);
      int to =
          takeRange(Math.min(stepNanos, STEP_NANOS) / LeafRanker.estimateRankingNanos(candidates));
      candidates.scan(
          from,
          to,
          scratch,
          (documents, count) -> ranker.rankCandidates(documents, count, scratch));
    }
    if (candidates == Matcher.NONE || nextDocument == maxDocument) {
      finishMatches();
    }
  }

  private void finishMatches() {
    nextDocument = 0;
    phase = Phase.ALL_DOCUMENTS;
    if (!aggregations.showsEmptyTerms()) {
      finishLeaf();
    }
  }

  private void visitAllDocuments(Scratch scratch) {
    int from = nextDocument;
    visibleDocuments.scan(
        from,
        takeRange(STEP_NANOS / AGGREGATION_NANOS),
        scratch,
        (documents, count) -> aggregations.collectEmptyTerms(documents, count, scratch));
    if (nextDocument == maxDocument) {
      finishLeaf();
    }
  }

  private void finishLeaf() {
    aggregations.finishLeaf();
    phase = Phase.FINISHED;
  }

  /** Advances past a range of about {@code width} documents, and returns its end. */
  private int takeRange(float width) {
    nextDocument = Matcher.findRangeEnd(nextDocument, width, maxDocument);
    return nextDocument;
  }
}
