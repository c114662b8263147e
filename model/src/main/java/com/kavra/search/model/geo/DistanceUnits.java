package com.kavra.search.model.geo;

import com.google.common.base.CharMatcher;

/** Converts distances to metres. Invalid input throws {@link IllegalArgumentException}. */
public final class DistanceUnits {
  private static final CharMatcher LETTERS =
      CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z'));

  private DistanceUnits() {}

  /** Parses a number with an optional unit, such as {@code 25km}. */
  public static double parseMeters(String text) {
    String number = LETTERS.trimTrailingFrom(text);
    return GeoPointParser.parseNumber(number)
        * (number.equals(text) ? 1 : getUnitMeters(text.substring(number.length())));
  }

  public static double getUnitMeters(String unit) {
    return switch (unit) {
      case "mm", "millimeters" -> 0.001;
      case "cm", "centimeters" -> 0.01;
      case "m", "meters" -> 1;
      case "km", "kilometers" -> 1000;
      case "in", "inch" -> 0.0254;
      case "ft", "feet" -> 0.3048;
      case "yd", "yards" -> 0.9144;
      case "mi", "miles" -> 1609.344;
      case "NM", "nmi", "nauticalmiles" -> 1852;
      default ->
          throw new IllegalArgumentException(
              "unknown distance unit [%.40s], expected mm, cm, m, km, in, ft, yd, mi or nmi"
                  .formatted(unit));
    };
  }
}
