package com.kavra.search.cluster.search.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;

/** Values of statistics keys, with one memory limit for all indices. Thread-safe. */
final class CountCache {
  private static final int BYTES_PER_ENTRY = 320;

  private final Cache<Entry, Long> cache;

  /**
   * Identifies one value.
   *
   * @param stateNumber identifies the documents of the index that were counted
   */
  private record Entry(IndexId indexId, long stateNumber, StatisticsKey key) {
    int estimateMemoryBytes() {
      return BYTES_PER_ENTRY + Character.BYTES * (key.field().length() + key.getText().length());
    }
  }

  CountCache(long maxBytes) {
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .<Entry, Long>weigher((entry, _) -> entry.estimateMemoryBytes())
            .build();
  }

  /** Returns the value of {@code key}, or {@link CountTable#UNKNOWN}. */
  long getValue(IndexId indexId, long stateNumber, StatisticsKey key) {
    Long value = cache.getIfPresent(new Entry(indexId, stateNumber, key));
    return value == null ? CountTable.UNKNOWN : value;
  }

  void putValue(IndexId indexId, long stateNumber, StatisticsKey key, long value) {
    cache.put(new Entry(indexId, stateNumber, key), value);
  }

  long getMemoryBytes() {
    return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
