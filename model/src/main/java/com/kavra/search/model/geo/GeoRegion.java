package com.kavra.search.model.geo;

/** An area that includes its boundary. */
public sealed interface GeoRegion {
  record Circle(GeoPoint center, double radiusMeters) implements GeoRegion {}

  /** It crosses the antimeridian if its west edge has the greater longitude. */
  record Box(GeoPoint southWest, GeoPoint northEast) implements GeoRegion {}
}
