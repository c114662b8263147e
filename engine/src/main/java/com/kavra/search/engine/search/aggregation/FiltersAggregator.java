package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.match.Complement;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.List;

/**
 * Has, for each parent bucket, one bucket for each filter and perhaps one for the other documents.
 */
final class FiltersAggregator extends BucketAggregator {
  private final List<QueryPlan> filters;
  private final int bucketsPerParent;
  private final Matcher[] matchers;

  FiltersAggregator(
      AggregationPlan plan, List<QueryPlan> filters, int bucketsPerParent, BucketBudget budget) {
    super(plan, budget);
    this.filters = filters;
    this.bucketsPerParent = bucketsPerParent;
    this.matchers = new Matcher[bucketsPerParent];
  }

  @Override
  void startLeaf(LeafBinder binder) {
    for (int i = 0; i < matchers.length; i++) {
      matchers[i] =
          i < filters.size()
              ? binder.bindMatcher(filters.get(i))
              : Complement.negate(Disjunction.unite(Arrays.copyOf(matchers, i)));
    }
    children.startLeaf(binder);
  }

  @Override
  Matcher matchRelevantDocuments() {
    return Disjunction.unite(matchers.clone());
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    RowBatch rows = openBucketRows(scratch);
    for (int index = 0; index < matchers.length; index++) {
      CurrentTask.pollPreemption();
      Arrays.fill(marks, 0, count, 0);
      matchers[index].mark(documents, count, marks, scratch);
      for (int i = 0; i < count; i++) {
        if (marks[i] != 0) {
          ensureBucketCount((parents[i] + 1L) * bucketsPerParent);
          rows.addRow(documents[i], parents[i] * bucketsPerParent + index, 0);
        }
      }
    }
    rows.finish();
    scratch.release(marks);
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return buildIndexedBuckets(parent, bucketsPerParent, isOnlyResult);
  }
}
