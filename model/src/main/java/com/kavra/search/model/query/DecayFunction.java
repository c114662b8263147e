package com.kavra.search.model.query;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import com.kavra.search.model.mapping.ColumnHandler;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Falls from 1 with the distance of a value from {@code origin}: it is 1 up to {@code offset}, and
 * {@code decay} at {@code scale} beyond that.
 *
 * @param origin like the two distances, a number once {@link #resolve} has been called
 * @param center for a geo_point field, the point whose distance in metres is the value
 */
public record DecayFunction(
    String field,
    Shape shape,
    Scalar origin,
    Scalar scale,
    Scalar offset,
    double decay,
    MultiValueMode mode,
    @Nullable GeoPoint center)
    implements ValueFunction {
  /** The curve. */
  public enum Shape {
    GAUSS,
    EXP,
    LINEAR
  }

  /** How the distances of a document's values are combined. */
  public enum MultiValueMode {
    MIN,
    MAX,
    AVG,
    SUM
  }

  /** Reads the body of the function called {@code name}. */
  static DecayFunction read(JsonCursor cursor, String name) {
    Shape shape = Shape.valueOf(name.toUpperCase(Locale.ROOT));
    MultiValueMode mode = MultiValueMode.MIN;
    DecayFunction curve = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("multi_value_mode")) {
        mode = cursor.readEnum(MultiValueMode.values());
      } else if (curve == null) {
        curve = readCurve(cursor, key, shape);
      } else {
        throw QueryParser.rejectSecondField(name, curve.field, key);
      }
    }
    curve = require(curve, name, "a field");
    return new DecayFunction(
        curve.field, shape, curve.origin, curve.scale, curve.offset, curve.decay, mode, null);
  }

  /** Returns this function with dates and durations in milliseconds, or throws a 400. */
  public DecayFunction resolve(FieldMapping mapped, long nowMillis) {
    ColumnHandler handler = mapped.getColumnHandler();
    try {
      double originValue = handler.parseDecayOrigin(mapped, origin.asText(), nowMillis);
      double length = handler.parseDecayDistance(field, scale.asText());
      double margin = handler.parseDecayDistance(field, offset.asText());
      checkArgument(
          length > 0 && margin >= 0 && Double.isFinite(originValue + length + margin),
          "[scale] must be positive, and [offset] at least 0");
      return new DecayFunction(
          field,
          shape,
          new Scalar.Decimal(originValue),
          new Scalar.Decimal(length),
          new Scalar.Decimal(margin),
          decay,
          mode,
          mapped.type() == FieldType.GEO_POINT
              ? GeoPointParser.parsePoint(origin.asText()).checkRange()
              : null);
    } catch (IllegalArgumentException e) {
      throw ErrorType.INVALID_QUERY.createException(
          "invalid [origin], [scale] or [offset] for field [%s]: %s", field, e.getMessage());
    }
  }

  @Override
  public Double computeMissingResult() {
    return 1.0;
  }

  @Override
  public double computeResult(double value) {
    return applyCurve(computeDistance(value));
  }

  /** Returns the result for a document with several values. */
  public double combineValues(DoubleStream values) {
    DoubleSummaryStatistics distances = values.map(this::computeDistance).summaryStatistics();
    return applyCurve(
        switch (mode) {
          case MIN -> distances.getMin();
          case MAX -> distances.getMax();
          case AVG -> distances.getAverage();
          case SUM -> distances.getSum();
        });
  }

  @Override
  public double computeMaxResult(double minValue, double maxValue) {
    return computeResult(Math.max(minValue, Math.min(getNumber(origin), maxValue)));
  }

  private double computeDistance(double value) {
    return Math.max(0, Math.abs(value - getNumber(origin)) - getNumber(offset));
  }

  private double applyCurve(double distance) {
    double scaled = distance / getNumber(scale);
    return switch (shape) {
      case GAUSS -> Math.pow(decay, scaled * scaled);
      case EXP -> Math.pow(decay, scaled);
      case LINEAR -> Math.max(0, 1 - scaled * (1 - decay));
    };
  }

  private static double getNumber(Scalar resolved) {
    return ((Scalar.Decimal) resolved).value();
  }

  private static DecayFunction readCurve(JsonCursor cursor, String field, Shape shape) {
    Scalar origin = new Scalar.Text("now");
    Scalar scale = null;
    Scalar offset = new Scalar.Integral(0);
    double decay = 0.5;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "origin" ->
            origin =
                cursor.isObject() || cursor.isArray()
                    ? new Scalar.Text(cursor.readWithParser("origin", GeoPointParser::readText))
                    : Scalar.read(cursor);
        case "scale" -> scale = Scalar.read(cursor);
        case "offset" -> offset = Scalar.read(cursor);
        case "decay" -> decay = cursor.readDouble();
        default -> throw rejectField(field, key);
      }
    }
    if (decay <= 0 || decay >= 1) {
      throw createError("[decay] must be between 0 and 1, got [%s]", decay);
    }
    return new DecayFunction(
        field,
        shape,
        origin,
        require(scale, field, "scale"),
        offset,
        decay,
        MultiValueMode.MIN,
        null);
  }
}
