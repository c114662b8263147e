package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.rank.RankedMatches;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the {@link RankedMatches} of one leaf, and adds them to the cache. Not thread-safe. */
final class RankingLoader {
  private final SearchState state;
  private final QueryPlan query;
  private final RankedMatches.Key key;
  private final LeafContext context;
  private final TopHits topHits;
  private @Nullable LeafExecution execution;

  RankingLoader(SearchState state, QueryPlan query, RankedMatches.Key key, LeafContext context) {
    this.state = state;
    this.query = query;
    this.key = key;
    this.context = context;
    this.topHits =
        requireNonNull(state.topHits()).createSibling(RankedMatches.chooseSize(context.getLeaf()));
  }

  /** Does one step, and returns whether the ranking is cached. */
  boolean advance(TimeSlice slice, Scratch scratch) {
    if (execution == null) {
      context.beginRequests(slice, scratch);
      // Deleted documents are ranked too: an older snapshot may still see them.
      Scorer scorer =
          new LeafBinder(context, state.weights(), state.terms(), state.ids(), Matcher.ALL)
              .bindScorer(query, Matcher.ALL);
      if (context.isSuspended()) {
        return false;
      }
      topHits.startLeaf(context);
      execution =
          new LeafExecution(
              context.getLeaf(),
              new LeafExecution.Conditions(Matcher.ALL, scorer.getMatcher(), Matcher.ALL),
              new LeafRanker(topHits, context.getLeaf(), scorer, Matcher.ALL, null),
              new HitCounter(SearchRequest.TRACK_NO_HITS),
              new AggregationSet(List.of(), TermsSelection.ALL));
    }
    if (!execution.advance(scratch)) {
      return false;
    }
    context.putOptionalValue(key, RankedMatches.fromTopHits(topHits));
    return true;
  }
}
