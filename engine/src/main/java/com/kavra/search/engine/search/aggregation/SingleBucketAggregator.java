package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.TermsSelection;
import org.jspecify.annotations.Nullable;

/**
 * Has one bucket for each parent bucket, with the same number. At the top level its children
 * therefore get {@link AggregationSet#ROOT_PARENTS}, and take the same fast paths as its siblings.
 */
abstract class SingleBucketAggregator extends BucketAggregator {
  SingleBucketAggregator(
      AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection selection) {
    super(plan, budget, selection == null ? null : selection.selectChildren());
  }

  /** Counts {@code documents} in their {@code buckets}, and passes them to the children. */
  final void addDocuments(int[] documents, int[] buckets, int count, Scratch scratch) {
    if (buckets == AggregationSet.ROOT_PARENTS) {
      ensureBucketCount(1);
      addDocCount(0, count);
    } else {
      for (int i = 0; i < count; i++) {
        ensureBucketCount(buckets[i] + 1L);
        addDocCount(buckets[i], 1);
      }
    }
    if (count > 0) {
      children.collect(documents, buckets, count, scratch);
    }
  }

  /** Returns the elements of {@code parents} at {@code batchIndexes}, which it may overwrite. */
  static int[] selectParents(int[] parents, int[] batchIndexes, int count) {
    if (parents == AggregationSet.ROOT_PARENTS) {
      return parents;
    }
    for (int i = 0; i < count; i++) {
      batchIndexes[i] = parents[batchIndexes[i]];
    }
    return batchIndexes;
  }

  @Override
  final boolean finishLeaf() {
    return children.finishLeaf();
  }

  @Override
  final PartialAggregation build(int parent, boolean isOnlyResult) {
    return buildIndexedBuckets(parent, 1, isOnlyResult);
  }
}
