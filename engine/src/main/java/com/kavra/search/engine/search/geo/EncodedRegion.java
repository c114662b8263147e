package com.kavra.search.engine.search.geo;

import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoRegion;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;

/** A {@link GeoRegion} in the units of {@link GeoPoint}. Immutable. */
public final class EncodedRegion {
  /** The bounding box's longer side is shorter than this many cells. */
  private static final int MAX_CELLS_PER_SIDE = 8;

  private static final long MAX_LONGITUDE_UNITS = new GeoPoint(0, 180).getLongitudeUnits();

  /** Exceeds the error of a computed distance. */
  private static final double RADIUS_MARGIN_METERS = 1;

  private final GeoRegion region;

  // The bounding box. It crosses the antimeridian if west exceeds east.
  private final long south;
  private final long north;
  private final long west;
  private final long east;

  // The inner ellipse of a circle.
  private final long centerLatitude;
  private final long centerLongitude;
  private final double maxLongitudeScale;
  private final double innerRadius;

  private final long[] cellMinimums;
  private final long[] cellMaximums;

  public EncodedRegion(GeoRegion region) {
    GeoRegion.Box bounds =
        switch (region) {
          case GeoRegion.Box box -> box;
          case GeoRegion.Circle(GeoPoint center, double radiusMeters) -> {
            Rectangle box =
                Rectangle.fromPointDistance(
                    center.latitude(),
                    center.longitude(),
                    Math.min(
                        radiusMeters + RADIUS_MARGIN_METERS,
                        4 * GeoUtils.EARTH_MEAN_RADIUS_METERS));
            yield new GeoRegion.Box(
                new GeoPoint(box.minLat, box.minLon), new GeoPoint(box.maxLat, box.maxLon));
          }
        };
    this.region = region;
    this.south = bounds.southWest().getLatitudeUnits();
    this.north = bounds.northEast().getLatitudeUnits();
    this.west = bounds.southWest().getLongitudeUnits();
    this.east = bounds.northEast().getLongitudeUnits();
    GeoRegion.Circle circle =
        region instanceof GeoRegion.Circle own ? own : new GeoRegion.Circle(bounds.southWest(), 0);
    this.centerLatitude = circle.center().getLatitudeUnits();
    this.centerLongitude = circle.center().getLongitudeUnits();
    this.maxLongitudeScale =
        Math.cos(
            Math.toRadians(
                Math.max(
                    bounds.southWest().latitude(), Math.min(0, bounds.northEast().latitude()))));
    this.innerRadius =
        Math.toDegrees(
                Math.max(0, circle.radiusMeters() - RADIUS_MARGIN_METERS)
                    / GeoUtils.EARTH_MEAN_RADIUS_METERS)
            * GeoPoint.UNITS_PER_DEGREE;
    long width = west <= east ? east - west : east - west + MAX_LONGITUDE_UNITS;
    int cellShift =
        Long.SIZE - Long.numberOfLeadingZeros(Math.max(width, north - south) / MAX_CELLS_PER_SIDE);
    this.cellMinimums = listCells(cellShift);
    this.cellMaximums =
        Arrays.stream(cellMinimums).map(first -> first + ((1L << (2 * cellShift)) - 1)).toArray();
  }

  public boolean containsPoint(long encoded) {
    long latitude = GeoPoint.decodeLatitudeUnits(encoded);
    long longitude = GeoPoint.decodeLongitudeUnits(encoded);
    // Sign bits, so that one branch rejects most points.
    long outsideLongitudes =
        west <= east
            ? (longitude - west) | (east - longitude)
            : (longitude - west) & (east - longitude);
    return ((latitude - south) | (north - latitude) | outsideLongitudes) >= 0
        && (!(region instanceof GeoRegion.Circle circle)
            || isInInnerEllipse(latitude, longitude)
            || Distances.computeMeters(circle.center(), encoded) <= circle.radiusMeters());
  }

  /**
   * No distance exceeds the length of the straight line on a map, if that is scaled at the box's
   * longest parallel.
   */
  private boolean isInInnerEllipse(long latitude, long longitude) {
    double y = (double) (latitude - centerLatitude);
    double x = (double) (longitude - centerLongitude) * maxLongitudeScale;
    return x * x + y * y < innerRadius * innerRadius;
  }

  /**
   * Returns the lowest value of each of some square cells that cover the region, ascending. The
   * caller must not change it.
   */
  public long[] getCellMinimums() {
    return cellMinimums;
  }

  /** Returns the highest value of each cell. The caller must not change it. */
  public long[] getCellMaximums() {
    return cellMaximums;
  }

  private long[] listCells(int cellShift) {
    LongStream columns =
        west <= east
            ? LongStream.rangeClosed(west >> cellShift, east >> cellShift)
            : LongStream.concat(
                    LongStream.rangeClosed(0, east >> cellShift),
                    LongStream.rangeClosed(west >> cellShift, MAX_LONGITUDE_UNITS >> cellShift))
                .distinct();
    return columns
        .flatMap(
            column ->
                LongStream.rangeClosed(south >> cellShift, north >> cellShift)
                    .map(row -> GeoPoint.encodeUnits(row << cellShift, column << cellShift)))
        .sorted()
        .toArray();
  }
}
