package com.kavra.search.model.search;

import org.jspecify.annotations.Nullable;

/**
 * One part of the keys of a {@code composite} aggregation.
 *
 * @param hasMissingBucket whether documents without a value have the key null, and are not skipped
 */
public record CompositeSource(
    String name,
    String field,
    Grouping grouping,
    boolean descending,
    boolean hasMissingBucket,
    boolean missingFirst) {
  /** How a value becomes a key. */
  public sealed interface Grouping {
    record Terms() implements Grouping {}

    record Histogram(double interval) implements Grouping {}

    /** Keys are shown in {@code format}, or else in milliseconds. */
    record DateHistogram(DateRounding rounding, @Nullable String format) implements Grouping {}
  }
}
