package com.kavra.search.model.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MILLI_OF_SECOND;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;

import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A date field's {@code format}: alternatives separated by {@code ||}, tried in order. */
public final class DateFormat {
  public static final String DEFAULT_PATTERN = "strict_date_optional_time||epoch_millis";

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
  private static final DateTimeFormatter ISO_PRINTER = compilePattern("uuuu-MM-dd'T'HH:mm:ss.SSSX");
  private static final Map<String, DateFormat> CACHE =
      CacheBuilder.newBuilder().maximumSize(256).<String, DateFormat>build().asMap();

  /** The format of {@link #DEFAULT_PATTERN}, which needs no lookup. */
  static final DateFormat DEFAULT = new DateFormat(DEFAULT_PATTERN);

  private final String pattern;
  private final List<Alternative> alternatives;

  private DateFormat(String pattern) {
    this.pattern = pattern;
    this.alternatives =
        Splitter.on("||").splitToStream(pattern).map(DateFormat::compileAlternative).toList();
  }

  /**
   * Returns the format for {@code pattern}.
   *
   * @throws IllegalArgumentException if the pattern is invalid
   */
  public static DateFormat forPattern(String pattern) {
    DateFormat format = CACHE.get(pattern);
    return format != null ? format : CACHE.computeIfAbsent(pattern, DateFormat::new);
  }

  /**
   * Returns the epoch milliseconds of {@code text}.
   *
   * @param roundUp whether missing time fields take their highest value rather than their lowest
   * @throws IllegalArgumentException if no alternative matches
   */
  public long parseMillis(String text, boolean roundUp) {
    Long millis = tryParseMillis(text, roundUp);
    if (millis == null) {
      throw new IllegalArgumentException("expected a date with format [" + pattern + "]");
    }
    return millis;
  }

  /** Returns whether {@code text} is a date in this format. */
  public boolean matches(String text) {
    return tryParseMillis(text, /* roundUp= */ false) != null;
  }

  /** Formats an instant in UTC with the first alternative. */
  public String formatMillis(long epochMillis) {
    return alternatives.getFirst().formatMillis(epochMillis);
  }

  private @Nullable Long tryParseMillis(String text, boolean roundUp) {
    for (Alternative alternative : alternatives) {
      Long millis = alternative.tryParseMillis(text, roundUp);
      if (millis != null) {
        return millis;
      }
    }
    return null;
  }

  private static Alternative compileAlternative(String name) {
    return switch (name) {
      case "epoch_millis" -> new EpochCount(1);
      case "epoch_second" -> new EpochCount(1000);
      case "strict_date_optional_time", "date_optional_time", "strict_date_time", "date_time" ->
          new CalendarText(ISO_PARSER, ISO_PRINTER);
      case "strict_date_time_no_millis", "date_time_no_millis" ->
          compileAlternative("uuuu-MM-dd'T'HH:mm:ssXXX");
      case "strict_date", "date" -> compileAlternative("uuuu-MM-dd");
      case "basic_date" -> compileAlternative("uuuuMMdd");
      default -> new CalendarText(compilePattern(name), compilePattern(name));
    };
  }

  private static DateTimeFormatter compilePattern(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  private interface Alternative {
    @Nullable Long tryParseMillis(String text, boolean roundUp);

    String formatMillis(long epochMillis);
  }

  private record EpochCount(long millisPerUnit) implements Alternative {
    @Override
    public @Nullable Long tryParseMillis(String text, boolean roundUp) {
      Long count = Longs.tryParse(text);
      if (count == null || count > Long.MAX_VALUE / 1000 || count < Long.MIN_VALUE / 1000) {
        return null;
      }
      return count * millisPerUnit + (roundUp ? millisPerUnit - 1 : 0);
    }

    @Override
    public String formatMillis(long epochMillis) {
      return Long.toString(Math.floorDiv(epochMillis, millisPerUnit));
    }
  }

  private record CalendarText(DateTimeFormatter parser, DateTimeFormatter printer)
      implements Alternative {
    @Override
    public @Nullable Long tryParseMillis(String text, boolean roundUp) {
      Long instant = parser == ISO_PARSER && !roundUp ? UtcInstants.tryParseMillis(text) : null;
      if (instant != null) {
        return instant;
      }
      ParsePosition position = new ParsePosition(0);
      if (!(parser.toFormat().parseObject(text, position) instanceof TemporalAccessor fields)
          || position.getIndex() < text.length()) {
        return null;
      }
      ZoneId zone = fields.query(TemporalQueries.zone());
      try {
        return ZonedDateTime.of(
                getField(fields, YEAR, getField(fields, YEAR_OF_ERA, 1970)),
                getField(fields, MONTH_OF_YEAR, 1),
                getField(fields, DAY_OF_MONTH, 1),
                getField(fields, HOUR_OF_DAY, roundUp ? 23 : 0),
                getTimeField(fields, text, MINUTE_OF_HOUR, roundUp),
                getTimeField(fields, text, SECOND_OF_MINUTE, roundUp),
                getTimeField(fields, text, MILLI_OF_SECOND, roundUp) * 1_000_000,
                Objects.requireNonNullElse(zone, ZoneOffset.UTC))
            .toInstant()
            .toEpochMilli();
      } catch (DateTimeException | ArithmeticException _) {
        return null;
      }
    }

    @Override
    public String formatMillis(long epochMillis) {
      return printer.format(Instant.ofEpochMilli(epochMillis).atZone(ZoneOffset.UTC));
    }

    /** Resolution fills missing time fields with 0, so rounding up consults the unresolved text. */
    private int getTimeField(
        TemporalAccessor fields, String text, ChronoField field, boolean roundUp) {
      ChronoField parsedField = field == MILLI_OF_SECOND ? NANO_OF_SECOND : field;
      if (roundUp && !parser.parseUnresolved(text, new ParsePosition(0)).isSupported(parsedField)) {
        return (int) field.range().getMaximum();
      }
      return getField(fields, field, 0);
    }

    private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
      return fields.isSupported(field) ? fields.get(field) : defaultValue;
    }
  }
}
