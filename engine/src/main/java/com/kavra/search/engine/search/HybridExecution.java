package com.kavra.search.engine.search;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.kavra.search.engine.search.result.HybridRankings;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.model.search.Hybrid;
import com.kavra.search.model.search.SearchRequest;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Runs the parts of a hybrid search on one snapshot: the union of its queries for the total and the
 * aggregations, and then each ranking.
 *
 * @param executor starts one part
 * @param groupReader appends the key of its collapsed group to each hit
 */
public record HybridExecution(
    BiFunction<CompiledSearch, SearchScope, ResumableTask<QueryResult>> executor,
    UnaryOperator<List<RankedHit>> groupReader) {

  /** Returns whether {@code scope} needs the rankings of {@code search}, and not only the union. */
  public static boolean needsRankings(CompiledSearch search, SearchScope scope) {
    Hybrid hybrid = search.getRequest().hybrid();
    return hybrid != null && scope.hitLimit() > 0;
  }

  /** Returns the task whose hits are {@link HybridRankings}. */
  public ResumableTask<QueryResult> startSearch(CompiledSearch search, SearchScope scope) {
    ResumableTask<QueryResult> task =
        executor.apply(
            search,
            new SearchScope(
                scope.partitions(),
                scope.hitCountLimit(),
                scope.isOnlyResult(),
                /* hitLimit= */ 0,
                /* threshold= */ null,
                scope.terms(),
                scope.snapshotOrdinal(),
                scope.samplesValues()));
    SearchScope rankingScope =
        new SearchScope(scope.partitions(), SearchRequest.TRACK_NO_HITS, /* isOnlyResult= */ false);
    for (int i = 0; i < search.getRankings().size(); i++) {
      int rankingIndex = i;
      CompiledSearch ranking = search.getRankings().get(i);
      boolean lacksGroups = search.getCollapseField() != null && ranking.getCollapseField() == null;
      task =
          task.thenRun(
              result ->
                  executor
                      .apply(ranking, rankingScope)
                      .mapResult(
                          ranked ->
                              appendRanking(
                                  result,
                                  rankingIndex,
                                  lacksGroups ? groupReader.apply(ranked.hits()) : ranked.hits())));
    }
    return task;
  }

  private static QueryResult appendRanking(
      QueryResult result, int rankingIndex, List<RankedHit> hits) {
    return result.withHits(
        ImmutableList.copyOf(
            Iterables.concat(result.hits(), HybridRankings.labelHits(rankingIndex, hits))));
  }
}
