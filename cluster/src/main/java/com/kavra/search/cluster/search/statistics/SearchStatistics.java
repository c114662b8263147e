package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.Nullable;

/**
 * The statistics with which one search scores one index.
 *
 * @param values parallel to the search's statistics keys
 * @param cachedState the state whose cached counts the search used, if any
 * @param riskClass the class in {@link GuessOutcomes}, if the values are a guess
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SearchStatistics(
    long[] values, ExactStatistics.@Nullable TextState cachedState, int riskClass) {
  public SearchStatistics(long[] values, ExactStatistics.@Nullable TextState cachedState) {
    this(values, cachedState, /* riskClass= */ 0);
  }
}
