package com.kavra.search.engine.search.geo;

import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.geo.GeoPoint;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;

/** Measures the distances of encoded points. Every JVM gives the same results. */
public final class Distances {
  private Distances() {}

  /** Returns the distance along a great circle. */
  public static double computeMeters(GeoPoint origin, long encoded) {
    GeoPoint point = GeoPoint.decode(encoded);
    return SloppyMath.haversinMeters(
        origin.latitude(), origin.longitude(), point.latitude(), point.longitude());
  }

  /**
   * Returns the distance from {@code origin}, by the formula and in the unit of {@code measure}.
   */
  public static double computeDistance(DistanceMeasure measure, GeoPoint origin, long encoded) {
    return (measure.isPlanar()
            ? computePlanarMeters(origin, GeoPoint.decode(encoded))
            : computeMeters(origin, encoded))
        / measure.unitMeters();
  }

  private static double computePlanarMeters(GeoPoint origin, GeoPoint point) {
    double longitudeDegrees = Math.abs(point.longitude() - origin.longitude());
    double x =
        Math.toRadians(Math.min(longitudeDegrees, 360 - longitudeDegrees))
            * StrictMath.cos(Math.toRadians((point.latitude() + origin.latitude()) / 2));
    double y = Math.toRadians(point.latitude() - origin.latitude());
    return Math.sqrt(x * x + y * y) * GeoUtils.EARTH_MEAN_RADIUS_METERS;
  }
}
