package com.kavra.search.cluster.search.statistics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.cluster.search.statistics.CorpusSummary.Freshness;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountRounding;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.suggest.CountSource;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Supplies searches with cluster-wide term statistics (I7).
 *
 * <p>From feature version 5 on, they are {@link ExactStatistics}, rounded by {@link CountRounding}.
 * Until then they come from a {@link StatisticsVersion}, or are counted while none describes the
 * index. In both cases a search assumes the {@link CorpusState} that it will read, and runs again
 * if it was wrong. Thread-safe.
 */
public final class StatisticsService {
  private final StatisticsReads reads;
  private final PointInTimeCounts pointInTimeCounts;
  private final CountCache cache;
  private final ExactStatistics exactStatistics;
  private final VersionStore store;
  private final VersionExchange exchange;
  private final AtomicReference<ClusterMap> lastMap = new AtomicReference<>(ClusterMap.EMPTY);

  public StatisticsService(
      SearchEnvironment environment, ReadDispatcher dispatcher, ReadServer server) {
    HeapAccount account = environment.scheduler().getHeapAccounts().termStatistics;
    store = new VersionStore(account);
    cache = new CountCache(Math.min(account.getLimitBytes() / 4, CorpusSummary.MAX_TABLE_BYTES));
    reads =
        new StatisticsReads(
            dispatcher,
            server,
            environment.searcher(),
            environment.scheduler(),
            environment.executor());
    pointInTimeCounts = new PointInTimeCounts(reads);
    exactStatistics =
        new ExactStatistics(
            reads,
            cache,
            environment.mapSource()::getMap,
            environment.executor()::getMonotonicNanos);
    environment.mapSource().addListener(exactStatistics::retainIndices);
    exchange = new VersionExchange(environment, dispatcher, reads, store);
    environment.mapSource().addListener(store::retainIndices);
    environment.mapSource().addListener(this::markVersionsOfEmptiedShards);
  }

  /** Lets other nodes count terms in the snapshots of {@code source}. */
  public void registerPointsInTime(ReadServer server, ViewSource source) {
    reads.registerPointsInTime(server, source);
  }

  /** Returns the heap of the versions and cached counts of all indices. */
  public long computeMemoryBytes() {
    return store.computeMemoryBytes() + cache.getMemoryBytes();
  }

  /**
   * Covers a shard that took writes only between a version and the next search, which see neither.
   */
  private void markVersionsOfEmptiedShards(ClusterMap map) {
    ClusterMap previous = lastMap.getAndSet(map);
    for (IndexMetadata index : map.getIndices()) {
      if (previous.findIndex(index.id()) != null) {
        store.addEmptiedShards(
            index.id(),
            Sets.difference(getOwningShards(previous, index), getOwningShards(map, index)));
      }
    }
  }

  private static Set<ShardId> getOwningShards(ClusterMap map, IndexMetadata index) {
    return map.getRouting(index.id()).getPartitionsByShard().keySet();
  }

  /**
   * Returns the values of {@code keys} for the index of {@code plan}. Counts those that this node
   * lacks.
   *
   * @param mayUseVersion false to count all keys, with neither a version nor cached counts
   */
  public CompletableFuture<SearchStatistics> resolveKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, boolean mayUseVersion) {
    if (keys.isEmpty()) {
      return completedFuture(new SearchStatistics(new long[0], null));
    }
    boolean usesVersions = StatisticsVersion.isUsedBy(plan.index());
    ReadPlan.PointInTime pointInTime = plan.pointInTime();
    if (pointInTime == null && usesVersions) {
      return awaitSchedule(scope, plan.index().id())
          .thenCompose(_ -> lookUpKeys(scope, plan, keys, mayUseVersion));
    }
    CompletableFuture<SearchStatistics> exact =
        pointInTime == null
            ? exactStatistics.resolveKeys(scope, plan, keys, mayUseVersion)
            : pointInTimeCounts
                .countKeys(scope, plan, pointInTime.reference().id(), keys)
                .thenApply(values -> new SearchStatistics(values, null));
    return exact.thenApply(
        statistics -> {
          if (!usesVersions) {
            CountRounding.roundValues(keys, statistics.values());
          }
          return statistics;
        });
  }

  /**
   * Completes in {@code scope} when this node knows the version of each state that was read before
   * the call.
   */
  public CompletableFuture<Void> awaitSchedule(ReadScope scope, IndexId indexId) {
    CompletableFuture<Void> validity = exchange.awaitSchedule(indexId);
    return validity.isDone() ? validity : validity.thenRunAsync(() -> {}, scope);
  }

  private CompletableFuture<SearchStatistics> lookUpKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, boolean mayUseVersion) {
    StatisticsVersion version = store.findUsableVersion(plan.index().id());
    if (version == null) {
      exchange.requestBuild(plan.index().id());
    }
    if (version == null || !mayUseVersion) {
      return reads
          .countKeys(scope, plan, keys)
          .thenApply(values -> new SearchStatistics(values, null));
    }
    return KeyLookup.lookUpValues(scope, keys, key -> version.getValue(key, cache))
        .thenCompose(values -> countUnknownKeys(scope, plan, keys, values))
        .thenApply(values -> new SearchStatistics(values, version));
  }

  /** Returns the statistics of the index of {@code plan}, which {@code scope} has just searched. */
  public CountSource openCounts(ReadScope scope, ReadPlan plan) {
    return new CountSource() {
      @Override
      public CompletableFuture<Counts> countKeysAndDocuments(List<StatisticsKey> keys) {
        if (StatisticsVersion.isUsedBy(plan.index())) {
          return countKeys(keys).thenApply(table -> new Counts(table, estimateDocumentCount(plan)));
        }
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

  private CompletableFuture<long[]> countUnknownKeys(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, long[] values) {
    if (!Longs.contains(values, CountTable.UNKNOWN)) {
      return completedFuture(values);
    }
    int[] keyIndexes =
        IntStream.range(0, values.length).filter(i -> values[i] == CountTable.UNKNOWN).toArray();
    return reads
        .countKeys(scope, plan, Arrays.stream(keyIndexes).mapToObj(keys::get).toList())
        .thenApply(
            counts -> {
              for (int i = 0; i < counts.length; i++) {
                values[keyIndexes[i]] = counts[i];
              }
              return values;
            });
  }

  /**
   * Returns whether scores that were computed with {@code version} may be returned, given the
   * progress of all shards that the search read. Requests a new version if one is due.
   */
  public boolean confirmVersion(StatisticsVersion version, List<ShardProgress> shards) {
    Freshness freshness = version.assessFreshness(CorpusState.of(shards), exchange.hasSchedules());
    IndexId indexId = version.getIndexId();
    if (freshness != Freshness.CURRENT
        && store.getVersionNumber(indexId) == version.getNumber()
        && store.findActivationPoint(indexId) == null) {
      exchange.requestBuild(indexId);
    }
    return freshness != Freshness.MISLEADING;
  }

  /**
   * Returns whether the state of {@code shards} has other statistics than those that a search used.
   * Call {@link #awaitSchedule} and {@link #recordProgress} first.
   */
  public boolean isSuperseded(
      IndexId indexId, SearchStatistics statistics, List<ShardProgress> shards) {
    if (statistics.values().length == 0) {
      return false;
    }
    CorpusState state = CorpusState.of(shards);
    exactStatistics.recordState(indexId, state);
    if (exactStatistics.isSuperseded(statistics, state)) {
      return true;
    }
    StatisticsVersion used = statistics.version();
    StatisticsVersion active = store.findVersion(indexId);
    return active != null && confirmVersion(active, shards)
        ? used == null || used.getNumber() != active.getNumber()
        : used != null;
  }

  /**
   * Takes the progress of all shards that a search has read. Activates a version that waited for a
   * write, and remembers the size of the index for the cost estimates of later searches.
   */
  public void recordProgress(IndexId indexId, List<ShardProgress> shards) {
    exchange.activateScheduledVersion(indexId, shards);
    long documentCount = 0;
    for (ShardProgress shard : shards) {
      documentCount += shard.documentCount();
    }
    store.setDocumentCount(indexId, documentCount);
  }

  /**
   * Returns the size of an index in its point in time, or when this node last searched it, or 0.
   */
  public long estimateDocumentCount(ReadPlan plan) {
    ReadPlan.PointInTime pointInTime = plan.pointInTime();
    return pointInTime == null
        ? store.getDocumentCount(plan.index().id())
        : pointInTime.documentCount();
  }

  /** Returns how many searches have needed the extra round. */
  public long getExactRoundCount() {
    return reads.getCountRoundCount();
  }

  /** Returns how many versions this node has received or built. */
  public long getInstalledVersionCount() {
    return store.getInstalledCount();
  }
}
