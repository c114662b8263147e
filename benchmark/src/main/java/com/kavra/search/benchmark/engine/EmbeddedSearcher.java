package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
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

/** Runs and times searches on snapshots of an {@link EmbeddedShard}. Confined to one thread. */
final class EmbeddedSearcher {
  private static final IndexId INDEX_ID = new IndexId(0);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SearchCache cache = SearchCache.createDefault();
  private final SnapshotSearcher searcher = new LeafSearcher(cache);
  private final Map<StatisticsKey, Long> statistics = new HashMap<>();
  private long answerHash;

  /** Takes the term statistics of all later searches from {@code snapshot}. */
  EmbeddedSearcher(EngineSnapshot snapshot) {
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
    SearchScope scope =
        new SearchScope(SearchScope.ALL_PARTITIONS, request.trackTotalHitsUpTo(), true);
    QueryResult result = searcher.startSearch(search, values, snapshot, scope).runToCompletion();
    ResultMerger merger = new ResultMerger(request);
    List<AggregationResult> aggregations = merger.reduceAggregations(result);
    long queriedNanos = THREADS.getCurrentThreadCpuTime();
    List<FetchedDocument> documents =
        searcher.startFetch(search, snapshot, merger.getPage(result)).runToCompletion();
    long fetchedNanos = THREADS.getCurrentThreadCpuTime();
    timings.recordSearch(
        generated,
        compiledNanos - startNanos,
        queriedNanos - compiledNanos,
        fetchedNanos - queriedNanos);
    answerHash =
        answerHash * 31 + Objects.hash(merger.getTotalHits(result), aggregations.toString());
    for (FetchedDocument document : documents) {
      answerHash = answerHash * 31 + document.id().hashCode();
    }
    return fetchedNanos - startNanos;
  }
}
