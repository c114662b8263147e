package com.kavra.search.engine.source;

import com.google.common.collect.ImmutableList;
import com.kavra.search.model.geo.GeoPoint;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/** The {@link LiteralFormats} of a point. Their numbers are part of the stored format. */
final class PointFormats {
  /** Format n is at index n - 1. */
  private static final ImmutableList<String> TEMPLATES =
      ImmutableList.of(
          "{\"lat\":Y,\"lon\":X}",
          "{\"lat\": Y, \"lon\": X}",
          "{\"lon\":X,\"lat\":Y}",
          "{\"lon\": X, \"lat\": Y}",
          "[X,Y]",
          "[X, Y]",
          "\"Y,X\"",
          "\"Y, X\"",
          "\"POINT (X Y)\"",
          "\"POINT(X Y)\"",
          "{\"type\":\"Point\",\"coordinates\":[X,Y]}",
          "{\"type\": \"Point\", \"coordinates\": [X, Y]}");

  static final int[] FORMATS = IntStream.rangeClosed(1, TEMPLATES.size()).toArray();

  private PointFormats() {}

  static String renderPoint(long encoded, int format) {
    GeoPoint point = GeoPoint.decode(encoded);
    return TEMPLATES
        .get(format - 1)
        .replace("Y", renderDegrees(point.latitude()))
        .replace("X", renderDegrees(point.longitude()));
  }

  private static String renderDegrees(double degrees) {
    return BigDecimal.valueOf(degrees)
        .setScale(GeoPoint.DECIMAL_COUNT, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString();
  }
}
