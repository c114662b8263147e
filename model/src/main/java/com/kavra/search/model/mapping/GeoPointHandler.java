package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.geo.DistanceUnits;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import tools.jackson.core.JsonParser;

/** {@code geo_point}. The encoded longs have no order, so only searches by location read them. */
public final class GeoPointHandler extends ColumnHandler {
  GeoPointHandler() {}

  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return parameter == FieldParameter.IGNORE_Z_VALUE || super.acceptsParameter(parameter);
  }

  @Override
  boolean acceptsSubFields() {
    return false;
  }

  @Override
  void checkSupportedBy(FeatureVersion version) {
    version.checkSupports(FeatureVersion.V4, "field type [geo_point]");
  }

  @Override
  public boolean hasStructuredValues() {
    return true;
  }

  @Override
  public String readStructuredValue(JsonParser parser, boolean isArray) {
    return isArray ? GeoPointParser.readArrayElements(parser) : GeoPointParser.readText(parser);
  }

  /** A bare number would pass as a geohash. */
  @Override
  public void checkAcceptsUnquotedValue() {
    throw new IllegalArgumentException("expected a point as an object, an array or a string");
  }

  @Override
  public boolean fitsInt() {
    return false;
  }

  @Override
  long encodeRounded(FieldMapping field, String text) {
    GeoPoint point = GeoPointParser.parsePoint(text);
    return (field.options().ignoresMalformed() ? point.normalize() : point.checkRange()).encode();
  }

  @Override
  public Object renderDocValue(FieldMapping field, long encoded, DateFormat dateFormat) {
    return GeoPoint.decode(encoded).toString();
  }

  @Override
  boolean isSearchable(FieldMapping field) {
    return false;
  }

  @Override
  void checkSearchable(FieldMapping field) {
    throw ErrorType.INVALID_QUERY.createException(
        "field [%s] is a geo_point, which only [geo_distance] and [geo_bounding_box] can search",
        field.name());
  }

  @Override
  boolean isSortable(FieldMapping field) {
    return false;
  }

  @Override
  void checkSortable(FieldMapping field) {
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "field [%s] is a geo_point, which only [_geo_distance] can sort and only [geo_distance] can aggregate",
        field.name());
  }

  /** The function decays with the distance from the origin's point, which is 0 at that point. */
  @Override
  public double parseDecayOrigin(FieldMapping field, String text, long nowMillis) {
    return 0;
  }

  @Override
  public double parseDecayDistance(String fieldName, String text) {
    return DistanceUnits.parseMeters(text);
  }
}
