package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.MaxScoreCollector;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One search over the leaves of one snapshot. */
final class SearchExecution implements ResumableTask<QueryResult> {
  private final SearchState state;
  private final CacheSession session;
  private final EngineSnapshot snapshot;

  private int leafIndex;
  private @Nullable LeafSearch leafSearch;

  SearchExecution(SearchState state, SearchCache cache, EngineSnapshot snapshot) {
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
        leafSearch = new LeafSearch(state, session.openLeaf(leafIndex));
      }
      if (leafSearch.advance(slice, scratch)) {

        leafSearch = null;
        leafIndex++;
      }
      if (leafIndex < leafCount && slice.isExpired()) {
        return false;
      }
    }
    return true;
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
