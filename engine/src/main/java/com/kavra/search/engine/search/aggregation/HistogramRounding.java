package com.kavra.search.engine.search.aggregation;

import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import java.math.BigDecimal;

/** Assigns the values of a field to the buckets of a histogram. Immutable. */
final class HistogramRounding {
  private final FieldValues values;
  private final double requestedInterval;
  private final double requestedOffset;

  /** Whether the following are in the encoded units of a scaled_float, where 0.05 is exactly 5. */
  private final boolean usesEncodedUnits;

  private final double interval;
  private final double offset;

  HistogramRounding(FieldValues values, double interval, double offset) {
    this.values = values;
    this.requestedInterval = interval;
    this.requestedOffset = offset;
    FieldMapping field = values.storedField();
    this.usesEncodedUnits = field.type() == FieldType.SCALED_FLOAT;
    this.interval = usesEncodedUnits ? toEncodedUnits(interval, field) : interval;
    this.offset = usesEncodedUnits ? toEncodedUnits(offset, field) : offset;
  }

  /** Returns the number of whole intervals from the offset to the encoded {@code value}. */
  double countIntervals(long value) {
    double number = usesEncodedUnits ? readEncodedUnits(value) : values.field().decodeValue(value);
    boolean roundsBounds =
        usesEncodedUnits && interval >= 1 && Math.rint(number) == number && Math.ulp(number) < 1;
    // Adding 0 turns -0 into 0.
    return (roundsBounds ? countRoundedIntervals(number) : Math.floor((number - offset) / interval))
        + 0.0;
  }

  /**
   * A range query rounds its bounds to whole units, so the last key that rounds to at most {@code
   * units} starts the bucket. At half a unit, the key's floating-point error decides.
   */
  private double countRoundedIntervals(double units) {
    double nearestCount = Math.rint((units + 0.5 - offset) / interval);
    double key = nearestCount * requestedInterval + requestedOffset;
    return Math.round(key * values.storedField().getScalingFactor()) <= units
        ? nearestCount
        : nearestCount - 1;
  }

  /** A {@code missing} between two units makes every value a double. Only it keeps its fraction. */
  private double readEncodedUnits(long value) {
    if (values.field().type() == FieldType.SCALED_FLOAT) {
      return (double) value;
    }
    double number = values.field().decodeValue(value);
    double units = number * values.storedField().getScalingFactor();
    return values.storedField().roundToPrecision(number) == number ? Math.rint(units) : units;
  }

  private static double toEncodedUnits(double number, FieldMapping field) {
    return Double.isFinite(number)
        ? BigDecimal.valueOf(number)
            .multiply(BigDecimal.valueOf(field.getScalingFactor()))
            .doubleValue()
        : number;
  }
}
