package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.ValueSummary;
import com.kavra.search.model.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the count, sum and extremes of a field's values. */
final class MetricAggregator extends Aggregator {
  private final BucketBudget budget;
  private final List<@Nullable ValueSummary> summaries = new ArrayList<>();
  private ValueReader reader = ValueReader.createEmpty();

  MetricAggregator(AggregationPlan plan, BucketBudget budget) {
    super(plan);
    this.budget = budget;
  }

  @Override
  void startLeaf(LeafBinder binder) {
    reader = plan.values().openReader(binder.getContext());
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {
    reader.readValues(
        documents,
        parents,
        count,
        scratch,
        (_, valueParents, values, valueCount) -> {
          int start = 0;
          while (start < valueCount) {
            int end = start + 1;
            while (end < valueCount && valueParents[end] == valueParents[start]) {
              end++;
            }
            addValues(valueParents[start], values, start, end);
            start = end;
          }
        });
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return new PartialAggregation.Metric(plan.values().format(), getSummary(parent));
  }

  private void addValues(int parent, long[] values, int start, int end) {
    FieldMapping field = plan.values().field();
    ValueSummary summary = getSummary(parent);
    double sum = summary.roundedSum();
    double sumError = summary.sumError();
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      double value = field.decodeValue(values[i]);
      double newSum = sum + value;
      sumError += ValueSummary.computeSumError(sum, value, newSum);
      sum = newSum;
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    while (summaries.size() <= parent) {
      budget.addBuckets(1);
      summaries.add(null);
    }
    long count = summary.count() + end - start;
    summaries.set(
        parent,
        field.type().isNumeric()
            ? new ValueSummary(
                count,
                sum,
                sumError,
                Math.min(summary.minimum(), field.decodeValue(minimum)),
                Math.max(summary.maximum(), field.decodeValue(maximum)))
            : new ValueSummary(count, 0, 0, summary.minimum(), summary.maximum()));
  }

  private ValueSummary getSummary(int parent) {
    return Objects.requireNonNullElse(
        parent < summaries.size() ? summaries.get(parent) : null, ValueSummary.EMPTY);
  }
}
