package com.kavra.search.model.legacy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MILLI_OF_SECOND;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.NamedDateFormats;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers and dates as release 0.1.0 did, for log entries of format version 1. Its results
 * must never change.
 */
public final class Version1Values {
  private static final DateTimeFormatter ISO_PARSER =
      new DateTimeFormatterBuilder()
          .appendValue(YEAR, 4)
          .appendPattern("[-MM[-dd]]")
          .optionalStart()
          .appendPattern("'T'HH[:mm[:ss]]")
          .optionalStart()
          .appendFraction(NANO_OF_SECOND, 1, 9, /* decimalPoint= */ true)
          .optionalEnd()
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private Version1Values() {}

  /** Like {@link FieldMapping#encodeValue}. */
  public static long encodeValue(FieldMapping field, String text) {
    if (field.type() != FieldType.DATE) {
      checkArgument(text.equals(text.trim()), "expected a value without whitespace");
      return field.encodeValue(text);
    }
    String pattern = requireNonNullElse(field.options().getFormat(), DateFormat.DEFAULT_PATTERN);
    Long millis = tryParseMillis(pattern, text);
    if (millis == null) {
      throw new IllegalArgumentException("expected a date with format [" + pattern + "]");
    }
    return millis;
  }

  /**
   * Returns the epoch milliseconds of {@code text}, or null if it does not have {@code pattern}.
   */
  public static @Nullable Long tryParseMillis(String pattern, String text) {
    for (String name : Splitter.on("||").split(pattern)) {
      Long millis = tryParseAlternative(name, text);
      if (millis != null) {
        return millis;
      }
    }
    return null;
  }

  private static @Nullable Long tryParseAlternative(String name, String text) {
    return switch (name) {
      case "epoch_millis" -> tryParseEpochCount(text, 1);
      case "epoch_second" -> tryParseEpochCount(text, 1000);
      case "strict_date_optional_time", "date_optional_time", "strict_date_time", "date_time" ->
          tryParseCalendarText(ISO_PARSER, text);
      case "strict_date_time_no_millis", "date_time_no_millis" ->
          tryParseAlternative("uuuu-MM-dd'T'HH:mm:ssXXX", text);
      case "strict_date", "date" -> tryParseAlternative("uuuu-MM-dd", text);
      case "basic_date" -> tryParseAlternative("uuuuMMdd", text);
      default -> tryParseCalendarText(NamedDateFormats.compilePattern(name), text);
    };
  }

  private static @Nullable Long tryParseEpochCount(String text, long millisPerUnit) {
    Long count = Longs.tryParse(text);
    return count == null || count > Long.MAX_VALUE / 1000 || count < Long.MIN_VALUE / 1000
        ? null
        : count * millisPerUnit;
  }

  private static @Nullable Long tryParseCalendarText(DateTimeFormatter parser, String text) {
    try {
      TemporalAccessor fields = parser.parse(text);
      return ZonedDateTime.of(
              getField(fields, YEAR, getField(fields, YEAR_OF_ERA, 1970)),
              getField(fields, MONTH_OF_YEAR, 1),
              getField(fields, DAY_OF_MONTH, 1),
              getField(fields, HOUR_OF_DAY, 0),
              getField(fields, MINUTE_OF_HOUR, 0),
              getField(fields, SECOND_OF_MINUTE, 0),
              getField(fields, MILLI_OF_SECOND, 0) * 1_000_000,
              requireNonNullElse(fields.query(TemporalQueries.zone()), ZoneOffset.UTC))
          .toInstant()
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      return null;
    }
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }
}
