package com.kavra.search.cluster.search.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountRounding;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.suggest.CountSource;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Supplies searches with cluster-wide term statistics (I7).
 *
 * <p>They are {@link ExactStatistics}, rounded by {@link CountRounding}. A search that uses cached
 * counts assumes the {@link CorpusState} that it will read, and runs again if it was wrong. From
 * feature version 6 on, most searches take their statistics from {@link StatisticsHints} instead.
 * Thread-safe.
 */
public final class StatisticsService {
  private static final long MAX_CACHE_BYTES = 24 << 20;
  private static final long MAX_HINT_BYTES = 64 << 20;

  private final StatisticsHints hints;
  private final StatisticsReads reads;
  private final PointInTimeCounts pointInTimeCounts;
  private final CountCache cache;
  private final ExactStatistics exactStatistics;

  /** The size of each index when this node last searched it. */
  private final Map<IndexId, Long> documentCounts = new ConcurrentHashMap<>();

  public StatisticsService(SearchEnvironment environment, ReadServer server) {
    HeapAccount account = environment.scheduler().getHeapAccounts().termStatistics;
    cache = new CountCache(Math.min(account.getMaxBytes() / 2, MAX_CACHE_BYTES));
    HintExchange exchange = new HintExchange(environment);
    hints =
        new StatisticsHints(
            environment.searcher(),
            Math.min(account.getMaxBytes() / 2, MAX_HINT_BYTES),
            environment.executor()::getMonotonicNanos,
            exchange::publishHint);
    exchange.registerReceiver(hints::receiveHint);
    reads = new StatisticsReads(server, environment.searcher());
    pointInTimeCounts = new PointInTimeCounts(reads);
    exactStatistics =
        new ExactStatistics(
            reads,
            cache,
            environment.mapSource()::getMap,
            environment.executor()::getMonotonicNanos);
    environment.mapSource().addListener(this::retainIndices);
  }

  /** Lets other nodes count terms in the snapshots of {@code source}. */
  public void registerPointsInTime(ReadServer server, ViewSource source) {
    reads.registerPointsInTime(server, source);
  }

  /** Returns the heap of the hints and cached counts of all indices. */
  public long computeMemoryBytes() {
    return hints.getMemoryBytes() + cache.getMemoryBytes();
  }

  public StatisticsHints getHints() {
    return hints;
  }

  /**
   * Returns the values of {@code keys} for the index of {@code plan}. Counts those that this node
   * lacks, or all unless {@code mayUseCache}.
   */
  public CompletableFuture<SearchStatistics> resolveKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, boolean mayUseCache) {
    if (keys.isEmpty()) {
      return completedFuture(new SearchStatistics(new long[0], null));
    }
    ReadPlan.PointInTime pointInTime = plan.pointInTime();
    CompletableFuture<SearchStatistics> exact =
        pointInTime == null
            ? exactStatistics.resolveKeys(scope, plan, keys, mayUseCache)
            : pointInTimeCounts
                .countKeys(scope, plan, pointInTime.reference().id(), keys)
                .thenApply(values -> new SearchStatistics(values, null));
    return exact.thenApply(
        statistics -> {
          CountRounding.roundValues(keys, statistics.values());
          return statistics;
        });
  }

  /**
   * Replaces the hints of {@code guess} by counts that need no barrier and no frame. That takes one
   * round trip, which is a fraction of a counting round, and the query still verifies the result.
   */
  public CompletableFuture<?> refreshHints(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, SearchStatistics guess) {
    return reads
        .estimateKeys(scope, plan, keys)
        .thenCompose(counts -> hints.verifyGuess(scope, plan.index().id(), keys, guess, counts));
  }

  /**
   * Returns for each of {@code plans} the values of its keys, summed over the indices that need the
   * same key.
   *
   * @param keyLists parallel to {@code plans}
   */
  public CompletableFuture<List<SearchStatistics>> sumKeys(
      ReadScope scope, List<ReadPlan> plans, List<List<StatisticsKey>> keyLists) {
    List<CompletableFuture<CountTable>> tables = new ArrayList<>();
    for (int i = 0; i < plans.size(); i++) {
      if (!keyLists.get(i).isEmpty()) {
        tables.add(reads.countTable(scope, plans.get(i), keyLists.get(i)));
      }
    }
    List<StatisticsKey> allKeys = keyLists.stream().flatMap(List::stream).distinct().toList();
    return Futures.collectUntilFailure(tables)
        .thenCompose(counted -> TableSum.addTables(counted, scope::submitTask))
        .thenCompose(sum -> KeyLookup.lookUpValues(scope, allKeys, sum::getValue))
        .thenApply(
            values -> {
              CountRounding.roundValues(allKeys, values);
              Map<StatisticsKey, Long> valuesByKey = new HashMap<>();
              for (int i = 0; i < values.length; i++) {
                valuesByKey.put(allKeys.get(i), values[i]);
              }
              return keyLists.stream()
                  .map(keys -> keys.stream().mapToLong(valuesByKey::get).toArray())
                  .map(indexValues -> new SearchStatistics(indexValues, null))
                  .toList();
            });
  }

  /** Returns the statistics of the index of {@code plan}, which {@code scope} has just searched. */
  public CountSource openCounts(ReadScope scope, ReadPlan plan) {
    return new CountSource() {
      @Override
      public CompletableFuture<Counts> countKeysAndDocuments(List<StatisticsKey> keys) {
        return countKeys(Stream.concat(keys.stream(), Stream.of(StatisticsKey.INDEX_SIZE)).toList())
            .thenApply(table -> new Counts(table, table.getValue(StatisticsKey.INDEX_SIZE)));
      }

      @Override
      public CompletableFuture<CountTable> countKeys(List<StatisticsKey> keys) {
        return reads.countTable(scope, plan, keys);
      }

      @Override
      public <T> CompletableFuture<T> runOnWorker(Supplier<T> step) {
        return scope.submitTask(ResumableTask.fromStep(step));
      }
    };
  }

  /** Returns whether the state of {@code shards} has other statistics than a search has used. */
  public boolean isSuperseded(
      IndexId indexId, SearchStatistics statistics, List<ShardProgress> shards) {
    if (statistics.values().length == 0) {
      return false;
    }
    CorpusState state = CorpusState.of(shards);
    exactStatistics.recordState(indexId, state);
    return exactStatistics.isSuperseded(statistics, state);
  }

  /**
   * Takes the progress of all shards that a search has read, and remembers the size of the index
   * for the cost estimates of later searches.
   */
  public void recordProgress(IndexId indexId, List<ShardProgress> shards) {
    long documentCount = 0;
    for (ShardProgress shard : shards) {
      documentCount += shard.documentCount();
    }
    // Every search calls this, and a store would take the cache line from all other cores.
    if (Math.abs(documentCounts.getOrDefault(indexId, 0L) - documentCount) > documentCount / 64) {
      documentCounts.put(indexId, documentCount);
    }
  }

  /**
   * Returns the size of an index in its point in time, or when this node last searched it, or 0.
   */
  public long estimateDocumentCount(ReadPlan plan) {
    ReadPlan.PointInTime pointInTime = plan.pointInTime();
    return pointInTime == null
        ? documentCounts.getOrDefault(plan.index().id(), 0L)
        : pointInTime.documentCount();
  }

  /** Records an extra round that has travelled in a frame. */
  public void recordCountingRound() {
    reads.recordCountRound();
  }

  /** Returns how many searches have needed the extra round. */
  public long getExactRoundCount() {
    return reads.getCountRoundCount();
  }

  private void retainIndices(ClusterMap map) {
    documentCounts.keySet().removeIf(indexId -> map.findIndex(indexId) == null);
    exactStatistics.retainIndices(map);
    hints.retainIndices(map);
  }
}
