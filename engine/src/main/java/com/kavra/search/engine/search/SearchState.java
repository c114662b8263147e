package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.plan.IdResolver;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.TermResolver;
import com.kavra.search.engine.search.rank.RankedMatches;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.search.SearchRequest;
import org.jspecify.annotations.Nullable;

/**
 * What the leaves of one search over one snapshot share. Confined to that search.
 *
 * @param topHits null if the search returns no hits
 * @param rankingKey null unless cached rankings can serve the search
 */
record SearchState(
    CompiledSearch search,
    SearchScope scope,
    TermWeight[] weights,
    TermResolver terms,
    IdResolver ids,
    @Nullable TopHits topHits,
    RankedMatches.@Nullable Key rankingKey,
    HitCounter counter,
    AggregationSet aggregations) {

  static SearchState create(
      CompiledSearch search, long[] statistics, EngineSnapshot snapshot, SearchScope scope) {
    SearchRequest request = search.getRequest();
    TermWeight[] weights = search.getWeights().computeWeights(statistics);
    int limit = Math.min(scope.hitLimit(), request.from() + request.size());
    QueryPlan scoredQuery = search.getQuery();
    while (scoredQuery instanceof QueryPlan.Filtered filtered) {
      scoredQuery = filtered.query();
    }
    return new SearchState(
        search,
        scope,
        weights,
        new TermResolver(snapshot),
        new IdResolver(snapshot, scope.partitions()),
        limit == 0
            ? null
            : new TopHits(
                search.getSort(),
                limit,
                scope.threshold(),
                search.getIndexId(),
                snapshot.getLeaves()),
        limit > 0 && search.getSort().isPlainRelevance()
            ? RankedMatches.Key.create(scoredQuery, weights)
            : null,
        new HitCounter(scope.hitCountLimit()),
        new AggregationSet(search.getAggregations(), scope.terms()));
  }
}
