package com.kavra.search.model.geo;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A location in degrees. A column stores it in <em>units</em> of 1e-7 degrees, about 1 cm, so that
 * a coordinate with up to seven decimals reads back as written. The bits of the two coordinates
 * alternate, which makes each square cell one range of values.
 */
public record GeoPoint(double latitude, double longitude) {
  public static final int DECIMAL_COUNT = 7;
  public static final double UNITS_PER_DEGREE = 1e7;
  private static final long EQUATOR_UNITS = 900_000_000;
  private static final long PRIME_MERIDIAN_UNITS = 1_800_000_000;
  private static final long LONGITUDE_BITS = 0x5555555555555555L;

  /**
   * Returns this point, or throws {@link IllegalArgumentException} if a coordinate is out of range.
   */
  public GeoPoint checkRange() {
    checkArgument(
        Math.abs(latitude) <= 90, "illegal latitude value [%s], expected -90 to 90", latitude);
    checkArgument(
        Math.abs(longitude) <= 180,
        "illegal longitude value [%s], expected -180 to 180",
        longitude);
    return this;
  }

  /**
   * Returns the same location with both coordinates in range. A latitude past a pole continues on
   * the opposite meridian.
   */
  public GeoPoint normalize() {
    double wrappedLatitude = wrapDegrees(latitude);
    return Math.abs(wrappedLatitude) <= 90
        ? new GeoPoint(wrappedLatitude, wrapDegrees(longitude))
        : new GeoPoint(
            Math.copySign(180, wrappedLatitude) - wrappedLatitude, wrapDegrees(longitude + 180));
  }

  /** Returns the value in a column, which is not negative. It is part of the stored format. */
  public long encode() {
    return encodeUnits(getLatitudeUnits(), getLongitudeUnits());
  }

  /** Returns the units north of the south pole. */
  public long getLatitudeUnits() {
    return Math.round(latitude * UNITS_PER_DEGREE) + EQUATOR_UNITS;
  }

  /** Returns the units east of the antimeridian. */
  public long getLongitudeUnits() {
    return Math.round(longitude * UNITS_PER_DEGREE) + PRIME_MERIDIAN_UNITS;
  }

  public static long encodeUnits(long latitudeUnits, long longitudeUnits) {
    return Long.expand(latitudeUnits, ~LONGITUDE_BITS)
        | Long.expand(longitudeUnits, LONGITUDE_BITS);
  }

  public static long decodeLatitudeUnits(long encoded) {
    return Long.compress(encoded, ~LONGITUDE_BITS);
  }

  public static long decodeLongitudeUnits(long encoded) {
    return Long.compress(encoded, LONGITUDE_BITS);
  }

  public static GeoPoint decode(long encoded) {
    return new GeoPoint(
        (double) (decodeLatitudeUnits(encoded) - EQUATOR_UNITS) / UNITS_PER_DEGREE,
        (double) (decodeLongitudeUnits(encoded) - PRIME_MERIDIAN_UNITS) / UNITS_PER_DEGREE);
  }

  /** Returns a form that {@link GeoPointParser#parsePoint} reads. */
  @Override
  public String toString() {
    return latitude + ", " + longitude;
  }

  private static double wrapDegrees(double degrees) {
    return Math.abs(degrees) <= 180 ? degrees : Math.IEEEremainder(degrees, 360);
  }
}
