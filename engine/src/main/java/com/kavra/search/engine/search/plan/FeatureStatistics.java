package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.query.FeatureFunction;
import org.jspecify.annotations.Nullable;

/**
 * Presents a rank feature to the statistics as a text field whose lengths are its encoded values,
 * so that their cluster-wide mean gives the default pivot. No mapped name starts with a dot.
 */
public final class FeatureStatistics {
  private static final String PREFIX = ".+";
  private static final String INVERSE_PREFIX = ".-";

  private FeatureStatistics() {}

  /** Returns the name under which the statistics have a text field or a rank feature. */
  public static String getFieldName(FieldMapping field) {
    return getFieldName(field.name(), field.options());
  }

  /** Like {@link #getFieldName(FieldMapping)}, for a field that queries read as {@code name}. */
  public static String getFieldName(String name, FieldOptions options) {
    if (!options.isRankFeature()) {
      return name;
    }
    return (options.hasNegativeImpact() ? INVERSE_PREFIX : PREFIX) + name;
  }

  /** Inverts {@link #getFieldName}. */
  public static String getMappedName(String fieldName) {
    return isFeature(fieldName) ? fieldName.substring(PREFIX.length()) : fieldName;
  }

  public static boolean isFeature(String fieldName) {
    return fieldName.startsWith(".");
  }

  /**
   * Returns the lengths for a name from {@link #getFieldName}, or null if the leaf lacks the field.
   */
  public static @Nullable FieldLengths findLengths(Leaf leaf, String fieldName) {
    if (!isFeature(fieldName)) {
      return leaf.getFieldLengths(fieldName);
    }
    NumericColumn column = leaf.getColumn(getMappedName(fieldName));
    boolean isInverse = fieldName.startsWith(INVERSE_PREFIX);
    // A positive float is encoded as its bits.
    return column == null
        ? null
        : document ->
            column.hasValue(document)
                ? FeatureFunction.encodeValue(
                    Float.intBitsToFloat((int) column.getValue(document, 0)), isInverse)
                : FieldLengths.MISSING;
  }
}
