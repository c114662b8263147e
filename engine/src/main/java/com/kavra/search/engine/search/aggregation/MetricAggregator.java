package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.PreciseSum;
import com.kavra.search.engine.search.result.ValueSummary;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.search.Aggregation;
import java.util.ArrayList;
import java.util.List;

/** Computes the count, sum and extremes of a field's values. */
final class MetricAggregator extends Aggregator {
  private final BucketBudget budget;
  private final boolean sumsSquares;
  private final List<Accumulator> accumulators = new ArrayList<>();
  private ValueReader reader = ValueReader.createEmpty();

  /** The mutable form of a {@link ValueSummary}, with encoded extremes. */
  private static final class Accumulator {
    long count;
    double sum;
    double sumError;
    PreciseSum sumOfSquares = PreciseSum.ZERO;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
  }

  MetricAggregator(AggregationPlan plan, BucketBudget budget) {
    super(plan);
    this.sumsSquares =
        ((Aggregation.Metric) plan.definition()).type() == Aggregation.MetricType.EXTENDED_STATS;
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
    while (accumulators.size() <= parent) {
      budget.addBuckets(1);
      accumulators.add(new Accumulator());
    }
    Accumulator state = accumulators.get(parent);
    double sum = state.sum;
    double sumError = state.sumError;
    long minimum = state.minimum;
    long maximum = state.maximum;
    for (int i = start; i < end; i++) {
      double value = field.decodeValue(values[i]);
      double newSum = sum + value;
      sumError += PreciseSum.computeError(sum, value, newSum);
      sum = newSum;
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    for (int i = start; sumsSquares && i < end; i++) {
      double value = field.decodeValue(values[i]);
      state.sumOfSquares = state.sumOfSquares.add(new PreciseSum(value * value, 0));
    }
    state.count += end - start;
    state.sum = sum;
    state.sumError = sumError;
    state.minimum = minimum;
    state.maximum = maximum;
  }

  private ValueSummary getSummary(int parent) {
    FieldMapping field = plan.values().field();
    Accumulator state = parent < accumulators.size() ? accumulators.get(parent) : new Accumulator();
    return state.count == 0 || !field.type().isNumeric()
        ? ValueSummary.ofCount(state.count)
        : new ValueSummary(
            state.count,
            new PreciseSum(state.sum, state.sumError),
            state.sumOfSquares,
            field.decodeValue(state.minimum),
            field.decodeValue(state.maximum));
  }
}
