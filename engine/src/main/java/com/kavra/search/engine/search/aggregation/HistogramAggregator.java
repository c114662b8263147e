package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.search.Aggregation;

/** Keys a value by the number of whole intervals from the offset. */
final class HistogramAggregator extends KeyedAggregator {
  private final Aggregation.Histogram definition;
  private final LongKeys keys = new LongKeys();
  private final HistogramRounding rounding;

  HistogramAggregator(AggregationPlan plan, Aggregation.Histogram definition, BucketBudget budget) {
    super(plan, budget);
    this.definition = definition;
    rounding = new HistogramRounding(plan.values(), definition.interval(), definition.offset());
  }

  @Override
  int getKeyId(long value) {
    return keys.getOrAssignId(Double.doubleToRawLongBits(rounding.countIntervals(value)));
  }

  @Override
  SortValue getKey(int keyId) {
    return new SortValue.OfDouble(Double.longBitsToDouble(keys.getKey(keyId)));
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return buildHistogram(parent, definition.minDocCount(), isOnlyResult);
  }
}
