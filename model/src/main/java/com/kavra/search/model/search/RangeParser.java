package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.google.common.collect.ImmutableSetMultimap;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.geo.DistanceMeasure;
import com.kavra.search.model.geo.DistanceUnits;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.search.Aggregation.Interval;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses one {@code range}, {@code date_range} or {@code geo_distance} aggregation. An instance
 * collects its options.
 */
final class RangeParser {
  static final int MAX_RANGE_COUNT = 1024;

  private static final ImmutableSetMultimap<String, String> OPTIONS_BY_TYPE =
      ImmutableSetMultimap.<String, String>builder()
          .putAll("range", "field", "ranges", "keyed", "missing")
          .putAll("date_range", "field", "ranges", "keyed", "missing", "format", "time_zone")
          .putAll(
              "geo_distance",
              "field",
              "ranges",
              "keyed",
              "origin",
              "center",
              "unit",
              "distance_type")
          .build();

  private final JsonCursor cursor;
  private final String type;
  private @Nullable String field;
  private List<Interval> ranges = List.of();
  private boolean keyed;
  private int intervalCount;
  private @Nullable Scalar missing;
  private @Nullable String format;
  private ZoneId zone = ZoneOffset.UTC;
  private @Nullable GeoPoint origin;
  private double unitMeters = 1;
  private boolean isPlanar;

  /** Reads the options. */
  RangeParser(JsonCursor cursor, String type) {
    this.cursor = cursor;
    this.type = type;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (OPTIONS_BY_TYPE.containsEntry(type, key) ? key : "") {
        case "field" -> field = cursor.readString();
        case "ranges" -> ranges = cursor.readArray(this::readInterval);
        case "keyed" -> keyed = cursor.readBoolean();
        case "missing" -> missing = Scalar.read(cursor);
        case "format" -> format = cursor.readString();
        case "time_zone" -> zone = DateHistogramParser.readZone(cursor);
        case "origin", "center" ->
            origin =
                cursor.readWithParser(
                    key,
                    parser ->
                        GeoPointParser.parsePoint(GeoPointParser.readText(parser)).checkRange());
        case "unit" ->
            unitMeters =
                cursor.readWithParser(key, _ -> DistanceUnits.getUnitMeters(cursor.readString()));
        case "distance_type" -> isPlanar = cursor.readChoice("arc", "plane");
        default -> throw rejectField(type, key);
      }
    }
  }

  Aggregation buildAggregation(String name, List<Aggregation> children) {
    if (ranges.isEmpty() || ranges.size() > MAX_RANGE_COUNT) {
      throw createError(
          "[ranges] of [%s] must have 1 to %d entries, got %d",
          name, MAX_RANGE_COUNT, ranges.size());
    }
    Aggregation.RangeScale scale =
        switch (type) {
          case "date_range" -> new Aggregation.RangeScale.Dates(format, zone);
          case "geo_distance" ->
              new Aggregation.RangeScale.Distances(
                  new DistanceMeasure(
                      List.of(require(origin, type, "origin")), unitMeters, isPlanar));
          default -> new Aggregation.RangeScale.Numbers();
        };
    List<Interval> sortedRanges =
        ranges.stream()
            .sorted(
                Comparator.<Interval>comparingDouble(range -> range.from().number())
                    .thenComparingDouble(range -> range.to().number()))
            .toList();
    return new Aggregation.Range(
        name, require(field, type, "field"), sortedRanges, keyed, missing, scale, children);
  }

  private Interval readInterval() {
    String bucketKey = null;
    Aggregation.Bound from =
        new Aggregation.Bound(type.equals("geo_distance") ? 0 : Double.NEGATIVE_INFINITY, null);
    Aggregation.Bound to = new Aggregation.Bound(Double.POSITIVE_INFINITY, null);
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "key" -> bucketKey = cursor.isNull() ? null : cursor.readString();
        case "from" -> from = cursor.isNull() ? from : readBound();
        case "to" -> to = cursor.isNull() ? to : readBound();
        default -> throw rejectField("ranges", key);
      }
    }
    if (bucketKey == null && type.equals("geo_distance") && from.number() == 0) {
      bucketKey = "*-" + (Double.isInfinite(to.number()) ? "*" : Double.toString(to.number()));
    }
    return new Interval(bucketKey, from, to, intervalCount++);
  }

  private Aggregation.Bound readBound() {
    String quotedText = Scalar.read(cursor) instanceof Scalar.Text text ? text.asText() : null;
    if (!type.equals("date_range")) {
      return new Aggregation.Bound(cursor.readDouble(), quotedText);
    }
    // The format applies to a number too: with epoch_second, it is in seconds.
    return new Aggregation.Bound(
        Double.NaN, quotedText == null ? Long.toString((long) cursor.readDouble()) : quotedText);
  }
}
