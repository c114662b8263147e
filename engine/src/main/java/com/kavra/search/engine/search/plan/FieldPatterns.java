package com.kavra.search.engine.search.plan;

import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.scheduler.CurrentTask;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Resolves field names that may contain {@code *}. */
public final class FieldPatterns {
  private static final FieldMapping ID_FIELD =
      new FieldMapping(0, "_id", FieldType.KEYWORD, FieldOptions.DEFAULTS, null);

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

  /** Returns the fields that a text query with {@code patterns} searches, with their boosts. */
  static Map<FieldMapping, Float> resolveBoosts(Mapping mapping, List<BoostedField> patterns) {
    Map<FieldMapping, Float> boostsByField = new LinkedHashMap<>();
    for (BoostedField boosted : patterns) {
      String pattern = QueryParser.checkSearchable("fields", boosted.pattern());
      for (FieldMapping field :
          pattern.equals(ID_FIELD.name()) ? List.of(ID_FIELD) : listFields(mapping, pattern)) {
        if (!pattern.contains("*") || field.isSearchable()) {
          boostsByField.merge(field, boosted.boost(), FieldPatterns::multiplyBoosts);
        }
      }
    }
    return boostsByField;
  }

  /** Returns false for a numeric field and {@code _id}, in which only whole values can be found. */
  static boolean hasTerms(FieldMapping field) {
    return field.type().hasTerms() && !field.name().equals(ID_FIELD.name());
  }

  /** Returns the boost of a field that is named twice, which is finite. */
  static float multiplyBoosts(float left, float right) {
    return Math.min(left * right, Float.MAX_VALUE);
  }
}
