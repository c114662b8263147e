package com.kavra.search.model.geo;

import java.util.List;

/**
 * Defines the distances of a point, one from each origin.
 *
 * @param isPlanar whether they are measured on an equirectangular projection, and not along a great
 *     circle
 */
public record DistanceMeasure(List<GeoPoint> origins, double unitMeters, boolean isPlanar) {}
