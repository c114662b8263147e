package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.Nullable;

/**
 * The statistics with which one search scores one index.
 *
 * @param values parallel to the search's statistics keys
 * @param version null if the search counted all values itself
 */
public record SearchStatistics(long[] values, @Nullable StatisticsVersion version) {}
