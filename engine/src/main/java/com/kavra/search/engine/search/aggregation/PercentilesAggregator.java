package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.ValueDistribution;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Collects the distribution of a field's values. */
final class PercentilesAggregator extends Aggregator {
  private final BucketBudget budget;
  private final List<ValueDistribution> distributions = new ArrayList<>();
  private ValueReader reader = ValueReader.createEmpty();
  private IntToLongFunction documentKeys = _ -> 0;

  PercentilesAggregator(AggregationPlan plan, BucketBudget budget) {
    super(plan);
    this.budget = budget;
  }

  @Override
  void startLeaf(LeafBinder binder) {
    reader = plan.values().openReader(binder.getContext());
    documentKeys = binder.getContext().getLeaf()::getTieKey;
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    reader.readValues(documents, parents, count, scratch, this::addValues);
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return getDistribution(parent);
  }

  private void addValues(int[] documents, int[] parents, long[] values, int count) {
    FieldMapping field = plan.values().field();
    long addedBytes = 0;
    for (int i = 0; i < count; i++) {
      ValueDistribution distribution = getDistribution(parents[i]);
      addedBytes -= distribution.getMemoryBytes();
      double value = field.decodeValue(values[i]);
      distribution.addValue(value);
      if (budget.allowsSamples()) {
        distribution.sampleValue(documentKeys.applyAsLong(documents[i]), value);
      }
      addedBytes += distribution.getMemoryBytes();
    }
    CurrentTask.reserveMemory(Math.max(0, addedBytes));
    CurrentTask.releaseMemory(Math.max(0, -addedBytes));
  }

  private ValueDistribution getDistribution(int parent) {
    while (distributions.size() <= parent) {
      budget.addBuckets(1);
      distributions.add(new ValueDistribution(plan.values().format()));
      CurrentTask.reserveMemory(distributions.getLast().getMemoryBytes());
    }
    return distributions.get(parent);
  }
}
