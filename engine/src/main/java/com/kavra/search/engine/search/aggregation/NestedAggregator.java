package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.search.Aggregation;
import org.jspecify.annotations.Nullable;

/** Has one bucket with the elements that the documents have at a nested path. */
final class NestedAggregator extends SingleBucketAggregator {
  private ElementJoin join = ElementJoin.createEmpty();

  NestedAggregator(AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection selection) {
    super(plan, budget, selection);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    LeafBinder inner = binder.openLevel(((Aggregation.Nested) plan.definition()).path());
    join = inner.joinFrom(binder);
    children.startLeaf(inner);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    join.visitElements(
        documents,
        count,
        scratch,
        (elements, batchIndexes, size) ->
            addDocuments(elements, selectParents(parents, batchIndexes, size), size, scratch));
  }
}
