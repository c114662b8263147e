package com.kavra.search.cluster.search.query;

import com.google.common.collect.Lists;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the results of all nodes, one in each step. The source ordinal of a merged hit names its
 * result and its index there.
 */
final class ReplyMerge implements ResumableTask<QueryResult> {
  /** Enough for {@link SearchRequest#MAX_RESULT_WINDOW} hits. */
  private static final int HIT_INDEX_BITS = 18;

  private final SearchRequest request;
  private final ResultMerger merger;
  private final List<QueryResult> results;
  private @Nullable QueryResult merged;
  private int mergedCount;

  ReplyMerge(SearchRequest request, List<NodeResult> nodeResults) {
    this.request = request;
    merger = new ResultMerger(request);
    results =
        new ArrayList<>(Lists.transform(nodeResults, result -> result.getPartialResult().result()));
  }

  static int getResultIndex(RankedHit mergedHit) {
    return mergedHit.sourceOrdinal() >>> HIT_INDEX_BITS;
  }

  static int getHitIndex(RankedHit mergedHit) {
    return mergedHit.sourceOrdinal() & ((1 << HIT_INDEX_BITS) - 1);
  }

  /**
   * Adds {@code resultIndex} to the hits in aggregations, whose hit index is their ordinal on the
   * node.
   */
  static QueryResult labelAggregatedHits(
      SearchRequest request, QueryResult result, int resultIndex) {
    return result.mapAggregatedOrdinals(
        request, ordinal -> resultIndex << HIT_INDEX_BITS | ordinal);
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (mergedCount < results.size()) {
      int[] nextOrdinal = {mergedCount << HIT_INDEX_BITS};
      QueryResult next =
          labelAggregatedHits(request, results.get(mergedCount), mergedCount)
              .mapSourceOrdinals(_ -> nextOrdinal[0]++);
      mergedCount++;
      merged = merged == null ? next : merger.merge(merged, next);
      if (slice.isExpired()) {
        break;
      }
    }
    return mergedCount == results.size();
  }

  @Override
  public QueryResult getResult() {
    return merged == null ? merger.createEmptyResult() : merged;
  }
}
