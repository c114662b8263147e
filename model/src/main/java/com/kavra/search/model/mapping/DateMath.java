package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates date bounds such as {@code now-7d/d} and {@code 2026-01-01||+1M}. */
public final class DateMath {
  private static final Pattern OPERATION = Pattern.compile("(?:/|([+-]\\d{0,9}))([yMwdhHms])");
  private static final String NOW = "now";
  private static final String ANCHOR_SEPARATOR = "||";

  private DateMath() {}

  /** Returns epoch milliseconds. With {@code roundUp}, rounding gives a unit's last millisecond. */
  public static long evaluate(
      String text, DateFormat format, boolean roundUp, long nowMillis, ZoneId zone) {
    if (text.startsWith(NOW)) {
      return applyOperations(nowMillis, text.substring(NOW.length()), format, roundUp, zone);
    }
    int separatorIndex = text.indexOf(ANCHOR_SEPARATOR);
    if (separatorIndex < 0) {
      return format.parseMillis(text, roundUp, zone);
    }
    return applyOperations(
        format.parseMillis(text.substring(0, separatorIndex), /* roundUp= */ false, zone),
        text.substring(separatorIndex + ANCHOR_SEPARATOR.length()),
        format,
        roundUp,
        zone);
  }

  private static long applyOperations(
      long anchorMillis, String operations, DateFormat format, boolean roundUp, ZoneId zone) {
    ZonedDateTime time = Instant.ofEpochMilli(anchorMillis).atZone(zone);
    Matcher matcher = OPERATION.matcher(operations);
    try {
      for (int offset = 0; offset < operations.length(); offset = matcher.end()) {
        checkArgument(
            matcher.region(offset, operations.length()).lookingAt(),
            "invalid date math [%s]",
            operations);
        ChronoUnit unit = parseUnit(matcher.group(2));
        if (matcher.group(1) != null) {
          String amount = matcher.group(1);
          time = time.plus(Long.parseLong(amount.length() == 1 ? amount + "1" : amount), unit);
        } else {
          time = truncate(time, unit);
          // A day that starts with a clock change has no midnight, and passes its 01:00 on.
          time = format.hasVersion5Rules() ? truncate(time, unit) : time;
          time = roundUp ? time.plus(1, unit).minus(1, ChronoUnit.MILLIS) : time;
        }
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("date math [" + operations + "] is out of range", e);
    }
  }

  private static ChronoUnit parseUnit(String symbol) {
    return switch (symbol) {
      case "y" -> ChronoUnit.YEARS;
      case "M" -> ChronoUnit.MONTHS;
      case "w" -> ChronoUnit.WEEKS;
      case "d" -> ChronoUnit.DAYS;
      case "h", "H" -> ChronoUnit.HOURS;
      case "m" -> ChronoUnit.MINUTES;
      default -> ChronoUnit.SECONDS;
    };
  }

  private static ZonedDateTime truncate(ZonedDateTime time, ChronoUnit unit) {
    return switch (unit) {
      case YEARS -> time.truncatedTo(ChronoUnit.DAYS).withDayOfYear(1);
      case MONTHS -> time.truncatedTo(ChronoUnit.DAYS).withDayOfMonth(1);
      case WEEKS -> time.truncatedTo(ChronoUnit.DAYS).with(DayOfWeek.MONDAY);
      default -> time.truncatedTo(unit);
    };
  }
}
