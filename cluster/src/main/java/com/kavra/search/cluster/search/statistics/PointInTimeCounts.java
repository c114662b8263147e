package com.kavra.search.cluster.search.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.PointInTimeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The statistics of points in time. They are counted on the snapshots, so every coordinator gets
 * the same values at any time. A cache spares later pages that round. Thread-safe.
 */
final class PointInTimeCounts {
  private static final long MAX_CACHE_BYTES = 2 << 20;
  private static final int BYTES_PER_KEY = 256;

  private record Lookup(PointInTimeId id, IndexId indexId, List<StatisticsKey> keys) {
    int estimateMemoryBytes() {
      return keys.stream()
          .mapToInt(key -> BYTES_PER_KEY + Character.BYTES * key.getText().length())
          .sum();
    }
  }

  private final StatisticsReads reads;
  private final Cache<Lookup, long[]> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHE_BYTES)
          .<Lookup, long[]>weigher((lookup, _) -> lookup.estimateMemoryBytes())
          .build();

  PointInTimeCounts(StatisticsReads reads) {
    this.reads = reads;
  }

  CompletableFuture<long[]> countKeys(
      ReadScope scope, ReadPlan plan, PointInTimeId id, List<StatisticsKey> keys) {
    Lookup lookup = new Lookup(id, plan.index().id(), List.copyOf(keys));
    long[] cached = cache.getIfPresent(lookup);
    if (cached != null) {
      return completedFuture(cached.clone());
    }
    return reads
        .countKeys(scope, plan, keys)
        .thenApply(
            values -> {
              cache.put(lookup, values.clone());
              return values;
            });
  }
}
