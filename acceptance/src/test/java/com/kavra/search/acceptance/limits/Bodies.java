package com.kavra.search.acceptance.limits;

import com.google.errorprone.annotations.FormatMethod;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds large request bodies from templates in which {@code '} stands for {@code "}. */
final class Bodies {
  private Bodies() {}

  @FormatMethod
  static String formatJson(String template, Object... arguments) {
    return template.formatted(arguments).replace('\'', '"');
  }

  /** Joins {@code count} copies of {@code template}, each with its index in place of {@code #}. */
  static String joinCopies(int count, String separator, String template) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.replace("#", Integer.toString(index)))
        .collect(Collectors.joining(separator))
        .replace('\'', '"');
  }

  /** Returns {@code count} pairs of lines, as {@code _bulk} and {@code _msearch} take them. */
  static String joinLinePairs(int count, String firstLine, String secondLine) {
    return joinCopies(count, "", firstLine + "\n" + secondLine + "\n");
  }
}
