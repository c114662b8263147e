package com.kavra.search.model.search;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * Divides time into the intervals of a date histogram, by the clocks of {@code zone}.
 *
 * @param length the length of an interval, in {@code unit}
 * @param unit milliseconds for a fixed interval, or else days, weeks or months
 * @param offsetMillis shifts every interval
 */
public record DateRounding(long length, ChronoUnit unit, ZoneId zone, long offsetMillis) {
  private static final long DAY_MILLIS = 86_400_000;

  /** The epoch is a Thursday, and weeks start on Monday. */
  private static final int EPOCH_DAY_OF_WEEK = 3;

  /** Returns the start of the interval that contains an instant, both in epoch milliseconds. */
  public long roundDown(long epochMillis) {
    long millis = epochMillis - offsetMillis;
    if (zone instanceof ZoneOffset fixed) {
      return roundDownAt(millis, fixed) + offsetMillis;
    }
    ZoneRules rules = zone.getRules();
    ZoneOffset zoneOffset = rules.getOffset(Instant.ofEpochMilli(millis));
    long start = roundDownAt(millis, zoneOffset);
    if (unit != ChronoUnit.MILLIS) {
      return LocalDate.ofInstant(Instant.ofEpochMilli(start), zoneOffset)
              .atStartOfDay(zone)
              .toInstant()
              .toEpochMilli()
          + offsetMillis;
    }
    // If the clocks were changed since that start, the interval began by the earlier offset.
    ZoneOffsetTransition transition = rules.previousTransition(Instant.ofEpochMilli(millis + 1));
    return transition == null || transition.toEpochSecond() * 1000 <= start
        ? start + offsetMillis
        : roundDown(transition.toEpochSecond() * 1000 - 1 + offsetMillis);
  }

  /** Returns the start of the interval after the one that starts at {@code startMillis}. */
  public long getNextStart(long startMillis) {
    // Intervals differ in length, so this steps by a fraction of the usual one and then looks back.
    long step = Math.max(1, estimateIntervalMillis() / 2);
    long next = startMillis;
    for (long probe = startMillis + step; next == startMillis; probe += step) {
      next = roundDown(probe);
    }
    while (roundDown(next - 1) > startMillis) {
      next = roundDown(next - 1);
    }
    return next;
  }

  /** Returns the usual length of an interval. */
  public long estimateIntervalMillis() {
    return length * unit.getDuration().toMillis();
  }

  private long roundDownAt(long millis, ZoneOffset zoneOffset) {
    long zoneMillis = zoneOffset.getTotalSeconds() * 1000L;
    long local = millis + zoneMillis;
    if (unit == ChronoUnit.MILLIS) {
      return millis - Math.floorMod(local, length);
    }
    long day = Math.floorDiv(local, DAY_MILLIS);
    if (unit == ChronoUnit.WEEKS) {
      day -= Math.floorMod(day + EPOCH_DAY_OF_WEEK, 7);
    } else if (unit == ChronoUnit.MONTHS) {
      LocalDate date = LocalDate.ofEpochDay(day);
      day = date.withDayOfMonth(1).minusMonths((date.getMonthValue() - 1) % length).toEpochDay();
    }
    return day * DAY_MILLIS - zoneMillis;
  }
}
