package com.kavra.search.engine.counts;

import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A text field or rank feature whose statistics {@link LiveCounts} can keep.
 *
 * @param sources the mapped field and its copies in enclosing levels, whose counts add up
 */
public record CountedField(String name, List<FieldMapping> sources) {
  /** Returns null if {@code name} is unmapped, or is neither a text field nor a rank feature. */
  static @Nullable CountedField resolveName(NestedLevels levels, String name) {
    List<String> fieldLevels = new ArrayList<>(levels.listNestedLevels(name));
    fieldLevels.add(NestedLevels.ROOT);
    List<FieldMapping> sources = new ArrayList<>();
    for (String level : fieldLevels) {
      FieldMapping field = levels.findField(level, name);
      if (field != null && (field.type() == FieldType.TEXT || field.options().isRankFeature())) {
        sources.add(field);
      }
    }
    return sources.isEmpty() ? null : new CountedField(name, List.copyOf(sources));
  }

  public boolean isRankFeature() {
    return sources.getFirst().options().isRankFeature();
  }
}
