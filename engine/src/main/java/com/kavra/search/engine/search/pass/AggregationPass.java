package com.kavra.search.engine.search.pass;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.rank.LeafRanker;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates every match, and counts those that pass the post filter. It ranks them too, for as
 * long as that is cheaper than a {@link RankingPass} over the same blocks.
 */
public final class AggregationPass implements LeafPass {
  /** The cost of adding one document to one aggregation. */
  private static final float AGGREGATION_NANOS = 10;

  private final Matcher matches;
  private final Matcher postFilter;
  private final AggregationSet aggregations;
  private final HitCounter counter;
  private final StepCursor steps;
  private @Nullable LeafRanker ranker;

  /** Creates the pass; {@code ranker} is null if no hits are to be ranked. */
  public AggregationPass(
      Matcher matches,
      Matcher postFilter,
      int maxDocument,
      AggregationSet aggregations,
      HitCounter counter,
      @Nullable LeafRanker ranker) {
    this.matches = matches;
    this.postFilter = postFilter;
    this.aggregations = aggregations;
    this.counter = counter;
    this.steps = new StepCursor(maxDocument);
    this.ranker = ranker;
  }

  /** Returns the pass that shows {@code visible} documents to aggregations, whatever the query. */
  public static LeafPass collectLiveDocuments(
      Matcher visible, int maxDocument, AggregationSet aggregations) {
    StepCursor steps = new StepCursor(maxDocument);
    return scratch -> {
      visible.scan(
          steps.takeStep(visible, AGGREGATION_NANOS),
          scratch,
          (documents, count) -> aggregations.collectLiveDocuments(documents, count, scratch));
      return !steps.hasMore();
    };
  }

  @Override
  public boolean advance(Scratch scratch) {
    ranker = ranker != null && ranker.prefersEnumeratedHits(matches) ? ranker : null;
    float matchNanos =
        aggregations.getSize() * AGGREGATION_NANOS + (ranker == null ? 0 : LeafRanker.KEY_NANOS);
    matches.scan(
        steps.takeStep(matches, matchNanos),
        scratch,
        (documents, count) -> addMatches(documents, count, scratch));
    if (ranker != null) {
      ranker.markRankedBelow(steps.getNextBlock());
    }
    return !steps.hasMore();
  }

  private void addMatches(int[] documents, int count, Scratch scratch) {
    aggregations.collect(documents, count, scratch);
    int hitCount = postFilter.retain(documents, count, scratch);
    counter.addHits(hitCount);
    if (ranker != null) {
      ranker.rankHits(documents, hitCount, scratch);
    }
  }
}
