package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.flat.FlatLeaf;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ValueResolver;
import com.kavra.search.engine.search.pass.HitCounter;
import com.kavra.search.engine.search.plan.IdResolver;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryParts;
import com.kavra.search.engine.search.postings.TermResolver;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.rank.RankingQuery;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.CollapsingCollector;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.MaxScoreCollector;
import com.kavra.search.engine.search.sort.SortPlan;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.search.SearchRequest;
import org.jspecify.annotations.Nullable;

/**
 * What the leaves of one search over one snapshot share. Confined to that search.
 *
 * @param collector null if the search returns no hits
 * @param usesSortedPrefixes whether the general executor builds and reads those of terms
 */
record SearchState(
    CompiledSearch search,
    SearchScope scope,
    QueryParts query,
    TermWeight[] weights,
    TermResolver terms,
    IdResolver ids,
    @Nullable HitCollector collector,
    boolean usesSortedPrefixes,
    HitCounter counter,
    AggregationSet aggregations)
    implements FlatLeaf.Binder {

  static SearchState create(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    TermWeight[] weights = search.getWeights().computeWeights(statistics);
    QueryParts query = QueryParts.split(search.getQuery());
    HitCollector collector = createCollector(search, snapshot, scope);
    boolean visitsAllMatches =
        !search.getAggregations().isEmpty()
            || scope.hitCountLimit() == SearchRequest.TRACK_ALL_HITS;
    return new SearchState(
        search,
        scope,
        query,
        weights,
        new TermResolver(snapshot, /* defersPhrases= */ !visitsAllMatches),
        new IdResolver(snapshot, scope.partitions()),
        collector,
        /* usesSortedPrefixes= */ true,
        new HitCounter(
            scope.hitCountLimit(),
            scope.isOnlyResult()
                ? Integer.MAX_VALUE
                : ShardLimits.computeSufficientCount(
                    search.getRequest().trackTotalHitsUpTo(), scope.hitCountLimit())),
        new AggregationSet(search.getAggregations(), scope.terms(), scope.samplesValues()));
  }

  /**
   * Returns the state for the part of one leaf's work that the flat executor has left.
   *
   * @param ranking null if the leaf is ranked
   */
  SearchState selectRemainder(FlatLeaf.@Nullable Remainder ranking, boolean isCounted) {
    // A count needs every clause.
    return new SearchState(
        search,
        scope,
        ranking != null && isCounted ? new QueryParts(ranking.query(), query.filters()) : query,
        weights,
        terms,
        ids,
        ranking == null ? null : ranking.collector(),
        usesSortedPrefixes && !(ranking != null && ranking.hasSortedPrefixes()),
        isCounted ? new HitCounter(SearchRequest.TRACK_NO_HITS) : counter,
        aggregations);
  }

  /** Returns null unless cached rankings can serve the search. */
  @Nullable RankingQuery createRankingQuery() {
    return search.getSort().isPlainRelevance()
        ? RankingQuery.create(query.scored(), weights)
        : null;
  }

  @Override
  public Matcher matchVisibleDocuments(Leaf leaf) {
    return SearchScope.matchVisibleDocuments(leaf, scope.partitions());
  }

  @Override
  public LeafBinder createBinder(LeafContext context, Matcher visibleDocuments) {
    return new LeafBinder(
        context,
        weights,
        terms,
        ids,
        new ValueResolver(estimateRequiredMatchCount()),
        visibleDocuments);
  }

  private int estimateRequiredMatchCount() {
    // Each hit of a page is found by probes, which cost more than a scan.
    int pageCost = collector == null ? 0 : (int) (LeafRanker.KEY_NANOS * collector.getLimit());
    return aggregations.isEmpty() ? Math.max(scope.hitCountLimit(), pageCost) : Integer.MAX_VALUE;
  }

  private static @Nullable HitCollector createCollector(
      CompiledSearch search, EngineSnapshot snapshot, SearchScope scope) {
    int limit = Math.min(scope.hitLimit(), search.getRequest().from() + search.getRequest().size());
    if (limit == 0) {
      return null;
    }
    SortPlan sort =
        scope.snapshotOrdinal() == 0
            ? search.getSort()
            : search.getSort().withSnapshotOrdinal(scope.snapshotOrdinal());
    FieldMapping collapseField = search.getCollapseField();
    HitCollector topHits =
        collapseField != null
            ? new CollapsingCollector(sort, collapseField, limit, search.getIndexId())
            : new TopHits(
                sort, limit, scope.threshold(), search.getIndexId(), snapshot.getLeaves());
    return sort.needsAllScores() ? new MaxScoreCollector(topHits) : topHits;
  }
}
