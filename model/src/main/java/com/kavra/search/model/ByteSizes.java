package com.kavra.search.model;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses sizes such as {@code 512}, {@code 40mb} or {@code 10GB}, in powers of 1,024. */
public final class ByteSizes {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,15})(b|kb|mb|gb)?");
  private static final List<String> UNITS = List.of("b", "kb", "mb", "gb");

  private ByteSizes() {}

  /** Returns the number of bytes, or nothing if {@code text} is malformed or overflows a long. */
  public static OptionalLong parseBytes(String text) {
    Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      return OptionalLong.empty();
    }
    int shift = matcher.group(2) == null ? 0 : 10 * UNITS.indexOf(matcher.group(2));
    long count = Long.parseLong(matcher.group(1));
    return count <= Long.MAX_VALUE >> shift
        ? OptionalLong.of(count << shift)
        : OptionalLong.empty();
  }
}
