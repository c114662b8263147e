package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.search.Aggregation;
import java.math.BigDecimal;

/** Keys a value by the number of whole intervals from the offset. */
final class HistogramAggregator extends KeyedAggregator {
  private final Aggregation.Histogram definition;
  private final LongKeys keys = new LongKeys();

  /** Whether the following are in the encoded units of a scaled_float, where 0.05 is exactly 5. */
  private final boolean usesEncodedUnits;

  private final double interval;
  private final double offset;

  HistogramAggregator(
      AggregationPlan plan,
      Aggregation.Histogram definition,
      BucketBudget budget,
      FeatureVersion version) {
    super(plan, budget);
    this.definition = definition;
    FieldMapping field = plan.values().storedField();
    usesEncodedUnits =
        field.type() == FieldType.SCALED_FLOAT && version.isAtLeast(FeatureVersion.V4);
    interval =
        usesEncodedUnits ? toEncodedUnits(definition.interval(), field) : definition.interval();
    offset = usesEncodedUnits ? toEncodedUnits(definition.offset(), field) : definition.offset();
  }

  @Override
  int getKeyId(long value) {
    double number = usesEncodedUnits ? readEncodedUnits(value) : decodeValue(value);
    boolean roundsBounds =
        usesEncodedUnits && interval >= 1 && Math.rint(number) == number && Math.ulp(number) < 1;
    // Adding 0 turns -0 into 0.
    double intervalCount =
        (roundsBounds ? countRoundedIntervals(number) : Math.floor((number - offset) / interval))
            + 0.0;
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

  /**
   * A range query rounds its bounds to whole units, so the last key that rounds to at most {@code
   * units} starts the bucket. At half a unit, the key's floating-point error decides.
   */
  private double countRoundedIntervals(double units) {
    double nearestCount = Math.rint((units + 0.5 - offset) / interval);
    double key = nearestCount * definition.interval() + definition.offset();
    return Math.round(key * plan.values().storedField().getScalingFactor()) <= units
        ? nearestCount
        : nearestCount - 1;
  }

  /** A {@code missing} between two units makes every value a double. Only it keeps its fraction. */
  private double readEncodedUnits(long value) {
    FieldValues values = plan.values();
    if (values.field().type() == FieldType.SCALED_FLOAT) {
      return (double) value;
    }
    double number = values.field().decodeValue(value);
    double units = number * values.storedField().getScalingFactor();
    return values.storedField().roundToPrecision(number) == number ? Math.rint(units) : units;
  }

  private double decodeValue(long value) {
    FieldMapping field = plan.values().field();
    double number = field.decodeValue(value);
    // Version 3 takes the higher of the quotient and OpenSearch's product with the inverse.
    return field.type() == FieldType.SCALED_FLOAT
        ? Math.max(number, value * (1 / field.getScalingFactor()))
        : number;
  }

  private static double toEncodedUnits(double number, FieldMapping field) {
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number)
            .multiply(BigDecimal.valueOf(field.getScalingFactor()))
            .doubleValue()
        : number;
  }
}
