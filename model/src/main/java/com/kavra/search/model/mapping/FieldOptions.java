package com.kavra.search.model.mapping;

import org.jspecify.annotations.Nullable;

/**
 * The parameters of a field in a mapping. A null component was not given.
 *
 * @param analyzer for text, the analyzer at index time
 * @param searchAnalyzer for text, the analyzer at search time
 * @param ignoreAbove for keyword, the length in chars past which a value is not indexed
 * @param scalingFactor for scaled_float, the factor applied before rounding
 * @param format for date, the formats separated by {@code ||}
 * @param index whether the field is searchable
 * @param docValues whether the field can be sorted and aggregated
 */
public record FieldOptions(
    @Nullable String analyzer,
    @Nullable String searchAnalyzer,
    @Nullable Integer ignoreAbove,
    @Nullable Double scalingFactor,
    @Nullable String format,
    @Nullable Boolean index,
    @Nullable Boolean docValues) {
  public static final FieldOptions DEFAULTS =
      new FieldOptions(null, null, null, null, null, null, null);
}
