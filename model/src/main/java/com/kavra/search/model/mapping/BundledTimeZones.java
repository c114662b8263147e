package com.kavra.search.model.mapping;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;

/**
 * Resolves the zone that a date names by the IANA database 2026e in ThreeTen-Backport. Each replica
 * parses a stored date itself, and again at a replay or a move, so the JDK's data must not decide.
 * Another release of the database needs another feature version.
 */
final class BundledTimeZones {
  /** JDK 25 cannot parse these names, so a later JDK that can must refuse them too. */
  static final Set<String> EXCLUDED_ZONE_IDS = Set.of("EST", "HST", "MST", "ROC");

  private BundledTimeZones() {}

  /**
   * Returns the offset of {@code time} in {@code zone}. In a gap or an overlap it is the one before
   * the transition, which gives the instant of {@link LocalDateTime#atZone}.
   *
   * @throws DateTimeException if the database lacks {@code zone}
   */
  static ZoneOffset resolveOffset(ZoneId zone, LocalDateTime time) {
    if (zone instanceof ZoneOffset offset) {
      return offset;
    }
    if (EXCLUDED_ZONE_IDS.contains(zone.getId())) {
      throw new DateTimeException("time zone [" + zone + "] is not supported");
    }
    try {
      return ZoneOffset.ofTotalSeconds(
          org.threeten.bp.ZoneId.of(zone.getId())
              .getRules()
              .getOffset(
                  org.threeten.bp.LocalDateTime.ofEpochSecond(
                      time.toEpochSecond(ZoneOffset.UTC),
                      /* nanoOfSecond= */ 0,
                      org.threeten.bp.ZoneOffset.UTC))
              .getTotalSeconds());
    } catch (org.threeten.bp.DateTimeException e) {
      throw new DateTimeException("cannot resolve time zone [" + zone + "]", e);
    }
  }
}
