package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.flat.FlatLeaf;
import com.kavra.search.engine.search.flat.FlatQuery;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.MaxScoreCollector;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search over the leaves of one snapshot. In each leaf the flat executor does what it can, and
 * the general executor the rest.
 */
final class SearchExecution implements ResumableTask<QueryResult> {
  private final SearchState state;
  private final CacheSession session;
  private final EngineSnapshot snapshot;

  private final @Nullable FlatQuery flatQuery;
  private final ExecutorCounters counters;

  private int leafIndex;
  private @Nullable LeafSearch leafSearch;

  /** Creates a search that only the general executor runs if {@code flatQuery} is null. */
  SearchExecution(
      SearchState state,
      @Nullable FlatQuery flatQuery,
      SearchCache cache,
      EngineSnapshot snapshot,
      ExecutorCounters counters) {
    this.flatQuery = flatQuery;
    this.counters = counters;
    this.state = state;
    this.session = new CacheSession(cache, snapshot);
    this.snapshot = snapshot;
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    int leafCount = snapshot.getLeaves().size();
    while (leafIndex < leafCount) {
      if (leafSearch == null) {
        leafSearch = startLeaf(session.openLeaf(leafIndex), scratch);
      }
      if (leafSearch == null || leafSearch.advance(slice, scratch)) {
        leafSearch = null;
        leafIndex++;
      }
      if (leafIndex < leafCount && slice.isExpired()) {
        return false;
      }
    }
    return true;
  }

  /** Runs the flat executor, and returns the search that remains for the general one, if any. */
  private @Nullable LeafSearch startLeaf(LeafContext context, Scratch scratch) {
    if (flatQuery == null) {
      counters.generalLeaves().increment();
      return new LeafSearch(state, context);
    }
    boolean _ = context.resumeLoading(TimeSlice.PREEMPTIBLE, scratch);
    FlatLeaf flat = new FlatLeaf(flatQuery, state.weights(), state, context);
    FlatLeaf.Remainder ranking =
        state.collector() == null ? null : flat.rankHits(state.collector(), scratch);
    boolean isCounted =
        state.counter().skipIfPastLimit() || flat.tryCountHits(state.counter(), scratch);
    if (ranking == null && isCounted) {
      counters.flatLeaves().increment();
      return null;
    }
    counters.generalLeaves().increment();
    return new LeafSearch(state.selectRemainder(ranking, isCounted), context);
  }

  @Override
  public QueryResult getResult() {
    HitCollector collector = state.collector();
    List<RankedHit> hits = collector == null ? List.of() : collector.finish();
    float highestScore =
        collector instanceof MaxScoreCollector tracker ? tracker.getMaxScore() : Float.NaN;
    if (!hits.isEmpty() && state.search().getSort().isLedByRelevance()) {
      highestScore = hits.getFirst().score();
    }
    return new QueryResult(
        state.counter().getCount(),
        state.counter().isExact(),
        highestScore,
        hits,
        state.aggregations().build(state.scope().isOnlyResult()));
  }
}
