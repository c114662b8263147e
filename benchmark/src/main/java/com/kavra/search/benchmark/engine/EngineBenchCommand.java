package com.kavra.search.benchmark.engine;

import com.google.common.hash.Hashing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.SearchCache;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench engine}: the CPU time of a search in one shard. */
@Command(
    name = "engine",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times searches in one shard engine inside this process, with updates in between.")
public sealed class EngineBenchCommand implements Callable<Integer> permits ShardBenchCommand {
  private static final int SEARCHES_PER_SNAPSHOT = 24;
  private static final int MAX_PENDING_BATCHES_PER_THREAD = 4;

  /** The searches to send. */
  enum Mix {
    MAIN,
    DISTINCT,
    POPULARITY,
    PAGES,
    STOREFRONT,
    EXPENSIVE
  }

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin CorpusOptions corpus = new CorpusOptions();

  @Option(names = "--mix", description = "The searches: ${COMPLETION-CANDIDATES}.")
  private Mix mix = Mix.MAIN;

  @Option(names = "--searches", description = "The searches in each round.")
  private int searchCount = 50_000;

  @Option(
      names = "--rounds",
      description = "The rounds. The first includes compilation and cold caches.")
  private int roundCount = 3;

  @Option(names = "--updates-per-search", description = "The updates applied before each search.")
  double updatesPerSearch = 2;

  @Option(
      names = "--threads",
      description = "The threads that search. One more applies the updates.")
  private int threadCount = 1;

  @Option(
      names = "--page-cache-gb",
      description = "Keeps only the optional indexes that a node with this page cache would.")
  private @Nullable Double pageCacheGigabytes;

  /** The hashes of the queries that were sent. */
  private final LongOpenHashSet sentQueries = new LongOpenHashSet();

  private long sentCount;

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = corpus.createListings();
    SearchGenerator searches = corpus.createSearches();
    UpdateGenerator updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, corpus.seed);
    try (EmbeddedShard shard =
            EmbeddedShard.openLoaded(corpus.directory, listings, EmbeddedShard.SETTINGS);
        ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      if (pageCacheGigabytes != null) {
        shard.limitPageCache((long) (pageCacheGigabytes * 1e9));
      }
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Co-occurrence files: %.1f GB%n",
              (double) shard.getCooccurrenceBytes() / 1e9);
      EngineSnapshot initial = shard.createSnapshot();
      EmbeddedSearcher searcher = new EmbeddedSearcher(initial, corpus.shardCount);
      initial.release();
      for (int round = 1; round <= roundCount; round++) {
        SearchTimings timings = new SearchTimings();
        SearchCache.Statistics cacheBefore = searcher.getCacheStatistics();
        Queue<CompletableFuture<?>> batches = new ArrayDeque<>();
        for (int start = 0; start < searchCount; start += SEARCHES_PER_SNAPSHOT) {
          shard.applyUpdates(
              (int) (SEARCHES_PER_SNAPSHOT * updatesPerSearch), updates::generateUpdate);
          EngineSnapshot snapshot = shard.createSnapshot();
          List<EmbeddedSearcher.Request> batch =
              Stream.generate(() -> generateRequest(searches))
                  .limit(Math.min(SEARCHES_PER_SNAPSHOT, searchCount - start))
                  .toList();
          batches.add(
              CompletableFuture.runAsync(
                      () ->
                          batch.forEach(request -> searcher.timeSearch(request, snapshot, timings)),
                      threads)
                  .whenComplete((_, _) -> snapshot.release()));
          if (batches.size() > MAX_PENDING_BATCHES_PER_THREAD * threadCount) {
            batches.remove().join();
          }
        }
        batches.forEach(CompletableFuture::join);
        EngineSnapshot snapshot = shard.createSnapshot();
        printRound(round, searcher, snapshot, cacheBefore, timings);
        snapshot.release();
      }
    }
    return 0;
  }

  private EmbeddedSearcher.Request generateRequest(SearchGenerator searches) {
    Search search = generateSearch(searches);
    StringBuilder query = new StringBuilder();
    search.query().appendJson(query);
    long queryHash = Hashing.farmHashFingerprint64().hashUnencodedChars(query).asLong();
    return new EmbeddedSearcher.Request(search, sentCount++, sentQueries.add(queryHash));
  }

  private Search generateSearch(SearchGenerator searches) {
    return switch (mix) {
      case MAIN -> searches.generateSimpleSearch();
      case DISTINCT -> searches.generateDistinctSearch();
      case POPULARITY -> searches.generatePopularitySearch();
      case PAGES -> searches.generateResultPage();
      case STOREFRONT -> searches.generateStorefrontSearch();
      case EXPENSIVE -> searches.generateExpensiveSearch();
    };
  }

  private void printRound(
      int round,
      EmbeddedSearcher searcher,
      EngineSnapshot snapshot,
      SearchCache.Statistics before,
      SearchTimings timings) {
    SearchCache.Statistics after = searcher.getCacheStatistics();
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "Round %d: answer hash %016x, postings hits %s, ranking hits %s, cache %d MiB, leaves %s,"
            + " %s of them without the general executor, %.1f CPU s of background builds%n%s%n",
        round,
        searcher.getAnswerHash(),
        formatHitRate(after.hitCount() - before.hitCount(), after.missCount() - before.missCount()),
        formatHitRate(
            after.rankingHitCount() - before.rankingHitCount(),
            after.rankingMissCount() - before.rankingMissCount()),
        after.usedBytes() >> 20,
        snapshot.getLeaves().stream().map(Leaf::getMaxDocument).toList(),
        formatHitRate(
            searcher.getExecutorCounters().flatLeaves().sumThenReset(),
            searcher.getExecutorCounters().generalLeaves().sumThenReset()),
        (double) searcher.takeBuildNanos() / 1e9,
        timings.formatTable(round == roundCount));
    output.flush();
  }

  private static String formatHitRate(long hitCount, long missCount) {
    return String.format(
        Locale.ROOT,
        "%.1f%%",
        100.0 * (double) hitCount / (double) Math.max(1, hitCount + missCount));
  }
}
