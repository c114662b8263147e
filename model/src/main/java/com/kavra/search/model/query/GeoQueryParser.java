package com.kavra.search.model.query;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.geo.DistanceUnits;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import com.kavra.search.model.geo.GeoRegion;
import com.kavra.search.model.geo.ValidationMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** Parses one {@code geo_distance} or {@code geo_bounding_box} query. */
final class GeoQueryParser {
  private static final Pattern WELL_KNOWN_BOX =
      Pattern.compile("(?i)BBOX\\s*+\\(([^,]*+),([^,]*+),([^,]*+),([^,)]*+)\\)");

  private final JsonCursor cursor;
  private final QueryParser queryParser;
  private final String type;
  private @Nullable String field;
  private boolean ignoresUnmapped;
  private boolean normalizesPoints;
  private float boost = 1;

  /** The edges of a box, by their names in a request. */
  private final Map<String, Double> edges = new HashMap<>();

  GeoQueryParser(JsonCursor cursor, QueryParser queryParser, String type) {
    this.queryParser = queryParser;
    this.cursor = cursor;
    this.type = type;
  }

  SearchQuery readDistance() {
    return cursor.readWithParser(
        type,
        parser -> {
          GeoPoint center = null;
          Double radiusMeters = null;
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            if (key.equals("distance") && !cursor.isObject() && !cursor.isArray()) {
              radiusMeters = DistanceUnits.parseMeters(cursor.readString());
              checkArgument(radiusMeters > 0, "distance must be greater than zero");
            } else if (key.equals("distance_type")) { // OpenSearch's query ignores it too.
              cursor.readChoice("arc", "plane");
            } else if (!tryReadOption(key)) {
              setField(key);
              center = GeoPointParser.parsePoint(GeoPointParser.readText(parser));
            }
          }
          return createQuery(
              new GeoRegion.Circle(
                  validatePoint(require(center, type, "a field")),
                  require(radiusMeters, type, "distance")));
        });
  }

  SearchQuery readBoundingBox() {
    return cursor.readWithParser(
        type,
        parser -> {
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            if (cursor.isObject()) {
              setField(key);
              for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
                readEdges(name, parser);
              }
            } else if (key.equals("type")) {
              cursor.readChoice("memory", "indexed");
            } else if (!tryReadOption(key)) {
              throw rejectField(type, key);
            }
          }
          return createQuery(createBox());
        });
  }

  private void readEdges(String name, JsonParser parser) {
    switch (name) {
      case "top", "bottom", "left", "right" -> edges.put(name, cursor.readDouble());
      case "top_left", "top_right", "bottom_left", "bottom_right" -> {
        boolean isNorth = name.startsWith("top");
        boolean isEast = name.endsWith("right");
        GeoPoint corner =
            GeoPointParser.parseCorner(GeoPointParser.readText(parser), isNorth, isEast);
        edges.put(isNorth ? "top" : "bottom", corner.latitude());
        edges.put(isEast ? "right" : "left", corner.longitude());
      }
      case "wkt" -> {
        Matcher box = WELL_KNOWN_BOX.matcher(cursor.readString().trim());
        checkArgument(box.matches(), "[wkt] must be BBOX (left, right, top, bottom)");
        int group = 1;
        for (String edge : List.of("left", "right", "top", "bottom")) {
          edges.put(edge, GeoPointParser.parseNumber(box.group(group++)));
        }
      }
      default -> throw rejectField(type, name);
    }
  }

  private GeoRegion createBox() {
    double top = getEdge("top");
    double bottom = getEdge("bottom");
    double left = getEdge("left");
    double right = getEdge("right");
    checkArgument(top > bottom, "top [%s] must be above bottom [%s]", top, bottom);
    checkArgument(left != right, "left cannot be the same as right: %s", left);
    if (normalizesPoints) {
      top = Math.clamp(top, -90.0, 90.0);
      bottom = Math.clamp(bottom, -90.0, 90.0);
      if (right - left >= 360) {
        left = -180;
        right = 180;
      }
    }
    return new GeoRegion.Box(
        validatePoint(new GeoPoint(bottom, left)), validatePoint(new GeoPoint(top, right)));
  }

  private double getEdge(String name) {
    return require(edges.get(name), type, name);
  }

  private boolean tryReadOption(String key) {
    switch (key) {
      case "ignore_unmapped" -> ignoresUnmapped = cursor.readBoolean();
      case "validation_method" ->
          normalizesPoints = cursor.readEnum(ValidationMethod.values()) == ValidationMethod.COERCE;
      case "boost", "_name" -> boost = queryParser.readCommonOption(type, key, boost);
      default -> {
        return false;
      }
    }
    return true;
  }

  private void setField(String name) {
    if (field != null) {
      throw QueryParser.rejectSecondField(type, field, name);
    }
    field = name;
  }

  private GeoPoint validatePoint(GeoPoint point) {
    return normalizesPoints ? point.normalize() : point.checkRange();
  }

  private SearchQuery createQuery(GeoRegion region) {
    return new SearchQuery.InRegion(
        require(field, type, "a field"), region, ignoresUnmapped, boost);
  }
}
