package com.kavra.search.engine.search.plan;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sub-fields that OpenSearch indexes for {@code search_as_you_type}, {@code index_prefixes} and
 * {@code index_phrases}. They do not exist here, so a search of one would silently match nothing.
 */
public final class AuxiliaryFields {
  private static final String PREFIX_SUFFIX = "._index_prefix";
  private static final String PHRASE_SUFFIX = "._index_phrase";

  private AuxiliaryFields() {}

  /** Throws a 400 if {@code name} is such a sub-field, from feature version 6. */
  public static void checkName(Mapping mapping, FeatureVersion version, String name) {
    FieldMapping parent = findParent(mapping, name);
    if (parent != null && version.isAtLeast(FeatureVersion.V6)) {
      throw ErrorType.INVALID_QUERY.createException(
          "field [%s] is not indexed; search [%s] with %s",
          name,
          parent.name(),
          name.endsWith(PREFIX_SUFFIX)
              ? "[prefix], [match_bool_prefix] or [match_phrase_prefix]"
              : "[match_phrase]");
    }
  }

  /**
   * Like {@link #checkName}, for the fields of a text query. If {@code matchesPrefix}, the query
   * may name a prefix field beside its parent, which has all its matches.
   */
  static void checkFields(
      Mapping mapping, FeatureVersion version, List<BoostedField> fields, boolean matchesPrefix) {
    for (BoostedField field : fields) {
      FieldMapping parent = findParent(mapping, field.pattern());
      if (parent != null
          && !(matchesPrefix
              && field.pattern().endsWith(PREFIX_SUFFIX)
              && FieldPatterns.resolveBoosts(mapping, fields).containsKey(parent))) {
        checkName(mapping, version, field.pattern());
      }
    }
  }

  /** {@code name} may be a pattern. Returns null unless it names only such sub-fields. */
  private static @Nullable FieldMapping findParent(Mapping mapping, String name) {
    if (!(name.endsWith(PREFIX_SUFFIX) || name.endsWith(PHRASE_SUFFIX))
        || !FieldPatterns.listFields(mapping, name).isEmpty()) {
      return null;
    }
    return FieldPatterns.listFields(mapping, name.substring(0, name.lastIndexOf('.'))).stream()
        .filter(field -> field.type() == FieldType.TEXT)
        .findFirst()
        .orElse(null);
  }
}
