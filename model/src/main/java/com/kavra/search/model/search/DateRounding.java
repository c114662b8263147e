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
 * @param unit milliseconds for a fixed interval, or else a calendar unit from seconds to months
 * @param offsetMillis shifts every interval
 */
public record DateRounding(long length, ChronoUnit unit, ZoneId zone, long offsetMillis) {
  private static final long DAY_MILLIS = 86_400_000;

  /** Exceeds the difference between any two zone offsets. */
  private static final long MAX_SHIFT_MILLIS = 2 * DAY_MILLIS;

  /** The epoch is a Thursday, and weeks start on Monday. */
  private static final int EPOCH_DAY_OF_WEEK = 3;

  /**
   * About 285,000 years. A numeric field can hold more, which date arithmetic would overflow on.
   */
  private static final long MAX_MILLIS = 1L << 53;

  /** Returns the nearest instant that can be rounded. */
  public static long clampMillis(long epochMillis) {
    return Math.clamp(epochMillis, -MAX_MILLIS, MAX_MILLIS);
  }

  /** Returns the start of the interval that contains an instant, both in epoch milliseconds. */
  public long roundDown(long epochMillis) {
    long millis = epochMillis - offsetMillis;
    if (zone instanceof ZoneOffset fixed) {
      return roundDownAt(millis, fixed) + offsetMillis;
    }
    if (unit.isTimeBased()) {
      return roundDownTime(millis) + offsetMillis;
    }
    ZoneOffset zoneOffset = zone.getRules().getOffset(Instant.ofEpochMilli(millis));
    return LocalDate.ofInstant(Instant.ofEpochMilli(roundDownAt(millis, zoneOffset)), zoneOffset)
            .atStartOfDay(zone)
            .toInstant()
            .toEpochMilli()
        + offsetMillis;
  }

  /**
   * Returns true only if every instant from {@code firstMillis} to {@code lastMillis} rounds down
   * to {@code startMillis}. A transition between them may set the clocks back past the start of an
   * interval.
   */
  public boolean isWithinOneInterval(long firstMillis, long lastMillis, long startMillis) {
    ZoneOffsetTransition next =
        zone.getRules().nextTransition(Instant.ofEpochMilli(firstMillis - offsetMillis));
    return (next == null
            || next.getInstant().isAfter(Instant.ofEpochMilli(lastMillis - offsetMillis)))
        && roundDown(firstMillis) == startMillis
        && roundDown(lastMillis) == startMillis;
  }

  public DateRounding withoutOffset() {
    return new DateRounding(length, unit, zone, 0);
  }

  private long roundDownTime(long epochMillis) {
    ZoneRules rules = zone.getRules();
    long millis = epochMillis;
    while (true) {
      long start = roundDownAt(millis, rules.getOffset(Instant.ofEpochMilli(millis)));
      ZoneOffsetTransition transition = rules.previousTransition(Instant.ofEpochMilli(millis + 1));
      if (transition == null || transition.toEpochSecond() * 1000 <= start) {
        return start;
      }
      long transitionMillis = transition.toEpochSecond() * 1000;
      if (unit == ChronoUnit.MILLIS
          && transitionMillis - start <= transition.getDuration().toMillis()) {
        // The clocks skipped the start of this fixed interval.
        return transitionMillis;
      }
      // The interval began by an earlier offset. Transitions far from both of its ends have no
      // effect.
      boolean isNearEnd = transitionMillis > start + estimateIntervalMillis() - MAX_SHIFT_MILLIS;
      millis =
          isNearEnd
              ? transitionMillis - 1
              : Math.min(transitionMillis - 1, start + MAX_SHIFT_MILLIS);
    }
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
    if (unit.isTimeBased()) {
      return millis - Math.floorMod(local, estimateIntervalMillis());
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
