package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.score.Scorer;
import org.jspecify.annotations.Nullable;

/**
 * One search in one leaf, in steps of tens of microseconds. Not thread-safe.
 *
 * <p>The phases, in order:
 *
 * <ol>
 *   <li>{@code TIERS} ranks the most promising documents, which often completes the ranking.
 *   <li>{@code ALL_MATCHES} enumerates matches for as long as the count or the aggregations need
 *       them. It ranks them too, for as long as that is cheaper than a pass of its own.
 *   <li>{@code COMPETITIVE_MATCHES} ranks the rest of the leaf, skipping what cannot compete.
 *   <li>{@code ALL_DOCUMENTS} finds the keys of empty buckets, if an aggregation shows them.
 *   <li>{@code BUCKETS} moves counts by the leaf's term ids into the search's buckets.
 * </ol>
 */
final class LeafExecution {
  private static final float STEP_NANOS = 40_000;

  /** The cost of adding one document to one aggregation. */
  private static final float AGGREGATION_NANOS = 10;

  private enum Phase {
    TIERS,
    ALL_MATCHES,
    COMPETITIVE_MATCHES,
    ALL_DOCUMENTS,
    BUCKETS
  }

  private final Leaf leaf;
  private final int maxDocument;
  private final Conditions conditions;
  private final @Nullable LeafRanker ranker;
  private final HitCounter counter;
  private final AggregationSet aggregations;

  private Phase phase = Phase.TIERS;

  /** What {@code ALL_MATCHES} enumerates; null until it starts. */
  private @Nullable Matcher enumerated;

  // Each pass has finished the documents below its number.
  private int enumeratedEnd;
  private int rankedEnd;
  private int emptyTermsEnd;

  private long leafHitCount;

  /**
   * What the documents of a leaf must satisfy.
   *
   * @param visible the live documents of the partitions that are searched
   * @param query the matches of the query, visible or not
   */
  record Conditions(Matcher visible, Matcher query, Matcher postFilter) {}

  /** Creates the execution; {@code ranker} is null if no hits are to be ranked. */
  LeafExecution(
      Leaf leaf,
      Conditions conditions,
      @Nullable LeafRanker ranker,
      HitCounter counter,
      AggregationSet aggregations) {
    this.leaf = leaf;
    this.maxDocument = leaf.getMaxDocument();
    this.conditions = conditions;
    this.ranker = ranker;
    this.counter = counter;
    this.aggregations = aggregations;
  }

  /** Does one step, and returns whether the leaf is finished. */
  boolean advance(Scratch scratch) {
    if (phase == Phase.TIERS && (ranker == null || !ranker.rankTierBatch(scratch))) {
      phase = Phase.ALL_MATCHES;
    }
    if (phase == Phase.ALL_MATCHES && !enumerateMatches(scratch)) {
      phase = Phase.COMPETITIVE_MATCHES;
    }
    if (phase == Phase.COMPETITIVE_MATCHES && !rankCompetitiveMatches(scratch)) {
      phase = Phase.ALL_DOCUMENTS;
    }
    if (phase == Phase.ALL_DOCUMENTS && !collectEmptyTerms(scratch)) {
      phase = Phase.BUCKETS;
    }
    return phase == Phase.BUCKETS && aggregations.finishLeaf();
  }

  /** Returns the highest score that the ranker tracked. */
  float getMaxScore() {
    return ranker == null ? Scorer.NO_MATCH : ranker.getMaxScore();
  }

  /** Enumerates one range, and returns whether another is needed. */
  private boolean enumerateMatches(Scratch scratch) {
    boolean isCountOnly = aggregations.isEmpty();
    if (isCountOnly && counter.skipIfPastLimit()) {
      return false;
    }
    if (enumerated == null) {
      if (isCountOnly && countWithoutScan()) {
        return false;
      }
      enumerated =
          Conjunction.intersect(
              conditions.query(),
              conditions.visible(),
              isCountOnly ? conditions.postFilter() : Matcher.ALL);
    }
    int from = enumeratedEnd;
    boolean ranks = rankedEnd == from && ranker != null && ranker.prefersEnumeratedHits(enumerated);
    float documentNanos =
        aggregations.getSize() * AGGREGATION_NANOS + (ranks ? LeafRanker.KEY_NANOS : 0);
    float width =
        STEP_NANOS / (enumerated.getScanNanos() + enumerated.getDensity() * documentNanos);
    if (isCountOnly) {
      width = Math.min(width, estimateWidthToLimit(enumerated));
    }
    enumeratedEnd = Matcher.findRangeEnd(from, width, maxDocument);
    rankedEnd = ranks ? enumeratedEnd : rankedEnd;
    long countBefore = counter.getCount();
    if (isCountOnly && !ranks) {
      counter.addHits(enumerated.count(from, enumeratedEnd, scratch));
    } else {
      enumerated.scan(
          from,
          enumeratedEnd,
          scratch,
          (documents, count) -> addMatches(documents, count, ranks, scratch));
    }
    leafHitCount += counter.getCount() - countBefore;
    return enumeratedEnd < maxDocument;
  }

  /** Returns the documents in which the count is expected to pass its limit. */
  private float estimateWidthToLimit(Matcher hits) {
    // The first range is shorter, and measures the density.
    float density =
        enumeratedEnd == 0 ? 2 * hits.getDensity() : (float) leafHitCount / enumeratedEnd;
    return (1.02f * (float) counter.getRemainingCount() + 32) / density;
  }

  private void addMatches(int[] documents, int count, boolean ranks, Scratch scratch) {
    int hitCount = count;
    if (!aggregations.isEmpty()) {
      aggregations.collect(documents, count, scratch);
      hitCount = conditions.postFilter().retain(documents, count, scratch);
    }
    counter.addHits(hitCount);
    if (ranks && ranker != null) {
      ranker.rankHits(documents, hitCount, scratch);
    }
  }

  /** Counts the leaf, or past the limit, from the sizes of sets. Returns whether it could. */
  private boolean countWithoutScan() {
    Matcher visible = conditions.visible();
    if (conditions.postFilter() != Matcher.ALL
        || !(visible == Matcher.ALL || visible instanceof LiveMatcher)) {
      return false;
    }
    Matcher query = conditions.query();
    int deletedCount = maxDocument - leaf.getLiveDocumentCount();
    int minimumCount = query.getMinimumCount(maxDocument) - deletedCount;
    boolean isExact = query == Matcher.ALL || (deletedCount == 0 && query instanceof SetMatcher);
    if (!isExact && minimumCount < counter.getRemainingCount()) {
      return false;
    }
    counter.addHits(minimumCount);
    if (!isExact) {
      counter.markInexact();
    }
    return true;
  }

  /** Ranks one range, and returns whether another is needed. */
  private boolean rankCompetitiveMatches(Scratch scratch) {
    if (ranker == null || rankedEnd == maxDocument) {
      return false;
    }
    Matcher candidates = ranker.matchCandidates();
    int from = rankedEnd;
    float documentNanos = LeafRanker.estimateRankingNanos(candidates);
    // Early steps are short, since the threshold then rises fastest and can narrow the matcher.
    float stepNanos = Math.min(STEP_NANOS, STEP_NANOS / 3 + from * documentNanos);
    rankedEnd = Matcher.findRangeEnd(from, stepNanos / documentNanos, maxDocument);
    candidates.scan(
        from,
        rankedEnd,
        scratch,
        (documents, count) -> ranker.rankCandidates(documents, count, scratch));
    return rankedEnd < maxDocument;
  }

  /** Visits one range, and returns whether another is needed. */
  private boolean collectEmptyTerms(Scratch scratch) {
    if (!aggregations.showsEmptyTerms()) {
      return false;
    }
    int from = emptyTermsEnd;
    emptyTermsEnd = Matcher.findRangeEnd(from, STEP_NANOS / AGGREGATION_NANOS, maxDocument);
    conditions
        .visible()
        .scan(
            from,
            emptyTermsEnd,
            scratch,
            (documents, count) -> aggregations.collectEmptyTerms(documents, count, scratch));
    return emptyTermsEnd < maxDocument;
  }
}
