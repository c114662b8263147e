package com.kavra.search.server.rest.common;

import com.google.common.base.Splitter;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.server.http.RestRequest;
import java.util.List;

/** The aliases that the path variable {@code name} addresses, all by default. */
public record AliasSelector(List<String> patterns) {
  public static AliasSelector of(RestRequest request) {
    String names = request.findPathVariable("name");
    return new AliasSelector(
        names == null || names.equals("_all") ? List.of("*") : Splitter.on(',').splitToList(names));
  }

  public List<String> selectAliases(IndexMetadata index) {
    CurrentTask.pollPreemption();
    return index.aliases().stream().filter(this::isSelected).toList();
  }

  /** The last pattern that matches decides. After the first one, {@code -pattern} excludes. */
  public boolean isSelected(String alias) {
    for (int index = patterns.size() - 1; index >= 0; index--) {
      String pattern = patterns.get(index);
      boolean isExclusion = index > 0 && pattern.startsWith("-");
      if (NamePatterns.matches(isExclusion ? pattern.substring(1) : pattern, alias)) {
        return !isExclusion;
      }
    }
    return false;
  }
}
