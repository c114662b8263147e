package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.Nullable;

/**
 * The statistics with which one search scores one index.
 *
 * @param values parallel to the search's statistics keys
 * @param cachedState the state whose cached counts the search used, if any
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SearchStatistics(long[] values, ExactStatistics.@Nullable TextState cachedState) {}
