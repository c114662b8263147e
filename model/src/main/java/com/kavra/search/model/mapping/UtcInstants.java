package com.kavra.search.model.mapping;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Parses the two commonest forms of a date without a formatter, which would take 2 µs a value. */
final class UtcInstants {
  private static final String SECONDS_TEMPLATE = "0000-00-00T00:00:00Z";
  private static final String MILLIS_TEMPLATE = "0000-00-00T00:00:00.000Z";

  private UtcInstants() {}

  /** Returns epoch milliseconds, or null if {@code text} has another form or is no valid date. */
  static @Nullable Long tryParseMillis(String text) {
    boolean hasMillis = matches(text, MILLIS_TEMPLATE);
    if (!hasMillis && !matches(text, SECONDS_TEMPLATE)) {
      return null;
    }
    try {
      LocalDateTime time =
          LocalDateTime.of(
              parseDigits(text, 0, 4),
              parseDigits(text, 5, 7),
              parseDigits(text, 8, 10),
              parseDigits(text, 11, 13),
              parseDigits(text, 14, 16),
              parseDigits(text, 17, 19));
      return time.toEpochSecond(ZoneOffset.UTC) * 1000
          + (hasMillis ? parseDigits(text, 20, 23) : 0);
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** A 0 in {@code template} matches any digit. */
  private static boolean matches(String text, String template) {
    if (text.length() != template.length()) {
      return false;
    }
    for (int i = 0; i < template.length(); i++) {
      char actual = text.charAt(i);
      char expected = template.charAt(i);
      if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
        return false;
      }
    }
    return true;
  }

  private static int parseDigits(String text, int start, int end) {
    return Integer.parseInt(text, start, end, 10);
  }
}
