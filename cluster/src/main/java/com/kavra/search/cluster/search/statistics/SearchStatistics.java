package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.Nullable;

/**
 * The statistics with which one search scores one index.
 *
 * @param values parallel to the search's statistics keys
 * @param version null if the search counted all values itself, and from feature version 5 on
 * @param cachedState the state whose cached counts the search used, if any
 */
public record SearchStatistics(
    long[] values,
    @Nullable StatisticsVersion version,
    ExactStatistics.@Nullable TextState cachedState) {
  SearchStatistics(long[] values, @Nullable StatisticsVersion version) {
    this(values, version, null);
  }
}
