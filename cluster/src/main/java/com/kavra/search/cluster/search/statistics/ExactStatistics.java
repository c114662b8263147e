package com.kavra.search.cluster.search.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.plan.FeatureStatistics;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the statistics of a search on the shards, so that they depend only on the documents.
 *
 * <p>Counts are cached for the state of the index that this node's last search has read. A search
 * that used the cache and then reads another state runs again. See
 * journal/statistics-of-the-documents.md. Thread-safe.
 */
final class ExactStatistics {
  /**
   * After a change of text the cache is unused for this long. Under steady writes, a search that
   * used it would often run twice.
   */
  private static final long MIN_STABLE_NANOS = Duration.ofMillis(250).toNanos();

  private final StatisticsReads reads;
  private final CountCache cache;
  private final Supplier<ClusterMap> mapSupplier;
  private final LongSupplier nanoClock;
  private final Map<IndexId, TextState> lastStates = new ConcurrentHashMap<>();

  private final AtomicLong lastStateNumber = new AtomicLong();

  /**
   * Identifies the text of all documents of an index.
   *
   * @param mapVersion a retirement or a recovery drops counts of changes, so those are comparable
   *     only under one map
   * @param stableNanos the monotonic time from which counts of this state are cached
   */
  record TextState(
      long number, long mapVersion, Map<ShardId, Long> textChangeCounts, long stableNanos) {}

  ExactStatistics(
      StatisticsReads reads,
      CountCache cache,
      Supplier<ClusterMap> mapSupplier,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.reads = reads;
    this.cache = cache;
    this.mapSupplier = mapSupplier;
  }

  /** Returns the exact values of {@code keys}, and counts those that the cache lacks. */
  CompletableFuture<SearchStatistics> resolveKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, boolean mayUseCache) {
    IndexId indexId = plan.index().id();
    TextState state = mayUseCache ? findStableState(indexId) : null;
    long[] values = new long[keys.size()];
    Arrays.setAll(
        values,
        i ->
            state == null
                ? CountTable.UNKNOWN
                : cache.getValue(indexId, state.number, keys.get(i)));
    int[] missingIndexes =
        IntStream.range(0, values.length).filter(i -> values[i] == CountTable.UNKNOWN).toArray();
    SearchStatistics statistics =
        new SearchStatistics(values, missingIndexes.length < values.length ? state : null);
    if (missingIndexes.length == 0) {
      return completedFuture(statistics);
    }
    List<StatisticsKey> missingKeys = Arrays.stream(missingIndexes).mapToObj(keys::get).toList();
    return reads
        .countKeysWithProgress(scope, plan, missingKeys)
        .thenCompose(
            counted -> {
              // Two reads of one shard during a move can give a sum that no state has.
              boolean isCacheable =
                  state != null
                      && counted.state().isDocumentCountKnown()
                      && counted.state().textChangeCounts().equals(state.textChangeCounts);
              for (int i = 0; i < missingIndexes.length; i++) {
                StatisticsKey key = missingKeys.get(i);
                values[missingIndexes[i]] = counted.values()[i];
                // An update in place changes a rank feature without a change of text.
                if (state != null && isCacheable && !FeatureStatistics.isFeature(key.field())) {
                  cache.putValue(indexId, state.number, key, counted.values()[i]);
                }
              }
              return isSuperseded(statistics, counted.state())
                  ? resolveKeys(scope, plan, keys, /* mayUseCache= */ false)
                  : completedFuture(statistics);
            });
  }

  /** Records the state that a search has read, for which later searches may cache counts. */
  void recordState(IndexId indexId, CorpusState state) {
    TextState lastState = findLastState(indexId);
    if (lastState == null || !lastState.textChangeCounts.equals(state.textChangeCounts())) {
      lastStates.put(
          indexId,
          new TextState(
              lastStateNumber.incrementAndGet(),
              mapSupplier.get().getVersion(),
              state.textChangeCounts(),
              nanoClock.getAsLong() + (lastState == null ? 0 : MIN_STABLE_NANOS)));
    }
  }

  /** Returns whether {@code statistics} include cached counts of other text than {@code state}. */
  boolean isSuperseded(SearchStatistics statistics, CorpusState state) {
    TextState cachedState = statistics.cachedState();
    return cachedState != null
        && (cachedState.mapVersion != mapSupplier.get().getVersion()
            || !cachedState.textChangeCounts.equals(state.textChangeCounts()));
  }

  /** Forgets the indices that have been deleted. */
  void retainIndices(ClusterMap map) {
    lastStates.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
  }

  private @Nullable TextState findStableState(IndexId indexId) {
    TextState state = findLastState(indexId);
    return state != null && nanoClock.getAsLong() - state.stableNanos >= 0 ? state : null;
  }

  private @Nullable TextState findLastState(IndexId indexId) {
    TextState state = lastStates.get(indexId);
    return state != null && state.mapVersion == mapSupplier.get().getVersion() ? state : null;
  }
}
