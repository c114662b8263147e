package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.StatisticsKey;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench engine}: the CPU time of a search in one shard, on one thread. */
@Command(
    name = "engine",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times searches in one shard engine inside this process, with updates in between.")
public final class EngineBenchCommand implements Callable<Integer> {
  private static final int SEARCHES_PER_SNAPSHOT = 20;
  private static final IndexId INDEX_ID = new IndexId(0);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The searches to send. */
  enum Mix {
    MAIN,
    DISTINCT,
    PAGES,
    EXPENSIVE
  }

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--dir",
      required = true,
      description = "Keeps the loaded listings for later runs.")
  private Path directory = Path.of("");

  @Option(names = "--listings", description = "The number of listings.")
  private int listingCount = 2_000_000;

  @Option(names = "--seed", description = "The seed of the listings and of the traffic.")
  private long seed = 1;

  @Option(names = "--mix", description = "The searches: ${COMPLETION-CANDIDATES}.")
  private Mix mix = Mix.MAIN;

  @Option(names = "--searches", description = "The searches in each round.")
  private int searchCount = 50_000;

  @Option(
      names = "--rounds",
      description = "The rounds. The first includes compilation and cold caches.")
  private int roundCount = 3;

  @Option(names = "--updates-per-search", description = "The updates applied before each search.")
  private int updatesPerSearch = 2;

  private final SearchCache cache = SearchCache.createDefault();
  private final SnapshotSearcher searcher = new LeafSearcher(cache);
  private final Map<StatisticsKey, Long> statistics = new HashMap<>();

  /** A hash of all answers, which must be the same for every version of the engine. */
  private long answerHash;

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = new ListingGenerator(seed, listingCount);
    SearchGenerator searches = new SearchGenerator(listings, seed);
    UpdateGenerator updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, seed);
    try (EmbeddedShard shard = new EmbeddedShard(directory, listings)) {
      EngineSnapshot snapshot = shard.createSnapshot();
      searcher.visitStatistics(
          EmbeddedShard.SCHEMA, snapshot, SearchScope.ALL_PARTITIONS, statistics::put);
      for (int round = 1; round <= roundCount; round++) {
        SearchTimings timings = new SearchTimings();
        SearchCache.Statistics cacheBefore = cache.getStatistics();
        for (int i = 0; i < searchCount; i++) {
          if (i % SEARCHES_PER_SNAPSHOT == 0) {
            snapshot.release();
            for (int j = 0; j < SEARCHES_PER_SNAPSHOT * updatesPerSearch; j++) {
              shard.applyUpdate(updates.generateUpdate());
            }
            snapshot = shard.createSnapshot();
          }
          timeSearch(generateSearch(searches), snapshot, timings);
        }
        printRound(round, snapshot, cacheBefore, timings);
      }
      snapshot.release();
    }
    return 0;
  }

  private Search generateSearch(SearchGenerator searches) {
    return switch (mix) {
      case MAIN -> searches.generateSimpleSearch();
      case DISTINCT -> searches.generateDistinctSearch();
      case PAGES -> searches.generateResultPage();
      case EXPENSIVE -> searches.generateExpensiveSearch();
    };
  }

  private void timeSearch(Search generated, EngineSnapshot snapshot, SearchTimings timings) {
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
  }

  private void printRound(
      int round, EngineSnapshot snapshot, SearchCache.Statistics before, SearchTimings timings) {
    SearchCache.Statistics after = cache.getStatistics();
    long hitCount = after.hitCount() - before.hitCount();
    long lookupCount = hitCount + after.missCount() - before.missCount();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "Round %d: answer hash %016x, cache hits %.1f%%, cache %d MiB, leaves %s%n%s%n",
        round,
        answerHash,
        100.0 * (double) hitCount / (double) Math.max(1, lookupCount),
        after.usedBytes() >> 20,
        snapshot.getLeaves().stream().map(Leaf::getMaxDocument).toList(),
        timings.formatTable(round == roundCount));
    output.flush();
  }
}
