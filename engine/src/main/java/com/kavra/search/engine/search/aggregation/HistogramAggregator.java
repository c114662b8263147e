package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.search.Aggregation;

/** Keys a value by the number of whole intervals from the offset. */
final class HistogramAggregator extends KeyedAggregator {
  private final Aggregation.Histogram definition;
  private final LongKeys keys = new LongKeys();

  HistogramAggregator(AggregationPlan plan, Aggregation.Histogram definition, BucketBudget budget) {
    super(plan, budget);
    this.definition = definition;
  }

  @Override
  int getKeyId(long value) {
    FieldMapping field = plan.values().field();
    double number = field.decodeValue(value);
    if (field.type() == FieldType.SCALED_FLOAT) {
      // OpenSearch multiplies by the inverse. The two results differ only by rounding, and the
      // lower one can fall below the bucket that the value starts.
      number = Math.max(number, value * (1 / field.getScalingFactor()));
    }
    // Adding 0 turns -0 into 0.
    double intervalCount = Math.floor((number - definition.offset()) / definition.interval()) + 0.0;
    return keys.getOrAssignId(Double.doubleToRawLongBits(intervalCount));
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
