package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.kavra.search.model.codec.JsonCursor;

/**
 * The score of a {@code rank_feature} query. As in OpenSearch, it sees 9 significant bits of a
 * value.
 *
 * @param parameter the pivot or, for a logarithm, the scaling factor; NaN for the default pivot
 * @param exponent 1 for {@code saturation}
 * @param isInverse whether the field has a negative impact, so that the reciprocal of a value
 *     counts
 */
public record FeatureFunction(
    String field, Shape shape, float parameter, float exponent, boolean isInverse)
    implements ValueFunction {
  private static final int DROPPED_BIT_COUNT = 15;

  /** The curve. */
  public enum Shape {
    SIGMOID,
    LOG,
    LINEAR
  }

  /** Returns the function of a query that names none. */
  static FeatureFunction createSaturation() {
    return new FeatureFunction("", Shape.SIGMOID, Float.NaN, 1, false);
  }

  /** Reads the body of the function called {@code name}. */
  static FeatureFunction read(JsonCursor cursor, String name) {
    float parameter = Float.NaN;
    float exponent = name.equals("sigmoid") ? Float.NaN : 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (name + "." + key) {
        case "saturation.pivot", "sigmoid.pivot", "log.scaling_factor" ->
            parameter = cursor.readFloat();
        case "sigmoid.exponent" -> exponent = cursor.readFloat();
        default -> throw rejectField(name, key);
      }
    }
    boolean isValid =
        switch (name) {
          case "log" -> parameter >= 1;
          case "sigmoid" -> parameter > 0 && exponent > 0;
          default -> Float.isNaN(parameter) || parameter > 0;
        };
    if (!isValid) {
      throw createError(
          "[%s] needs positive parameters, and a [scaling_factor] of at least 1", name);
    }
    Shape shape =
        name.equals("log") ? Shape.LOG : name.equals("linear") ? Shape.LINEAR : Shape.SIGMOID;
    return new FeatureFunction("", shape, parameter, exponent, false);
  }

  /** Returns the 16 bits of a value that count. They grow with its logarithm. */
  public static int encodeValue(float value, boolean isInverse) {
    return Float.floatToIntBits(isInverse ? 1 / value : value) >>> DROPPED_BIT_COUNT;
  }

  public FeatureFunction withField(String name, boolean hasNegativeImpact) {
    return new FeatureFunction(name, shape, parameter, exponent, hasNegativeImpact);
  }

  public boolean needsDefaultPivot() {
    return shape == Shape.SIGMOID && Float.isNaN(parameter);
  }

  /** Returns this function with the default pivot, given the mean of the index's encoded values. */
  public FeatureFunction withDefaultPivot(float meanEncodedValue) {
    return new FeatureFunction(
        field, shape, decodeValue((int) meanEncodedValue), exponent, isInverse);
  }

  @Override
  public Double computeMissingResult() {
    return 0.0;
  }

  @Override
  public double computeResult(double value) {
    float feature = decodeValue(encodeValue((float) value, isInverse));
    return switch (shape) {
      case SIGMOID ->
          1 / (1 + (exponent == 1 ? parameter / feature : Math.pow(parameter / feature, exponent)));
      case LOG -> Math.log(parameter + feature);
      case LINEAR -> feature;
    };
  }

  private static float decodeValue(int encoded) {
    return Float.intBitsToFloat(encoded << DROPPED_BIT_COUNT);
  }
}
