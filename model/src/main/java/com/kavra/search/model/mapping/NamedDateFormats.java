package com.kavra.search.model.mapping;

import static java.util.Objects.requireNonNull;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** OpenSearch's named date formats. Without {@code strict_}, leading zeros may be left out. */
public final class NamedDateFormats {
  private static final String STRICT_PREFIX = "strict_";
  private static final String OPTIONAL_ZONE = "[XXX][X][VV]";
  private static final String DATE = "uuuu-MM-dd";
  private static final String DATE_TIME = DATE + "'T'HH:mm:ss.SSSXXX";

  /** Accepts a date and time of any precision. */
  static final DateTimeFormatter STRICT_ISO_PARSER = createIsoParser(/* isStrict= */ true);

  private static final Map<String, String> PATTERNS =
      Map.ofEntries(
          Map.entry("date", DATE),
          Map.entry("year_month_day", DATE),
          Map.entry("year_month", "uuuu-MM"),
          Map.entry("year", "uuuu"),
          Map.entry("ordinal_date", "uuuu-DDD"),
          Map.entry("date_hour", DATE + "'T'HH"),
          Map.entry("date_hour_minute", DATE + "'T'HH:mm"),
          Map.entry("date_hour_minute_second", DATE + "'T'HH:mm:ss"),
          Map.entry("date_hour_minute_second_millis", DATE + "'T'HH:mm:ss.SSS"),
          Map.entry("date_time_no_millis", DATE + "'T'HH:mm:ssXXX"),
          Map.entry("hour_minute", "HH:mm"),
          Map.entry("hour_minute_second", "HH:mm:ss"),
          Map.entry("basic_date", "uuuuMMdd"),
          Map.entry("basic_date_time", "uuuuMMdd'T'HHmmss.SSSX"),
          Map.entry("basic_date_time_no_millis", "uuuuMMdd'T'HHmmssX"));

  /** The printer's output is part of the stored format, since sources are rebuilt with it. */
  record Formatters(DateTimeFormatter parser, DateTimeFormatter printer) {}

  private NamedDateFormats() {}

  /** Returns whether the format called {@code name} reads any precision, and a zone's name. */
  static boolean isIsoFormat(String name) {
    return Set.of("date_optional_time", "date_optional_time_nanos", "date_time")
        .contains(name.substring(name.startsWith(STRICT_PREFIX) ? STRICT_PREFIX.length() : 0));
  }

  /** Returns the format called {@code name}, or null if there is none. */
  static @Nullable Formatters findFormatters(String name) {
    boolean isStrict = name.startsWith(STRICT_PREFIX);
    String baseName = name.substring(isStrict ? STRICT_PREFIX.length() : 0);
    if (isIsoFormat(name)) {
      return new Formatters(
          isStrict ? STRICT_ISO_PARSER : createIsoParser(/* isStrict= */ false),
          compilePattern(DATE_TIME));
    }
    String pattern = PATTERNS.get(baseName);
    if (pattern == null) {
      return null;
    }
    String parsed = isStrict || name.startsWith("basic_") ? pattern : removePadding(pattern);
    return new Formatters(
        compilePattern(parsed.replace("XXX", "[XXX][X]")), compilePattern(pattern));
  }

  /**
   * Returns a parser of the texts that feature version 5 adds to the format called {@code name},
   * and its printer, or null if it adds none. A year has four digits, so that other numbers stay
   * epoch times.
   */
  static @Nullable Formatters findVersion5Formatters(String name) {
    boolean isStrict = name.startsWith(STRICT_PREFIX);
    UnaryOperator<String> padding = isStrict ? pattern -> pattern : NamedDateFormats::removePadding;
    var parser = new DateTimeFormatterBuilder().appendValue(ChronoField.YEAR, 4);
    switch (name) {
      case "date", "strict_year_month_day" -> parser.appendPattern(padding.apply("[-MM]"));
      case "date_hour_minute_second_millis", "strict_date_hour_minute_second_millis" ->
          appendFraction(parser.appendPattern(padding.apply("-MM-dd'T'HH:mm:ss")));
      case "date_time_no_millis" -> parser.appendPattern("-M-d'T'H:m[:s]" + OPTIONAL_ZONE);
      case "strict_date_time_no_millis" -> parser.appendPattern("-MM-dd'T'HH:mm:ssVV");
      case "basic_date_time" ->
          appendFraction(parser.appendPattern("MMdd'T'HHmmss")).appendPattern(OPTIONAL_ZONE);
      case "basic_date_time_no_millis" -> parser.appendPattern("MMdd'T'HHmmss" + OPTIONAL_ZONE);
      default -> {
        return null;
      }
    }
    String pattern =
        requireNonNull(PATTERNS.get(name.substring(isStrict ? STRICT_PREFIX.length() : 0)));
    return new Formatters(
        parser.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT),
        compilePattern(pattern.replaceFirst("X+$", "XXX")));
  }

  private static DateTimeFormatterBuilder appendFraction(DateTimeFormatterBuilder parser) {
    return parser.appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, /* decimalPoint= */ true);
  }

  public static DateTimeFormatter compilePattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static DateTimeFormatter createIsoParser(boolean isStrict) {
    UnaryOperator<String> padding = isStrict ? pattern -> pattern : NamedDateFormats::removePadding;
    return new DateTimeFormatterBuilder()
        .appendValue(ChronoField.YEAR, 4)
        .appendPattern(padding.apply("[-MM[-dd]]"))
        .optionalStart()
        .appendPattern(padding.apply("'T'HH[:mm[:ss]]"))
        .optionalStart()
        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, /* decimalPoint= */ true)
        .optionalEnd()
        .optionalStart()
        .appendLiteral(',')
        .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, /* decimalPoint= */ false)
        .optionalEnd()
        .appendPattern(OPTIONAL_ZONE)
        .toFormatter(Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private static String removePadding(String pattern) {
    return pattern.replaceAll("([MdDHms])\\1+", "$1");
  }
}
