package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.TimeValues;
import com.kavra.search.model.query.Scalar;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses one {@code date_histogram} aggregation. An instance collects its options. */
final class DateHistogramParser {
  private static final String TYPE = "date_histogram";

  private record Interval(long length, ChronoUnit unit) {}

  private final JsonCursor cursor;
  private @Nullable String field;
  private @Nullable String format;
  private @Nullable Scalar missing;
  private @Nullable Interval interval;
  private ZoneId zone = ZoneOffset.UTC;
  private long offsetMillis;
  private long minDocCount;
  private boolean keyed;
  private Aggregation.DateBounds extendedBounds = new Aggregation.DateBounds(null, null);
  private Aggregation.DateBounds hardBounds = extendedBounds;
  private List<BucketOrderParser.Criterion> order = List.of();

  DateHistogramParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  void readOptions() {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> field = cursor.readString();

        case "missing" -> missing = Scalar.read(cursor);

        case "min_doc_count" -> minDocCount = cursor.readInt(0, Integer.MAX_VALUE);
        case "keyed" -> keyed = cursor.readBoolean();
        case "extended_bounds" -> extendedBounds = readBounds(key);
        case "hard_bounds" -> hardBounds = readBounds(key);
        case "order" -> order = BucketOrderParser.readCriteria(cursor);
        default -> {
          if (!tryReadKeyOption(key)) {
            throw rejectField(TYPE, key);
          }
        }
      }
    }
  }

  /** Reads an option that defines or formats the keys. Returns false if {@code key} is another. */
  boolean tryReadKeyOption(String key) {
    switch (key) {
      case "format" -> format = cursor.readString();
      case "calendar_interval", "fixed_interval", "interval" -> interval = readInterval(key);
      case "time_zone" -> zone = readZone(cursor);
      case "offset" -> offsetMillis = readOffsetMillis();
      default -> {
        return false;
      }
    }
    return true;
  }

  CompositeSource.Grouping.DateHistogram buildGrouping() {
    Interval length = require(interval, TYPE, "calendar_interval or fixed_interval");
    return new CompositeSource.Grouping.DateHistogram(
        new DateRounding(length.length(), length.unit(), zone, offsetMillis), format);
  }

  Aggregation buildAggregation(String name, List<Aggregation> children) {

    return new Aggregation.DateHistogram(
        name,
        require(field, TYPE, "field"),
        buildGrouping().rounding(),
        format,
        minDocCount,
        extendedBounds,
        hardBounds,
        BucketOrderParser.resolveOrder(order, new BucketOrder.Key(false), children),
        keyed,
        missing,
        children);
  }

  private Interval readInterval(String key) {
    if (interval != null) {
      throw createError("[%s] has [%s] and another interval", TYPE, key);
    }
    Interval calendarInterval =
        switch (key.equals("fixed_interval") ? "" : cursor.readString()) {
          case "second", "1s" -> new Interval(1, ChronoUnit.SECONDS);
          case "minute", "1m" -> new Interval(1, ChronoUnit.MINUTES);
          case "hour", "1h" -> new Interval(1, ChronoUnit.HOURS);
          case "day", "1d" -> new Interval(1, ChronoUnit.DAYS);
          case "week", "1w" -> new Interval(1, ChronoUnit.WEEKS);
          case "month", "1M" -> new Interval(1, ChronoUnit.MONTHS);
          case "quarter", "1q" -> new Interval(3, ChronoUnit.MONTHS);
          case "year", "1y" -> new Interval(12, ChronoUnit.MONTHS);
          default -> null;
        };
    if (calendarInterval != null) {
      return calendarInterval;
    }
    if (key.equals("calendar_interval")) {
      throw cursor.rejectValue("one second, minute, hour, day, week, month, quarter or year");
    }
    long millis = TimeValues.parseDateDistance(key, cursor.readString()).toMillis();
    if (millis == 0) {
      throw cursor.rejectValue("at least 1ms");
    }
    return new Interval(millis, ChronoUnit.MILLIS);
  }

  static ZoneId readZone(JsonCursor cursor) {
    try {
      return ZoneId.of(cursor.readString()).normalized();
    } catch (DateTimeException e) {
      throw cursor.rejectValue("a time zone such as +01:00 or Europe/Berlin");
    }
  }

  private long readOffsetMillis() {
    String text = cursor.readString() + (cursor.isLong() ? "ms" : "");
    return TimeValues.parseDateDistance("offset", text.replaceFirst("^[+-]", "")).toMillis()
        * (text.startsWith("-") ? -1 : 1);
  }

  private Aggregation.DateBounds readBounds(String option) {
    Scalar min = null;
    Scalar max = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "min" -> min = cursor.isNull() ? null : Scalar.read(cursor);
        case "max" -> max = cursor.isNull() ? null : Scalar.read(cursor);
        default -> throw rejectField(option, key);
      }
    }
    return new Aggregation.DateBounds(min, max);
  }
}
