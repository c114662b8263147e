package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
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

/**
 * Runs and times searches on snapshots of an {@link EmbeddedShard}. Confined to one thread.
 *
 * <p>As one of several shards, it asks for what a coordinator would. Ids are hashed, so each rank
 * of the merged page is this shard's with equal probability; drawing those ranks decides whether
 * the request is repeated, and how many hits are fetched.
 */
final class EmbeddedSearcher {
  private static final IndexId INDEX_ID = new IndexId(0);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SearchCache cache = SearchCache.createDefault();
  private final SnapshotSearcher searcher = new LeafSearcher(cache);
  private final Map<StatisticsKey, Long> statistics = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final int shardCount;
  private long answerHash;

  /** Takes the term statistics of all later searches from {@code snapshot}. */
  EmbeddedSearcher(EngineSnapshot snapshot, int shardCount) {
    this.shardCount = shardCount;
    searcher.visitStatistics(
        EmbeddedShard.SCHEMA, snapshot, SearchScope.ALL_PARTITIONS, statistics::put);
  }

  SearchCache.Statistics getCacheStatistics() {
    return cache.getStatistics();
  }

  /** Returns a hash of all answers, which must be the same for every version of the engine. */
  long getAnswerHash() {
    return answerHash;
  }

  /** Runs a search, records its stages in {@code timings}, and returns their total CPU time. */
  long timeSearch(Search generated, EngineSnapshot snapshot, SearchTimings timings) {
    byte[] json = generated.toJson().getBytes(UTF_8);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    SearchRequest request = SearchRequestParser.parse(json);
    CompiledSearch search = CompiledSearch.compile(request, INDEX_ID, EmbeddedShard.SCHEMA, 0);
    long[] values =
        search.getStatisticsKeys().stream()
            .mapToLong(key -> statistics.getOrDefault(key, 0L))
            .toArray();
    long compiledNanos = THREADS.getCurrentThreadCpuTime();
    int pageEnd = request.from() + request.size();
    int hitLimit = ShardLimits.computeHitLimit(pageEnd, 1.0 / shardCount);
    int countLimit = ShardLimits.computeCountLimit(request.trackTotalHitsUpTo(), 1.0 / shardCount);
    QueryResult result =
        searcher
            .startSearch(search, values, snapshot, createScope(hitLimit, countLimit))
            .runToCompletion();
    int ownRankCount = drawOwnRankCount(pageEnd - 1);
    if (hitLimit < pageEnd && Math.min(ownRankCount, result.hits().size()) >= hitLimit) {
      SearchScope scope = createScope(pageEnd, SearchRequest.TRACK_NO_HITS);
      result = searcher.startSearch(search, values, snapshot, scope).runToCompletion();
    }
    ResultMerger merger = new ResultMerger(request);
    List<AggregationResult> aggregations =
        shardCount == 1 ? merger.reduceAggregations(result) : List.of();
    long queriedNanos = THREADS.getCurrentThreadCpuTime();
    List<RankedHit> page =
        shardCount == 1
            ? merger.getPage(result)
            : result.hits().stream().limit(drawOwnRankCount(request.size())).toList();
    List<FetchedDocument> documents = searcher.startFetch(search, snapshot, page).runToCompletion();
    long fetchedNanos = THREADS.getCurrentThreadCpuTime();
    timings.recordSearch(
        generated,
        compiledNanos - startNanos,
        queriedNanos - compiledNanos,
        fetchedNanos - queriedNanos);
    // How far a count passes its limit depends on the leaves.
    long hitCount = Math.min(result.hitCount(), countLimit + 1L);
    answerHash = answerHash * 31 + Objects.hash(hitCount, aggregations.toString());
    for (FetchedDocument document : documents) {
      answerHash = answerHash * 31 + document.id().hashCode();
    }
    return fetchedNanos - startNanos;
  }

  private SearchScope createScope(int hitLimit, int countLimit) {
    return new SearchScope(SearchScope.ALL_PARTITIONS, countLimit, shardCount == 1, hitLimit, null);
  }

  private int drawOwnRankCount(int rankCount) {
    int ownCount = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      ownCount += random.nextInt(shardCount) == 0 ? 1 : 0;
    }
    return ownCount;
  }
}
