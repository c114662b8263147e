package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.postings.Glob;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Resolves field names that may contain {@code *}. */
public final class FieldPatterns {
  private FieldPatterns() {}

  /** Returns the mapped fields that {@code pattern} names, in the order of the mapping. */
  public static List<FieldMapping> listFields(Mapping mapping, String pattern) {
    if (!pattern.contains("*")) {
      FieldMapping field = mapping.findField(pattern);
      return field == null ? List.of() : List.of(field);
    }
    Glob glob = Glob.parse(pattern.replace("\\", "\\\\").replace("?", "\\?"), false);
    return mapping.getVisibleFields().stream()
        .filter(field -> glob.matches(new BytesRef(field.name())))
        .toList();
  }
}
