package com.kavra.search.server.rest.snapshot;

import com.google.common.base.Splitter;
import com.kavra.search.model.NamePatterns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names and patterns of repositories or snapshots. A term that starts with {@code -} excludes
 * earlier matches.
 */
record NameExpression(List<String> terms) {

  /** Parses a comma-separated list. Null and {@code _all} match every name. */
  static NameExpression parse(@Nullable String text) {
    return new NameExpression(
        Splitter.on(',').splitToList(text == null || text.equals("_all") ? "*" : text));
  }

  boolean matches(String name) {
    return terms.reversed().stream()
        .filter(term -> NamePatterns.matches(getPattern(term), name))
        .findFirst()
        .filter(term -> !isExclusion(term))
        .isPresent();
  }

  boolean matchesEveryName() {
    return terms.contains("*") && terms.stream().noneMatch(NameExpression::isExclusion);
  }

  /** Returns the names that must exist. A misspelled exclusion would delete what it is to keep. */
  List<String> getExactNames() {
    return terms.stream()
        .filter(term -> !term.contains("*"))
        .map(NameExpression::getPattern)
        .toList();
  }

  private static boolean isExclusion(String term) {
    return term.startsWith("-");
  }

  private static String getPattern(String term) {
    return isExclusion(term) ? term.substring(1) : term;
  }
}
