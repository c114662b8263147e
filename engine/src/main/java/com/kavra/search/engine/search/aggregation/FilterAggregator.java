package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.engine.search.result.ValueFormat;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has one bucket for each parent bucket, with the same number. */
final class FilterAggregator extends BucketAggregator {
  private Matcher filter = Matcher.NONE;

  FilterAggregator(
      AggregationPlan plan, BucketBudget budget, @Nullable TermsSelection childSelection) {
    super(plan, budget, childSelection);
  }

  @Override
  void startLeaf(LeafBinder binder) {
    filter = binder.bindMatcher(plan.filter());
    children.startLeaf(binder);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    Arrays.fill(marks, 0, count, 0);
    filter.mark(documents, count, marks, scratch);
    RowBatch rows = openBucketRows(scratch);
    for (int i = 0; i < count; i++) {
      if (marks[i] != 0) {
        ensureBucketCount(parents[i] + 1L);
        rows.addRow(documents[i], parents[i], 0);
      }
    }
    rows.finish();
    scratch.release(marks);
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    BucketLimits.reserveResultBuckets(plan.definition(), 1);
    return new PartialAggregation.Buckets(
        ValueFormat.UNMAPPED,
        0,
        List.of(buildBucket(new SortValue.OfLong(0), parent, isOnlyResult)));
  }
}
