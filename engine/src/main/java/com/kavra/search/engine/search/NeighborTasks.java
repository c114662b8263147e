package com.kavra.search.engine.search;

import com.google.common.collect.Iterables;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.match.ValueResolver;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.neighbor.NeighborSearch;
import com.kavra.search.engine.search.plan.IdResolver;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.TermResolver;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.function.Predicate;

/** Binds the steps of a {@code knn} query to the leaves of one snapshot. */
record NeighborTasks(
    SearchCache cache, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
  /** Receives a leaf whose context is never suspended. */
  private interface LeafVisitor {
    void visitLeaf(LeafBinder binder, Matcher visibleDocuments);
  }

  List<Neighbor> findNeighbors(NeighborQuery query) {
    NeighborSearch search = new NeighborSearch(query);
    visitLeaves(new ValueResolver(Integer.MAX_VALUE), search::addLeaf);
    return search.findNeighbors();
  }

  /**
   * Throws a version conflict if a neighbor of {@code plan} in the searched partitions has lost its
   * vector or left the filter since it was selected. The coordinator then selects again.
   */
  void checkNeighbors(QueryPlan.Neighbors plan) {

    int[] missingCount = {0};
    for (Neighbor neighbor : plan.definition().neighbors()) {
      PartitionId partition = PartitionId.fromOrdinal(neighbor.partitionOrdinal());
      if (partitions.test(partition)
          && Iterables.any(
              snapshot.getLeaves(), leaf -> leaf.getPartitions().contains(partition))) {
        missingCount[0] += neighbor.matches().size();
      }
    }
    if (missingCount[0] == 0) {
      return;
    }
    visitLeaves(
        ValueResolver.FOR_HITS,
        (binder, visibleDocuments) -> {
          LeafBinder levelBinder =
              binder.openLevel(binder.getContext().getLeaf().getLevels().getLevel(plan.field()));
          Leaf leaf = levelBinder.getContext().getLeaf();
          Matcher matches =
              Conjunction.intersect(
                  levelBinder.bindMatcher(plan),
                  ParentMatcher.matchInLevel(visibleDocuments, leaf));
          missingCount[0] -=
              matches.count(BlockSet.coverLeaf(leaf.getMaxDocument()), Scratch.getForThread());
        });
    if (missingCount[0] > 0) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "a neighbor in [%s] has changed since it was selected", plan.field().name());
    }
  }

  private void visitLeaves(ValueResolver values, LeafVisitor visitor) {
    Scratch scratch = Scratch.acquireForThread();
    CacheSession session = new CacheSession(cache, snapshot);
    TermResolver terms = new TermResolver(snapshot, /* defersPhrases= */ true);
    IdResolver ids = new IdResolver(snapshot, partitions);
    for (int leafIndex = 0; leafIndex < snapshot.getLeaves().size(); leafIndex++) {
      LeafContext context = session.openLeaf(leafIndex);
      var _ = context.resumeLoading(TimeSlice.PREEMPTIBLE, scratch);
      Matcher visibleDocuments = PartitionDocuments.matchVisibleDocuments(context, partitions);
      visitor.visitLeaf(
          new LeafBinder(context, new TermWeight[0], terms, ids, values, visibleDocuments),
          visibleDocuments);
    }
  }
}
