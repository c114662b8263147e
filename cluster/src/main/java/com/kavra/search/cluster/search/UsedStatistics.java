package com.kavra.search.cluster.search;

import com.google.common.collect.Streams;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The term statistics with which a search has scored one index.
 *
 * @param values parallel to {@code keys}
 */
public record UsedStatistics(IndexId indexId, List<StatisticsKey> keys, List<Long> values) {
  /** Replaces each of {@code otherValues} whose key in {@code otherKeys} this search has used. */
  public void overwriteValues(List<StatisticsKey> otherKeys, long[] otherValues) {
    Map<StatisticsKey, Long> valuesByKey = new HashMap<>();
    Streams.forEachPair(keys.stream(), values.stream(), valuesByKey::put);
    Arrays.setAll(
        otherValues, index -> valuesByKey.getOrDefault(otherKeys.get(index), otherValues[index]));
  }
}
