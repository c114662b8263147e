package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.TermsSelection;
import org.jspecify.annotations.Nullable;

/** Has one bucket, which takes the live documents in place of the matching ones. */
final class GlobalAggregator extends SingleBucketAggregator {
  private boolean isLeafCounted;

  GlobalAggregator(AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection selection) {
    super(plan, budget, selection);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    children.startLeaf(binder);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {}

  /** The usual children are filters, which need only their own matches. */
  @Override
  Matcher selectLiveDocuments(Matcher live, int maxDocument) {
    ensureBucketCount(1);
    isLeafCounted = live.isMinimumCountExact();
    if (!isLeafCounted) {
      return live;
    }
    addDocCount(0, live.getMinimumCount(maxDocument));
    return Conjunction.intersect(live, children.matchRelevantDocuments());
  }

  @Override
  void collectLiveDocuments(int[] documents, int count, Scratch scratch) {
    addDocCount(0, isLeafCounted ? 0 : count);
    children.collect(documents, count, scratch);
    super.collectLiveDocuments(documents, count, scratch);
  }
}
