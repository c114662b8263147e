package com.kavra.search.benchmark.engine;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Search;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.SearchCache;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
public sealed class EngineBenchCommand implements Callable<Integer> permits ShardBenchCommand {
  private static final int SEARCHES_PER_SNAPSHOT = 24;

  /** The searches to send. */
  enum Mix {
    MAIN,
    DISTINCT,
    POPULARITY,
    PAGES,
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

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = corpus.createListings();
    SearchGenerator searches = corpus.createSearches();
    UpdateGenerator updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, corpus.seed);
    try (EmbeddedShard shard =
        EmbeddedShard.openLoaded(corpus.directory, listings, EmbeddedShard.SETTINGS)) {
      EngineSnapshot snapshot = shard.createSnapshot();
      EmbeddedSearcher searcher = new EmbeddedSearcher(snapshot, corpus.shardCount);
      for (int round = 1; round <= roundCount; round++) {
        SearchTimings timings = new SearchTimings();
        SearchCache.Statistics cacheBefore = searcher.getCacheStatistics();
        for (int i = 0; i < searchCount; i++) {
          if (i % SEARCHES_PER_SNAPSHOT == 0) {
            snapshot.release();
            shard.applyUpdates(
                (int) (SEARCHES_PER_SNAPSHOT * updatesPerSearch), updates::generateUpdate);
            snapshot = shard.createSnapshot();
          }
          searcher.timeSearch(generateSearch(searches), snapshot, timings);
        }
        printRound(round, searcher, snapshot, cacheBefore, timings);
      }
      snapshot.release();
    }
    return 0;
  }

  private Search generateSearch(SearchGenerator searches) {
    return switch (mix) {
      case MAIN -> searches.generateSimpleSearch();
      case DISTINCT -> searches.generateDistinctSearch();
      case POPULARITY -> searches.generatePopularitySearch();
      case PAGES -> searches.generateResultPage();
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
        "Round %d: answer hash %016x, postings hits %s, ranking hits %s, cache %d MiB, leaves %s%n%s%n",
        round,
        searcher.getAnswerHash(),
        formatHitRate(after.hitCount() - before.hitCount(), after.missCount() - before.missCount()),
        formatHitRate(
            after.rankingHitCount() - before.rankingHitCount(),
            after.rankingMissCount() - before.rankingMissCount()),
        after.usedBytes() >> 20,
        snapshot.getLeaves().stream().map(Leaf::getMaxDocument).toList(),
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
