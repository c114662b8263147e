package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.ExecutorCounters;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs and times searches on snapshots of an {@link EmbeddedShard}. Thread-safe.
 *
 * <p>As one of several shards, it asks for what a coordinator would. Ids are hashed, so each rank
 * of the merged page is this shard's with equal probability; drawing those ranks decides whether
 * the request is repeated, and whether the page needs more documents than a reply has.
 */
final class EmbeddedSearcher {
  private static final IndexId INDEX_ID = new IndexId(0);

  /** A node lets its cache use the heap that its data leaves free, which is about half. */
  private static final int INVERSE_FREE_HEAP_SHARE = 2;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder buildNanos = new LongAdder();
  private final SearchCache cache = SearchCache.createDefault(this::submitBuild);
  private final LeafSearcher searcher = new LeafSearcher(cache);
  private final Map<StatisticsKey, Long> statistics = new HashMap<>();

  private final int shardCount;
  private final LongAdder answerHash = new LongAdder();

  /**
   * One search of a run.
   *
   * @param sequenceNumber seeds its draws, so that they do not depend on the order of execution
   * @param hasNewText whether no earlier search of the run had its query
   */
  record Request(Search search, long sequenceNumber, boolean hasNewText) {}

  /**
   * Takes the weights of all later searches from {@code snapshot}, in place of a coordinator's
   * hints. Each search still counts its terms, as a shard does to verify those.
   */
  EmbeddedSearcher(EngineSnapshot snapshot, int shardCount) {
    this.shardCount = shardCount;
    cache.limitCapacity(Runtime.getRuntime().maxMemory() / INVERSE_FREE_HEAP_SHARE);
    searcher.visitStatistics(
        EmbeddedShard.SCHEMA, snapshot, SearchScope.ALL_PARTITIONS, statistics::put);
  }

  SearchCache.Statistics getCacheStatistics() {
    return cache.getStatistics();
  }

  /** Returns the CPU time of the cache's background builds since the last call. */
  long takeBuildNanos() {
    return buildNanos.sumThenReset();
  }

  private void submitBuild(Runnable slice) {
    ForkJoinPool.commonPool()
        .execute(
            () -> {
              long startNanos = THREADS.getCurrentThreadCpuTime();
              slice.run();
              buildNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
            });
  }

  ExecutorCounters getExecutorCounters() {
    return searcher.getCounters();
  }

  /** Returns a hash of all answers, which must be the same for every version of the engine. */
  long getAnswerHash() {
    return answerHash.sum();
  }

  /** Runs a search, records its stages in {@code timings}, and returns their total CPU time. */
  long timeSearch(Request generated, EngineSnapshot snapshot, SearchTimings timings) {
    SplittableRandom random = new SplittableRandom(generated.sequenceNumber());
    byte[] json = generated.search().toJson().getBytes(UTF_8);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    SearchRequest request = SearchRequestParser.parse(json);
    CompiledSearch search = CompiledSearch.compile(request, INDEX_ID, EmbeddedShard.SCHEMA, 0);
    long[] values =
        search.getStatisticsKeys().stream()
            .mapToLong(key -> statistics.getOrDefault(key, 0L))
            .toArray();
    long compiledNanos = THREADS.getCurrentThreadCpuTime();
    if (values.length > 0) {
      searcher
          .startCounts(search.getStatisticsKeys(), snapshot, SearchScope.ALL_PARTITIONS)
          .runToCompletion();
    }
    long countedNanos = THREADS.getCurrentThreadCpuTime();
    int pageEnd = request.from() + request.size();
    int hitLimit = ShardLimits.computeHitLimit(pageEnd, 1.0 / shardCount);
    int countLimit = ShardLimits.computeCountLimit(request.trackTotalHitsUpTo(), 1.0 / shardCount);
    QueryResult result =
        searcher
            .startSearch(search, values, snapshot, createScope(hitLimit, countLimit))
            .runToCompletion();
    int ownRankCount = drawOwnRankCount(random, pageEnd - 1);
    if (hitLimit < pageEnd && Math.min(ownRankCount, result.hits().size()) >= hitLimit) {
      SearchScope scope = createScope(pageEnd, SearchRequest.TRACK_NO_HITS);
      result = searcher.startSearch(search, values, snapshot, scope).runToCompletion();
    }
    ResultMerger merger = new ResultMerger(request);
    List<AggregationResult> aggregations =
        shardCount == 1 ? merger.reduceAggregations(result, 0, FeatureVersion.LATEST) : List.of();
    long queriedNanos = THREADS.getCurrentThreadCpuTime();
    int pageCount = shardCount == 1 ? request.size() : drawOwnRankCount(random, request.size());
    // A reply has the documents of all its hits but the last, which spares most searches a fetch.
    int fetchCount = Math.max(pageCount, request.aggregations().isEmpty() ? hitLimit - 1 : 0);
    List<RankedHit> fetched =
        shardCount == 1
            ? merger.getPage(result)
            : result.hits().subList(0, Math.min(fetchCount, result.hits().size()));
    List<FetchedDocument> documents =
        searcher.startFetch(search, snapshot, fetched).runToCompletion();
    long fetchedNanos = THREADS.getCurrentThreadCpuTime();
    documents = documents.subList(0, Math.min(pageCount, documents.size()));
    timings.recordSearch(
        generated,
        compiledNanos - startNanos,
        countedNanos - compiledNanos,
        queriedNanos - countedNanos,
        fetchedNanos - queriedNanos);
    // How far a count passes the shard's even share depends on the leaves and on the executor.
    int evenShare = Math.min(countLimit, request.trackTotalHitsUpTo() / shardCount);
    long hitCount = Math.min(result.hitCount(), evenShare + 1L);
    answerHash.add(
        random.nextLong() * hashAnswer(hitCount, result.hits(), aggregations, documents));
    return fetchedNanos - startNanos;
  }

  private static long hashAnswer(
      long hitCount,
      List<RankedHit> hits,
      List<AggregationResult> aggregations,
      List<FetchedDocument> documents) {
    long hash = Objects.hash(hitCount, aggregations.toString());
    for (RankedHit hit : hits) {
      hash = hash * 31 + Objects.hash(hit.tieKey(), hit.score(), hit.sortValues());
    }
    for (FetchedDocument document : documents) {
      hash = hash * 31 + document.id().hashCode();
    }
    return hash;
  }

  private SearchScope createScope(int hitLimit, int countLimit) {
    return new SearchScope(SearchScope.ALL_PARTITIONS, countLimit, shardCount == 1, hitLimit, null);
  }

  private int drawOwnRankCount(SplittableRandom random, int rankCount) {
    int ownCount = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      ownCount += random.nextInt(shardCount) == 0 ? 1 : 0;
    }
    return ownCount;
  }
}
