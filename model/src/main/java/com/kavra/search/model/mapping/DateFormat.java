package com.kavra.search.model.mapping;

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

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A date field's {@code format}: alternatives separated by {@code ||}, tried in order. A pattern
 * has the rules of feature version 4 unless it comes from {@link #selectRules}.
 */
public final class DateFormat {
  public static final String DEFAULT_PATTERN = "strict_date_optional_time||epoch_millis";

  /** Starts a pattern with the rules of version 5. No valid pattern of a user starts with it. */
  private static final String VERSION_5_MARKER = "#";

  /** Like {@link #VERSION_5_MARKER}, with the JDK's time zones. */
  private static final String JDK_ZONES_MARKER = VERSION_5_MARKER + "#";

  /** Selected {@code java.time} in Elasticsearch 6, and has no effect in OpenSearch. */
  private static final String JAVA_TIME_PREFIX = "8";

  private static final int MAX_SEARCH_PATTERN_LENGTH = 1000;

  /** The values are soft, because the pattern of a stored mapping may have any length. */
  private static final Map<Key, DateFormat> CACHE =
      CacheBuilder.newBuilder().maximumSize(256).softValues().<Key, DateFormat>build().asMap();

  /** The format of {@link #DEFAULT_PATTERN}, which needs no lookup. */
  static final DateFormat DEFAULT =
      new DateFormat(new Key(DEFAULT_PATTERN, /* readsWeekDates= */ false));

  /** {@link #DEFAULT} with the rules of version 5. */
  static final DateFormat VERSION_5_DEFAULT =
      new DateFormat(new Key(VERSION_5_MARKER + DEFAULT_PATTERN, /* readsWeekDates= */ false));

  /** No language, and a region whose weeks start on Monday. */
  private static final Locale ISO_WEEK_LOCALE = Locale.forLanguageTag("und-DE");

  private final String pattern;
  private final boolean hasVersion5Rules;
  private final List<Alternative> alternatives;

  private record Key(String pattern, boolean readsWeekDates) {}

  private DateFormat(Key key) {
    this.hasVersion5Rules = key.pattern().startsWith(VERSION_5_MARKER);
    this.pattern = CharMatcher.anyOf(VERSION_5_MARKER).trimLeadingFrom(key.pattern());
    boolean usesBundledZones = hasVersion5Rules && !key.pattern().startsWith(JDK_ZONES_MARKER);
    this.alternatives =
        Splitter.on("||")
            .splitToStream(pattern)
            .flatMap(
                name ->
                    Stream.concat(
                        hasVersion5Rules
                            ? findVersion5Alternative(name, key.readsWeekDates()).stream()
                            : Stream.empty(),
                        Stream.of(compileAlternative(name, key.readsWeekDates()))))
            .map(
                alternative ->
                    usesBundledZones && alternative instanceof CalendarText text
                        ? text.withBundledZones()
                        : alternative)
            .toList();
  }

  /**
   * Returns a user's {@code pattern} in a form that carries the rules of {@code version}, also to
   * another node. Version 5 reads more texts than version 4, and has {@link BundledTimeZones}.
   */
  public static String selectRules(String pattern, FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5) && !pattern.startsWith(VERSION_5_MARKER)
        ? VERSION_5_MARKER + pattern
        : pattern;
  }

  /** Like {@link #selectRules}, for a search of values whose zones the JDK has resolved. */
  static String selectRulesWithJdkZones(String pattern, FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5) ? JDK_ZONES_MARKER + pattern : pattern;
  }

  /** Returns whether version 5 may read a text under {@code pattern} differently from version 4. */
  static boolean dependsOnRules(String pattern) {
    return Splitter.on("||")
        .splitToStream(pattern)
        .anyMatch(
            name ->
                findVersion5Alternative(name, /* readsWeekDates= */ false).isPresent()
                    || readsZoneNames(name));
  }

  private static boolean readsZoneNames(String name) {
    return findNamedAlternative(name) == null
        ? DatePatternChecker.hasZoneName(name)
        : NamedDateFormats.isIsoFormat(name);
  }

  /** Throws an {@link IllegalArgumentException} unless a user's {@code pattern} compiles. */
  public static void checkSyntax(String pattern) {
    checkArgument(
        !pattern.startsWith(VERSION_5_MARKER),
        "a date format must not start with [%s]",
        VERSION_5_MARKER);
    forPattern(pattern);
  }

  boolean hasVersion5Rules() {
    return hasVersion5Rules;
  }

  /**
   * Returns the format for {@code pattern}. It ignores the week fields of a text, as the values of
   * mappings from release 0.1.0 require.
   *
   * @throws IllegalArgumentException if the pattern is invalid
   */
  public static DateFormat forPattern(String pattern) {
    return getCachedFormat(new Key(pattern, /* readsWeekDates= */ false));
  }

  /** Like {@link #forPattern}, for a format that also reads ISO 8601 week dates. */
  public static DateFormat withWeekDates(String pattern) {
    return getCachedFormat(new Key(pattern, /* readsWeekDates= */ true));
  }

  private static DateFormat getCachedFormat(Key key) {
    DateFormat format = CACHE.get(key);
    return format != null ? format : CACHE.computeIfAbsent(key, DateFormat::new);
  }

  static boolean hasWeekDate(String pattern) {
    return Splitter.on("||").splitToStream(pattern).anyMatch(DatePatternChecker::isWeekDate);
  }

  /** Applies {@link #checkPattern} to the alternatives that have a week-based year. */
  public static void checkWeekBasedYear(String pattern) {
    Splitter.on("||")
        .splitToStream(pattern)
        .filter(DatePatternChecker::hasWeekBasedYear)
        .forEach(DatePatternChecker::checkPattern);
  }

  /** Like {@link #checkPattern}, with the limit on the length of a pattern in a search. */
  public static String checkSearchPattern(String pattern) {
    checkArgument(
        pattern.length() <= MAX_SEARCH_PATTERN_LENGTH,
        "a date format may have at most %s characters, got %s",
        MAX_SEARCH_PATTERN_LENGTH,
        pattern.length());
    return checkPattern(pattern);
  }

  /**
   * Returns {@code pattern} if a request may use it. {@link #forPattern} accepts more, because
   * stored mappings may have patterns that are now refused.
   *
   * @throws IllegalArgumentException if the pattern is invalid, or would ignore a part of a value
   */
  public static String checkPattern(String pattern) {
    checkSyntax(pattern);
    for (String name : Splitter.on("||").split(pattern)) {
      if (findNamedAlternative(name) == null) {
        DatePatternChecker.checkPattern(name);
      }
    }
    return pattern;
  }

  /**
   * Returns the epoch milliseconds of {@code text}.
   *
   * @param roundUp whether missing time fields take their highest value rather than their lowest
   * @throws IllegalArgumentException if no alternative matches
   */
  public long parseMillis(String text, boolean roundUp) {
    return parseMillis(text, roundUp, ZoneOffset.UTC);
  }

  long parseMillis(String text, boolean roundUp, ZoneId defaultZone) {
    Long millis = tryParseMillis(text, roundUp, defaultZone);
    if (millis == null) {
      throw new IllegalArgumentException("expected a date with format [" + pattern + "]");
    }
    return millis;
  }

  /** Returns whether {@code text} is a date in this format. */
  public boolean matches(String text) {
    return tryParseMillis(text, /* roundUp= */ false, ZoneOffset.UTC) != null;
  }

  /** Returns whether an alternative has a text for exactly the instant {@code epochMillis}. */
  public boolean canRepresent(long epochMillis) {
    return alternatives.stream().anyMatch(alternative -> alternative.canRepresent(epochMillis));
  }

  /** Formats an instant in UTC with the first alternative. Stored sources depend on this text. */
  public String formatMillis(long epochMillis) {
    return alternatives.getFirst().formatMillis(epochMillis, ZoneOffset.UTC, Locale.ROOT);
  }

  /** Formats an instant in {@code zone}, with ISO 8601 weeks and the first alternative. */
  public String formatMillis(long epochMillis, ZoneId zone) {
    if (alternatives.getFirst() instanceof EpochCount(long millisPerUnit)
        && epochMillis % millisPerUnit != 0) {
      return BigDecimal.valueOf(epochMillis)
          .divide(BigDecimal.valueOf(millisPerUnit))
          .toPlainString();
    }
    try {
      return alternatives.getFirst().formatMillis(epochMillis, zone, ISO_WEEK_LOCALE);
    } catch (DateTimeException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "format [%s] cannot show %d: %s", pattern, epochMillis, e.getMessage());
    }
  }

  private @Nullable Long tryParseMillis(String text, boolean roundUp, ZoneId defaultZone) {
    for (Alternative alternative : alternatives) {
      Long millis = alternative.tryParseMillis(text, roundUp, defaultZone);
      if (millis != null) {
        return millis;
      }
    }
    return null;
  }

  private static Optional<Alternative> findVersion5Alternative(
      String name, boolean readsWeekDates) {
    return name.startsWith(JAVA_TIME_PREFIX)
        ? Optional.of(compileAlternative(name.substring(JAVA_TIME_PREFIX.length()), readsWeekDates))
        : Optional.ofNullable(NamedDateFormats.findVersion5Formatters(name))
            .map(
                named ->
                    new CalendarText(named.parser(), named.printer(), /* isWeekDate= */ false));
  }

  private static Alternative compileAlternative(String name, boolean readsWeekDates) {
    Alternative named = findNamedAlternative(name);
    if (named != null) {
      return named;
    }
    DateTimeFormatter formatter = NamedDateFormats.compilePattern(name);
    boolean isWeekDate = readsWeekDates && DatePatternChecker.isWeekDate(name);
    return new CalendarText(
        isWeekDate ? formatter.withLocale(ISO_WEEK_LOCALE) : formatter, formatter, isWeekDate);
  }

  private static @Nullable Alternative findNamedAlternative(String name) {
    return switch (name) {
      case "epoch_millis" -> new EpochCount(1);
      case "epoch_second" -> new EpochCount(1000);
      default -> {
        NamedDateFormats.Formatters named = NamedDateFormats.findFormatters(name);
        yield named == null
            ? null
            : new CalendarText(named.parser(), named.printer(), /* isWeekDate= */ false);
      }
    };
  }

  private interface Alternative {
    @Nullable Long tryParseMillis(String text, boolean roundUp, ZoneId defaultZone);

    String formatMillis(long epochMillis, ZoneId zone, Locale locale);

    boolean canRepresent(long epochMillis);
  }

  private record EpochCount(long millisPerUnit) implements Alternative {
    private static final Pattern DECIMAL =
        Pattern.compile("-?\\d{1,15}\\.\\d{1,20}([eE]\\+?\\d{1,2})?");

    @Override
    public @Nullable Long tryParseMillis(String text, boolean roundUp, ZoneId defaultZone) {
      Long count = Longs.tryParse(text);
      if (count == null) {
        return DECIMAL.matcher(text).matches() ? tryParseDecimal(text) : null;
      }
      if (count > Long.MAX_VALUE / 1000 || count < Long.MIN_VALUE / 1000) {
        return null;
      }
      return count * millisPerUnit + (roundUp ? millisPerUnit - 1 : 0);
    }

    private @Nullable Long tryParseDecimal(String text) {
      BigDecimal millis = new BigDecimal(text).multiply(BigDecimal.valueOf(millisPerUnit));
      return Longs.tryParse(millis.setScale(0, RoundingMode.FLOOR).toPlainString());
    }

    @Override
    public String formatMillis(long epochMillis, ZoneId zone, Locale locale) {
      return Long.toString(Math.floorDiv(epochMillis, millisPerUnit));
    }

    /** A count may have a fraction. */
    @Override
    public boolean canRepresent(long epochMillis) {
      return true;
    }
  }

  private record CalendarText(
      DateTimeFormatter parser,
      DateTimeFormatter printer,
      boolean isWeekDate,
      boolean usesBundledZones)
      implements Alternative {
    CalendarText(DateTimeFormatter parser, DateTimeFormatter printer, boolean isWeekDate) {
      this(parser, printer, isWeekDate, /* usesBundledZones= */ false);
    }

    CalendarText withBundledZones() {
      return new CalendarText(parser, printer, isWeekDate, /* usesBundledZones= */ true);
    }

    @Override
    public @Nullable Long tryParseMillis(String text, boolean roundUp, ZoneId defaultZone) {
      Long instant =
          parser == NamedDateFormats.STRICT_ISO_PARSER && !roundUp
              ? UtcInstants.tryParseMillis(text)
              : null;
      if (instant != null) {
        return instant;
      }
      ParsePosition position = new ParsePosition(0);
      if (!(parser.toFormat().parseObject(text, position) instanceof TemporalAccessor fields)
          || position.getIndex() < text.length()) {
        return null;
      }
      try {
        LocalDateTime time =
            LocalDateTime.of(
                isWeekDate ? getWeekDate(fields) : getDate(fields),
                LocalTime.of(
                    getField(fields, HOUR_OF_DAY, roundUp ? 23 : 0),
                    getTimeField(fields, text, MINUTE_OF_HOUR, roundUp),
                    getTimeField(fields, text, SECOND_OF_MINUTE, roundUp),
                    getTimeField(fields, text, MILLI_OF_SECOND, roundUp) * 1_000_000));
        ZoneId zone = fields.query(TemporalQueries.zone());
        if (zone != null && usesBundledZones) {
          zone = BundledTimeZones.resolveOffset(zone, time);
        }
        return time.atZone(Objects.requireNonNullElse(zone, defaultZone))
            .toInstant()
            .toEpochMilli();
      } catch (DateTimeException | ArithmeticException _) {
        return null;
      }
    }

    @Override
    public String formatMillis(long epochMillis, ZoneId zone, Locale locale) {
      return printer.withLocale(locale).format(Instant.ofEpochMilli(epochMillis).atZone(zone));
    }

    @Override
    public boolean canRepresent(long epochMillis) {
      try {
        String text = formatMillis(epochMillis, ZoneOffset.UTC, ISO_WEEK_LOCALE);
        return Objects.equals(
            tryParseMillis(text, /* roundUp= */ false, ZoneOffset.UTC), epochMillis);
      } catch (DateTimeException _) {
        return false;
      }
    }

    /** Returns the Monday of the week, unless the text names a day. */
    private static LocalDate getWeekDate(TemporalAccessor fields) {
      // The fourth of January is always in the first week.
      LocalDate firstWeek = LocalDate.of(fields.get(WeekFields.ISO.weekBasedYear()), 1, 4);
      long week =
          IsoFields.WEEK_OF_WEEK_BASED_YEAR
              .rangeRefinedBy(firstWeek)
              .checkValidValue(
                  fields.getLong(WeekFields.ISO.weekOfWeekBasedYear()),
                  IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      return firstWeek
          .plusWeeks(week - 1)
          .with(ChronoField.DAY_OF_WEEK, getField(fields, ChronoField.DAY_OF_WEEK, 1));
    }

    /** Strict resolution gives no date for the usual {@code yyyy}, which lacks an era. */
    private static LocalDate getDate(TemporalAccessor fields) {
      int year = getField(fields, YEAR, getField(fields, YEAR_OF_ERA, 1970));
      return fields.isSupported(MONTH_OF_YEAR) || fields.isSupported(DAY_OF_MONTH)
          ? LocalDate.of(
              year, getField(fields, MONTH_OF_YEAR, 1), getField(fields, DAY_OF_MONTH, 1))
          : LocalDate.ofYearDay(year, getField(fields, ChronoField.DAY_OF_YEAR, 1));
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
