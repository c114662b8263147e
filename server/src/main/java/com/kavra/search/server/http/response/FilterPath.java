package com.kavra.search.server.http.response;

import com.google.common.base.Splitter;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.scheduler.CurrentTask;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The {@code filter_path} parameter at one position of a response: comma-separated dotted paths,
 * with {@code *} within a name, {@code **} for any number of names and a leading {@code -} to
 * exclude. Each set holds the rest of the paths that lead to the position; an empty rest is a
 * match.
 */
record FilterPath(Set<List<String>> includes, Set<List<String>> excludes) {
  /** A dot after a backslash is part of a name. */
  private static final Splitter NAME_SPLITTER = Splitter.onPattern("(?<!\\\\)\\.");

  /** Returns the filter at the root. An empty {@code parameter} includes everything. */
  static FilterPath parse(String parameter) {
    Set<List<String>> includes = new HashSet<>();
    Set<List<String>> excludes = new HashSet<>();
    for (String path : Splitter.on(',').trimResults().omitEmptyStrings().split(parameter)) {
      boolean isExclude = path.startsWith("-");
      List<String> names =
          NAME_SPLITTER
              .splitToStream(path.substring(isExclude ? 1 : 0))
              .map(name -> name.replace("\\.", "."))
              .toList();
      (isExclude ? excludes : includes).add(names);
    }
    if (includes.isEmpty()) {
      includes.add(List.of());
    }
    return new FilterPath(includes, excludes);
  }

  /** Returns whether nothing at or below this position is included. */
  boolean isExcluded() {
    return includes.isEmpty() || excludes.contains(List.of());
  }

  /** Returns whether this position is included, apart from exclusions. */
  boolean isIncluded() {
    return includes.contains(List.of());
  }

  /** Returns the filter at the property {@code name} of the object at this position. */
  FilterPath enterProperty(String name) {
    if (isIncluded() && excludes.isEmpty()) {
      return this;
    }
    return new FilterPath(
        isIncluded() ? includes : advancePaths(includes, name), advancePaths(excludes, name));
  }

  private static Set<List<String>> advancePaths(Set<List<String>> paths, String name) {
    Set<List<String>> advanced = new HashSet<>();
    for (List<String> path : paths) {
      CurrentTask.pollPreemption();
      int index = 0;
      while (index < path.size() - 1 && path.get(index).equals("**")) {
        index++;
      }
      if (index > 0) {
        advanced.add(path.subList(index - 1, path.size()));
      }
      if (NamePatterns.matches(path.get(index), name)) {
        advanced.add(path.subList(index + 1, path.size()));
      }
    }
    return advanced;
  }
}
