package com.kavra.search.engine.search.plan;

import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.CurrentTask;
import java.util.List;

/** Resolves field names that may contain {@code *}. */
public final class FieldPatterns {
  private FieldPatterns() {}

  /** Returns the mapped fields that {@code pattern} names, in the order of the mapping. */
  public static List<FieldMapping> listFields(Mapping mapping, String pattern) {
    if (!pattern.contains("*")) {
      FieldMapping field = mapping.findField(pattern);
      return field == null ? List.of() : List.of(field);
    }
    CurrentTask.pollPreemption();
    return mapping.getVisibleFields().stream()
        .filter(field -> NamePatterns.matches(pattern, field.name()))
        .toList();
  }
}
