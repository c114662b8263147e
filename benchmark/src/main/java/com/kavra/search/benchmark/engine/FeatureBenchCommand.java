package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.FeatureRequests;
import com.kavra.search.benchmark.workload.FeatureRequests.Feature;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.UpdateGenerator;
import com.kavra.search.benchmark.workload.UpdateMix;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.ShardLimits;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench features}: the CPU time of single features, with values that never repeat. */
@Command(
    name = "features",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = "Times each kind of search in one shard engine, with updates in between.")
public final class FeatureBenchCommand implements Callable<Integer> {
  private static final IndexId INDEX_ID = new IndexId(0);

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private CorpusOptions corpus = new CorpusOptions();

  @Option(names = "--features", description = "A regular expression that selects rows by name.")
  private Pattern featurePattern = Pattern.compile(".*");

  @Option(names = "--searches", description = "The searches of each feature in each round.")
  private int searchCount = 2000;

  @Option(names = "--rounds", description = "The rounds. The first builds the indexes.")
  private int roundCount = 3;

  @Option(names = "--updates-per-search", description = "The updates applied for each search.")
  private int updatesPerSearch = 2;

  /** The measurements of one feature in one round. */
  private static final class Row {
    final Feature feature;
    final Histogram totalNanos = new Histogram(3);
    long compileNanos;
    long hitCount;

    /** The same for all versions of the engine that score alike. */
    int answerHash;

    Row(Feature feature) {
      this.feature = feature;
    }
  }

  @Override
  public Integer call() throws IOException {
    ListingGenerator listings = corpus.createListings();
    UpdateGenerator updates = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, corpus.seed);
    List<Feature> features =
        FeatureRequests.readFeatures(featurePattern).stream()
            .filter(Feature::isShardSearch)
            .toList();
    FeatureRequests requests = new FeatureRequests(listings, corpus.createSearches(), corpus.seed);
    LeafSearcher searcher = new LeafSearcher(SearchCache.createDefault());
    try (EmbeddedShard shard =
        EmbeddedShard.openLoaded(corpus.directory, listings, EmbeddedShard.SETTINGS)) {
      EngineSnapshot snapshot = shard.createSnapshot();
      CountTable.Builder builder = new CountTable.Builder();
      searcher.visitStatistics(
          EmbeddedShard.SCHEMA, snapshot, SearchScope.ALL_PARTITIONS, builder::addCount);
      CountTable statistics = builder.build();
      for (int round = 1; round <= roundCount; round++) {
        List<Row> rows = features.stream().map(Row::new).toList();
        for (int i = 0; i < searchCount; i++) {
          snapshot.release();
          shard.applyUpdates(rows.size() * updatesPerSearch, updates::generateUpdate);
          snapshot = shard.createSnapshot();
          for (Row row : rows) {
            timeSearch(
                row,
                requests.generateRequest(row.feature).body().getBytes(UTF_8),
                searcher,
                statistics,
                snapshot);
          }
        }
        printRound(round, snapshot, rows);
      }
      snapshot.release();
    }
    return 0;
  }

  private void timeSearch(
      Row row,
      byte[] body,
      SnapshotSearcher searcher,
      CountTable statistics,
      EngineSnapshot snapshot) {

    long startNanos = EmbeddedShard.getThreadCpuNanos();
    SearchRequest request = SearchRequestParser.parse(body);
    CompiledSearch search = CompiledSearch.compile(request, INDEX_ID, EmbeddedShard.SCHEMA, 0);
    long[] values = statistics.getValues(search.getStatisticsKeys());
    row.compileNanos += EmbeddedShard.getThreadCpuNanos() - startNanos;
    double share = 1.0 / corpus.shardCount;
    int countLimit = ShardLimits.computeCountLimit(request.trackTotalHitsUpTo(), share);
    SearchScope scope =
        new SearchScope(
            SearchScope.ALL_PARTITIONS,
            countLimit,
            corpus.shardCount == 1,
            ShardLimits.computeHitLimit(request.from() + request.size(), share),
            null);
    QueryResult result = searcher.startSearch(search, values, snapshot, scope).runToCompletion();
    List<FetchedDocument> documents =
        searcher.startFetch(search, snapshot, result.hits()).runToCompletion();
    row.totalNanos.recordValue(EmbeddedShard.getThreadCpuNanos() - startNanos);
    int hitCount = (int) Math.min(result.hitCount(), countLimit + 1L);
    row.hitCount += hitCount;
    row.answerHash =
        31 * (row.answerHash + hitCount)
            + documents.stream().map(FetchedDocument::id).toList().hashCode();
  }

  private void printRound(int round, EngineSnapshot snapshot, List<Row> rows) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "Round %d: leaves %s%n%-38s %9s %9s %9s %12s %9s %12s%n",
        round,
        snapshot.getLeaves().stream().map(Leaf::getMaxDocument).toList(),
        "CPU microseconds",
        "mean",
        "p50",
        "p99",
        "coordinator",
        "hits",
        "answer hash");
    for (Row row : rows) {
      output.printf(
          Locale.ROOT,
          "%-38s %9.0f %9d %9d %12d %9d     %08x%n",
          row.feature.name(),
          row.totalNanos.getMean() / 1000,
          row.totalNanos.getValueAtPercentile(50) / 1000,
          row.totalNanos.getValueAtPercentile(99) / 1000,
          row.compileNanos / 1000 / searchCount,
          row.hitCount / searchCount,
          row.answerHash);
    }
    output.flush();
  }
}
