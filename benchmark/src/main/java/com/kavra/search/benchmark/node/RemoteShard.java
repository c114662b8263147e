package com.kavra.search.benchmark.node;

import com.google.common.primitives.Longs;
import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.cluster.ranking.RankingSource;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.search.query.SearchedIndex;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.cluster.search.statistics.StatisticsService;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.search.SearchRequestParser;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.transport.NettyTransport;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The measured node's shard, as the coordinators of an index of many such shards know it.
 * Thread-safe.
 */
final class RemoteShard {
  private final ReadDispatcher dispatcher;
  private final StatisticsService statistics;
  private final ReadPlan plan;
  private final ReadPlan indexPlan;
  private final Map<StatisticsKey, Long> hints = new ConcurrentHashMap<>();
  private final NodeInfo node;
  private final Corpus corpus;

  /** {@code map} must have one shard with one replica. */
  RemoteShard(ClusterMap map, Corpus corpus, NettyTransport transport, Scheduler scheduler) {
    this.corpus = corpus;
    SearchEnvironment environment =
        new SearchEnvironment(
            transport,
            transport.getTimerExecutor(),
            scheduler,
            scheduler.getBackgroundExecutor(),
            new FixedMapSource(map),
            new LeafSearcher(SearchCache.createDefault()),
            _ -> CompletableFuture.completedFuture(Optional.empty()),
            RankingSource.NONE,
            WaveSettings.DEFAULT,
            ShardSettings.DEFAULT.tombstoneRetention(),
            new SplittableRandom(corpus.seed()));
    dispatcher =
        new ReadDispatcher(
            transport,
            environment.executor(),
            scheduler,
            environment.mapSource(),
            environment.random());
    statistics =
        new StatisticsService(
            environment,
            new ReadServer(
                transport, environment.executor(), scheduler, environment.mapSource(), _ -> null));
    plan = dispatcher.getPlan(map, map.getIndices().iterator().next());
    indexPlan =
        plan.selectRoutes(Collections.nCopies(corpus.shareCount(), plan.routes().getFirst()));
    node = map.getNode(plan.routes().getFirst().replicas().getFirst());
  }

  NodeInfo getNode() {
    return node;
  }

  IndexMetadata getIndex() {
    return plan.index();
  }

  int getNewestGeneration() {
    return plan.newestGeneration();
  }

  ShardTarget getTarget() {
    return plan.routes().getFirst().target();
  }

  /** Compiles a search with the statistics of an index whose shards all have those of this one. */
  CompletableFuture<SearchedIndex> compileSearch(byte[] json) {
    CompiledSearch compiled =
        CompiledSearch.compile(
            SearchRequestParser.parse(json), getIndex().id(), getIndex().schema(), 0);
    List<StatisticsKey> keys = compiled.getStatisticsKeys();
    return findStatistics(keys)
        .thenApply(
            values ->
                new SearchedIndex(
                    indexPlan,
                    compiled,
                    json,
                    null,
                    new SearchStatistics(values, null),
                    corpus.listingCount(),
                    /* isGuessed= */ !keys.isEmpty()));
  }

  /** Counts each key once, as a coordinator's hints do. */
  private CompletableFuture<long[]> findStatistics(List<StatisticsKey> keys) {
    long[] values =
        keys.stream().mapToLong(key -> hints.getOrDefault(key, CountTable.UNKNOWN)).toArray();
    if (!Longs.contains(values, CountTable.UNKNOWN)) {
      return CompletableFuture.completedFuture(values);
    }
    return dispatcher
        .runRead(
            ReadMessages.DEFAULT_TIMEOUT,
            (scope, _) -> statistics.resolveKeys(scope, plan, keys, /* mayUseCache= */ false))
        .thenApply(
            counts -> {
              Arrays.setAll(
                  values,
                  index ->
                      hints.computeIfAbsent(
                          keys.get(index), _ -> counts.values()[index] * corpus.shareCount()));
              return values;
            });
  }
}
