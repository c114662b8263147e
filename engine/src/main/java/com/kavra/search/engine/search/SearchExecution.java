package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.aggregation.AggregationSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.LiveMatcher;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.plan.IdResolver;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One search over the leaves of one snapshot. */
final class SearchExecution implements ResumableTask<QueryResult> {
  private final CompiledSearch search;
  private final TermWeight[] weights;
  private final SearchCache cache;
  private final EngineSnapshot snapshot;
  private final SearchScope scope;
  private final IdResolver ids;
  private final @Nullable TopHits topHits;
  private final HitCounter counter;
  private final AggregationSet aggregations;

  private int leafIndex;
  private @Nullable LeafContext context;
  private @Nullable LeafExecution leafExecution;
  private float maxScore = Scorer.NO_MATCH;

  SearchExecution(
      CompiledSearch search,
      long[] statistics,
      SearchCache cache,
      EngineSnapshot snapshot,
      SearchScope scope) {
    SearchRequest request = search.getRequest();
    this.search = search;
    this.weights = search.getWeights().computeWeights(statistics);
    this.cache = cache;
    this.snapshot = snapshot;
    this.scope = scope;
    this.ids = new IdResolver(snapshot, scope.partitions());
    this.topHits =
        request.from() + request.size() == 0
            ? null
            : new TopHits(request, search.getSort(), search.getIndexId(), snapshot.getLeaves());
    this.counter = new HitCounter(scope.hitCountLimit());
    this.aggregations = new AggregationSet(search.getAggregations());
  }

  /** Returns the live documents of {@code partitions} in {@code leaf}. */
  static Matcher matchVisibleDocuments(Leaf leaf, Predicate<PartitionId> partitions) {
    Matcher live = LiveMatcher.matchLive(leaf);
    return partitions == SearchScope.ALL_PARTITIONS
        ? live
        : Conjunction.intersect(live, LiveMatcher.matchPartitions(leaf, partitions));
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    while (leafIndex < snapshot.getLeaves().size()) {
      if (leafExecution == null) {
        context = context != null ? context : new LeafContext(cache, snapshot, leafIndex);
        context.beginRequests(slice);
        leafExecution = bindLeaf(context);
        if (context.isSuspended()) {
          leafExecution = null;
          return false;
        }
      }
      if (leafExecution == null || leafExecution.advance(scratch)) {
        maxScore =
            leafExecution == null ? maxScore : Math.max(maxScore, leafExecution.getMaxScore());
        leafExecution = null;
        context = null;
        leafIndex++;
      }
      if (leafIndex < snapshot.getLeaves().size() && slice.isExpired()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public QueryResult getResult() {
    List<RankedHit> hits = topHits == null ? List.of() : topHits.finish();
    float highestScore = maxScore == Scorer.NO_MATCH ? Float.NaN : maxScore;
    if (!hits.isEmpty() && search.getSort().isLedByRelevance()) {
      highestScore = hits.getFirst().score();
    }
    return new QueryResult(
        counter.getCount(),
        counter.isExact(),
        highestScore,
        hits,
        aggregations.build(scope.isOnlyResult()));
  }

  /** Returns the execution in a leaf, or null if the leaf has nothing to contribute. */
  private @Nullable LeafExecution bindLeaf(LeafContext leafContext) {
    Leaf leaf = leafContext.getLeaf();
    Matcher visibleDocuments = matchVisibleDocuments(leaf, scope.partitions());
    if (visibleDocuments == Matcher.NONE) {
      return null;
    }
    LeafBinder binder = new LeafBinder(leafContext, weights, ids, visibleDocuments);
    QueryPlan query = search.getQuery();
    Matcher filter = Matcher.ALL;
    while (query instanceof QueryPlan.Filtered filtered && filter != Matcher.NONE) {
      filter = Conjunction.intersect(filter, binder.bindFilter(filtered));
      query = filtered.query();
    }
    Scorer scorer = null;
    if (filter != Matcher.NONE && topHits != null && search.getSort().needsScores()) {
      scorer = binder.bindScorer(query, filter);
    } else if (filter != Matcher.NONE) {
      filter = Conjunction.intersect(filter, binder.bindMatcher(query));
    }
    Matcher matches = scorer == null ? filter : Conjunction.intersect(scorer.getMatcher(), filter);
    if (matches == Matcher.NONE && !aggregations.showsEmptyTerms()) {
      return null;
    }
    Matcher postFilter = binder.bindMatcher(search.getPostFilter());
    aggregations.startLeaf(binder);
    LeafRanker ranker = null;
    if (topHits != null) {
      topHits.startLeaf(leafContext);
      Matcher hitFilter = Conjunction.intersect(filter, postFilter, visibleDocuments);
      ranker = new LeafRanker(search, topHits, scorer, hitFilter, leaf.getMaxDocument());
    }
    return new LeafExecution(
        leaf, visibleDocuments, matches, postFilter, ranker, counter, aggregations);
  }
}
