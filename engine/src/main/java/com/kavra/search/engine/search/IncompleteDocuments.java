package com.kavra.search.engine.search;

import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.aggregation.AggregationPlan;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.Objects;

/** Decides whether the documents that a replica has not fully indexed can affect a search. */
record IncompleteDocuments(EngineSnapshot snapshot, SearchCache cache) {
  /** Returns whether {@code scope}, or a clause on a complete field, excludes each of them. */
  boolean areExcludedFrom(CompiledSearch search, SearchScope scope) {
    return !AggregationPlan.readsAllDocuments(search.getAggregations())
        && snapshot.getIncompleteDocumentIds().stream()
            .map(id -> snapshot.find(id, scope.partitions()))
            .filter(Objects::nonNull)
            .noneMatch(
                address ->
                    mayMatch(search.getQuery().removeFunctions(/* isSuperset= */ true), address));
  }

  private boolean mayMatch(QueryPlan plan, DocumentAddress address) {
    return switch (plan) {
      case QueryPlan.Sum sum when !sum.required().isEmpty() ->
          sum.required().stream().allMatch(clause -> mayMatch(clause, address));
      case QueryPlan.Filtered filtered ->
          mayMatch(filtered.query(), address)
              && filtered.filters().stream().allMatch(clause -> mayMatch(clause, address))
              && filtered.exclusions().stream()
                  .noneMatch(
                      clause -> matchDocument(clause, address, /* resultIfUnknown= */ false));
      default -> matchDocument(plan, address, /* resultIfUnknown= */ true);
    };
  }

  private boolean matchDocument(QueryPlan plan, DocumentAddress address, boolean resultIfUnknown) {
    CurrentTask.pollPreemption();
    Scratch scratch = Scratch.acquireForThread();
    LeafContext context = new CacheSession(cache, snapshot).openLeaf(address.leafIndex());
    var _ = context.resumeLoading(TimeSlice.PREEMPTIBLE, scratch);
    try {
      int[] documents = scratch.borrowInts();
      documents[0] = address.document();
      return LeafBinder.createForHits(context, new TermWeight[0])
              .bindMatcher(plan)
              .retain(documents, 1, scratch)
          > 0;
    } catch (KavraException e) {
      if (e.getType() != ErrorType.UNAVAILABLE) {
        throw e;
      }
      return resultIfUnknown;
    }
  }
}
