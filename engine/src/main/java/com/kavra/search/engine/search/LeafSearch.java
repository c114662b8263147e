package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.rank.RankedMatches;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prepares and runs one search in one leaf. Not thread-safe.
 *
 * <p>It binds the filters first. If a cached ranking of the text then gives the leaf's hits, no
 * scorer is bound, and unless hits must be counted or aggregated, no term is looked up.
 */
final class LeafSearch {
  /** Ranking a smaller leaf costs little more than reading a cached ranking. */
  private static final int MIN_DOCUMENTS_TO_CACHE_RANKING = 2048;

  private final SearchState state;
  private final LeafContext context;
  private final Leaf leaf;
  private final Matcher visibleDocuments;

  private boolean hasLookedUpRanking;
  private boolean isRanked;
  private boolean isCounted;
  private @Nullable LeafExecution execution;
  private boolean isSearchFinished;

  /** Fills the cache after the search, if its text recurs. */
  private @Nullable RankingLoader rankingLoader;

  LeafSearch(SearchState state, LeafContext context) {
    this.state = state;
    this.context = context;
    this.leaf = context.getLeaf();
    this.visibleDocuments = matchVisibleDocuments(leaf, state.scope().partitions());
    this.isSearchFinished = visibleDocuments == Matcher.NONE;
  }

  /** Returns the live documents of {@code partitions} in {@code leaf}. */
  static Matcher matchVisibleDocuments(Leaf leaf, Predicate<PartitionId> partitions) {
    Matcher live = LiveMatcher.matchLive(leaf);
    return partitions == SearchScope.ALL_PARTITIONS
        ? live
        : Conjunction.intersect(live, LiveMatcher.matchPartitions(leaf, partitions));
  }

  /** Does one step, and returns whether the leaf is finished. */
  boolean advance(TimeSlice slice, Scratch scratch) {
    if (isSearchFinished) {
      return rankingLoader == null || rankingLoader.advance(slice, scratch);
    }
    if (execution == null) {
      context.beginRequests(slice, scratch);
      LeafExecution prepared = prepareExecution(scratch);
      if (context.isSuspended()) {
        return false;
      }
      execution = prepared;
    }
    isSearchFinished = execution == null || execution.advance(scratch);
    return isSearchFinished && rankingLoader == null;
  }

  /** Returns the highest score that the leaf's ranker tracked. */
  float getMaxScore() {
    return execution == null ? Scorer.NO_MATCH : execution.getMaxScore();
  }

  /** Returns the execution, or null if the leaf has nothing more to contribute. */
  private @Nullable LeafExecution prepareExecution(Scratch scratch) {
    LeafBinder binder =
        new LeafBinder(context, state.weights(), state.terms(), state.ids(), visibleDocuments);
    QueryPlan query = state.search().getQuery();
    Matcher filter = Matcher.ALL;
    while (query instanceof QueryPlan.Filtered filtered && filter != Matcher.NONE) {
      filter = Conjunction.intersect(filter, binder.bindFilter(filtered));
      query = filtered.query();
    }
    Matcher postFilter = binder.bindMatcher(state.search().getPostFilter());
    if (!hasLookedUpRanking && !context.isSuspended() && filter != Matcher.NONE) {
      hasLookedUpRanking = true;
      applyCachedRanking(query, filter, postFilter, scratch);
    }
    TopHits topHits = isRanked ? null : state.topHits();
    AggregationSet aggregations = state.aggregations();
    if (topHits == null
        && aggregations.isEmpty()
        && (isCounted || state.counter().skipIfPastLimit())) {
      return null;
    }
    Scorer scorer = null;
    if (filter != Matcher.NONE && topHits != null && topHits.getPlan().needsScores()) {
      scorer = binder.bindScorer(removeUncompetitiveClauses(query, topHits), filter);
    } else if (filter != Matcher.NONE) {
      filter = Conjunction.intersect(filter, binder.bindMatcher(query));
    }
    Matcher matches = scorer == null ? filter : Conjunction.intersect(scorer.getMatcher(), filter);
    if (matches == Matcher.NONE && !aggregations.showsEmptyTerms()) {
      return null;
    }
    aggregations.startLeaf(binder);
    LeafRanker ranker = null;
    if (topHits != null) {
      topHits.startLeaf(context);
      Matcher hitFilter = Conjunction.intersect(filter, postFilter, visibleDocuments);
      ranker = new LeafRanker(topHits, leaf, scorer, hitFilter, state.search().getSortedRange());
    }
    return new LeafExecution(
        leaf,
        new LeafExecution.Conditions(visibleDocuments, matches, postFilter),
        ranker,
        state.counter(),
        aggregations);
  }

  private void applyCachedRanking(
      QueryPlan query, Matcher filter, Matcher postFilter, Scratch scratch) {
    RankedMatches.Key key = state.rankingKey();
    TopHits topHits = state.topHits();
    if (key == null
        || topHits == null
        || leaf.isGrowing()
        || leaf.getMaxDocument() < MIN_DOCUMENTS_TO_CACHE_RANKING) {
      return;
    }
    RankedMatches ranking = context.findOptionalValue(key);
    if (ranking == null) {
      if (context.isRecurring(key)) {
        rankingLoader = new RankingLoader(state, query, key, context.createSibling());
      }
      return;
    }
    topHits.startLeaf(context);
    Matcher hitFilter = Conjunction.intersect(filter, postFilter, visibleDocuments);
    isRanked = ranking.offerHits(hitFilter, topHits, scratch);
    if (ranking.isComplete()
        && state.aggregations().isEmpty()
        && state.counter().getRemainingCount() > 0) {
      state.counter().addHits(ranking.countHits(hitFilter, scratch));
      isCounted = true;
    }
  }

  /**
   * Returns a best-clause query without the clauses that cannot reach the threshold, so that their
   * terms are not loaded. Only the ranking may use the result.
   */
  private QueryPlan removeUncompetitiveClauses(QueryPlan query, TopHits topHits) {
    if (!(query instanceof QueryPlan.Max(List<QueryPlan> clauses, float tieBreaker))
        || tieBreaker != 0
        || !topHits.getPlan().isLedByRelevance()
        || !state.aggregations().isEmpty()
        || !state.counter().skipIfPastLimit()) {
      return query;
    }
    List<QueryPlan> competitiveClauses = new ArrayList<>(clauses.size());
    for (QueryPlan clause : clauses) {
      if (clause.computeScoreLimit(state.weights()) >= topHits.getMinCompetitiveScore()) {
        competitiveClauses.add(clause);
      }
    }
    return new QueryPlan.Max(competitiveClauses, 0);
  }
}
