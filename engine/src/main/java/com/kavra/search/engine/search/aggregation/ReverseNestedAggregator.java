package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.model.search.Aggregation;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Has one bucket with the distinct ancestors of elements. Each bucket receives the elements of one
 * ancestor in a row, so it needs to remember only its last ancestor.
 */
final class ReverseNestedAggregator extends SingleBucketAggregator {
  private ElementJoin join = ElementJoin.createEmpty();

  /** By bucket, its last ancestor plus the {@link #leafBase} at that time. */
  private long[] lastAncestors = {};

  private long leafBase;

  ReverseNestedAggregator(
      AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection selection) {
    super(plan, budget, selection);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    LeafBinder outer = binder.openLevel(((Aggregation.ReverseNested) plan.definition()).path());
    join = binder.joinFrom(outer);
    leafBase += 1L << Integer.SIZE;
    children.startLeaf(outer);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int[] ancestors = scratch.borrowInts();
    int size = 0;
    for (int i = 0; i < count; i++) {
      int ancestor = join.getParent(documents[i]);
      lastAncestors = ArrayUtil.grow(lastAncestors, parents[i] + 1);
      if (lastAncestors[parents[i]] != leafBase + ancestor) {
        lastAncestors[parents[i]] = leafBase + ancestor;
        batchIndexes[size] = i;
        ancestors[size++] = ancestor;
      }
    }
    addDocuments(ancestors, selectParents(parents, batchIndexes, size), size, scratch);
    scratch.release(ancestors);
    scratch.release(batchIndexes);
  }
}
