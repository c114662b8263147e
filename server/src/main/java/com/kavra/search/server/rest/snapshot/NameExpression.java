package com.kavra.search.server.rest.snapshot;

import com.google.common.base.Splitter;
import com.kavra.search.model.NamePatterns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names and patterns of repositories or snapshots. */
record NameExpression(List<String> terms) {

  /** Parses a comma-separated list. Null and {@code _all} match every name. */
  static NameExpression parse(@Nullable String text) {
    return new NameExpression(
        Splitter.on(',').splitToList(text == null || text.equals("_all") ? "*" : text));
  }

  boolean matches(String name) {
    return terms.stream().anyMatch(term -> NamePatterns.matches(term, name));
  }

  /** Returns the terms that must match something. */
  List<String> getExactNames() {
    return terms.stream().filter(term -> !term.contains("*")).toList();
  }
}
