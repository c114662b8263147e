package com.kavra.search.model.mapping;

import com.google.common.collect.Comparators;
import com.kavra.search.model.ErrorType;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses OpenSearch's time values, such as {@code 30s} and {@code 500ms}. */
public final class TimeValues {
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "nanos", ChronoUnit.NANOS,
          "micros", ChronoUnit.MICROS,
          "ms", ChronoUnit.MILLIS,
          "s", ChronoUnit.SECONDS,
          "m", ChronoUnit.MINUTES,
          "h", ChronoUnit.HOURS,
          "d", ChronoUnit.DAYS);
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,12})(nanos|micros|ms|s|m|h|d)");

  /** Longer values are cut to this, so that a deadline in nanoseconds cannot overflow. */
  private static final Duration MAX_VALUE = Duration.ofDays(365);

  private static final Duration MAX_DATE_DISTANCE = Duration.ofDays(100_000_000);

  private TimeValues() {}

  /** Parses {@code text}; {@code parameter} names it in the error. */
  public static Duration parse(String parameter, String text) {
    return Comparators.min(parseDateDistance(parameter, text), MAX_VALUE);
  }

  /** Like {@link #parse}, for a distance between dates, which may exceed a year. */
  public static Duration parseDateDistance(String parameter, String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[%s] must be a time value such as 30s or 500ms, got [%s]", parameter, text);
    }
    Duration value =
        Duration.of(
            Long.parseLong(matcher.group(1)), Objects.requireNonNull(UNITS.get(matcher.group(2))));
    return Comparators.min(value, MAX_DATE_DISTANCE);
  }
}
