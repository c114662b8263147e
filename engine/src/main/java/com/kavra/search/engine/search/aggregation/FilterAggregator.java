package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.TermsSelection;
import org.jspecify.annotations.Nullable;

/** Has one bucket with the documents that match a filter. */
final class FilterAggregator extends SingleBucketAggregator {
  private final QueryPlan filter;
  private Matcher matcher = Matcher.NONE;

  FilterAggregator(
      AggregationPlan plan,
      QueryPlan filter,
      BucketBudget budget,
      @Nullable TermsSelection selection) {
    super(plan, budget, selection);
    this.filter = filter;
  }

  @Override
  void startLeaf(LeafBinder binder) {
    matcher = binder.bindMatcher(filter);
    children.startLeaf(binder);
  }

  @Override
  Matcher matchRelevantDocuments() {
    return matcher;
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int[] matches = scratch.borrowInts();
    int matchCount = matcher.findMatches(documents, count, batchIndexes, scratch);
    for (int i = 0; i < matchCount; i++) {
      matches[i] = documents[batchIndexes[i]];
    }
    addDocuments(matches, selectParents(parents, batchIndexes, matchCount), matchCount, scratch);
    scratch.release(matches);
    scratch.release(batchIndexes);
  }
}
