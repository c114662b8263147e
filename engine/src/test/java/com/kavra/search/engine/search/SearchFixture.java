package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.RescoredRanking;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** An engine with a few documents, and searches of it given as JSON. */
final class SearchFixture implements AutoCloseable {
  private static final PartitionId PARTITION = new PartitionId(0, 0);

  private final EngineHarness harness;
  private IndexSchema schema;
  private final SearchCache cache = new SearchCache(1 << 26);
  private SnapshotSearcher searcher = new LeafSearcher(cache);
  private int documentCount;
  private boolean hasPendingSchema;

  /** The response to a search, and the number of time slices that it took. */
  record Response(
      List<RankedHit> hits,
      List<FetchedDocument> documents,
      List<AggregationResult> aggregations,
      TotalHits totalHits,
      int sliceCount) {
    List<String> listIds() {
      return documents.stream().map(FetchedDocument::id).toList();
    }
  }

  SearchFixture(Path directory, String propertiesJson, String analysisJson) throws IOException {
    this(directory, propertiesJson, analysisJson, 16_384, 2);
  }

  SearchFixture(
      Path directory,
      String propertiesJson,
      String analysisJson,
      int chunkDocumentCount,
      int mergeFactor)
      throws IOException {
    this(directory, propertiesJson, analysisJson, createSettings(chunkDocumentCount, mergeFactor));
  }

  private SearchFixture(
      Path directory, String propertiesJson, String analysisJson, EngineSettings settings)
      throws IOException {
    harness = new EngineHarness(directory, settings);
    setSchema(propertiesJson, "{\"analysis\":" + analysisJson + "}");
  }

  /** Returns an engine whose merges of 10,000 documents or more write co-occurrence indexes. */
  static SearchFixture createWithCooccurrences(Path directory, String propertiesJson)
      throws IOException {
    return new SearchFixture(
        directory,
        propertiesJson,
        "{}",
        createSettings(8192, 2).withMinClusteredDocumentCount(1000));
  }

  private static EngineSettings createSettings(int chunkDocumentCount, int mergeFactor) {
    return new EngineSettings(
        chunkDocumentCount, 1 << 26, Duration.ZERO, 1 << 30, 64, mergeFactor, 0.3, 50_000, 1 << 30);
  }

  void setSchema(String propertiesJson, String settingsJson) {
    schema =
        new IndexSchema(
            1,
            MappingParser.parse(Json.MAPPER.readTree("{\"properties\":" + propertiesJson + "}")),
            IndexSettings.parse(Json.MAPPER.readTree(settingsJson)).getAnalysis());
    harness.setSchema(schema);
  }

  /** Gives the engine {@code next}. Searches are compiled under {@code published}. */
  void setPendingSchema(IndexSchema published, IndexSchema next) {
    schema = published;
    harness.setSchema(next);
    hasPendingSchema = !published.equals(next);
  }

  IndexSchema getSchema() {
    return schema;
  }

  /** Runs later searches without the flat executor, for a test of the general one. */
  void useGeneralExecutor() {
    searcher = LeafSearcher.createGeneral(cache);
  }

  SearchCache getCache() {
    return cache;
  }

  /** Compiles later searches as a cluster of {@code version} does. */
  void setSearchFeatureVersion(FeatureVersion version) {
    schema = schema.withFeatureVersion(version);
  }

  /** Lets the engine write the files of {@code version}. */
  void setEngineFeatureVersion(FeatureVersion version) {
    harness.setSchema(schema.withFeatureVersion(version));
  }

  /** Adds documents, whose ids count from 0. */
  void addDocuments(String... sources) {
    for (String source : sources) {
      harness.apply(
          PARTITION, EngineHarness.createIndex(Integer.toString(documentCount++), source), 1);
    }
    harness.runAllTasks();
  }

  /** Adds a document to a partition that {@link #searchVisiblePartition} leaves out. */
  void addHiddenCopy(int number, String source) {
    harness.apply(
        new PartitionId(1, 0), EngineHarness.createIndex(Integer.toString(number), source), 1);
    harness.runAllTasks();
  }

  Response searchVisiblePartition(String json) {
    return search(json, LongUnaryOperator.identity(), searcher, PARTITION::equals);
  }

  /** Runs the merges that follow a bulk load, by showing the engine an interval without writes. */
  void finishLoad() {
    long nowNanos = System.nanoTime();
    harness.getEngine().runPeriodicChecks(nowNanos - Duration.ofMinutes(1).toNanos());
    harness.getEngine().runPeriodicChecks(nowNanos);
    harness.runAllTasks();
  }

  /** Replaces the partition with its export, as the target of a move has it. */
  void movePartition() {
    harness.attach(harness.export(PARTITION));
  }

  /** Passes the documents, buffered ones included, through a checkpoint. */
  void restartEngine() throws IOException {
    harness.reopen(harness.writeCheckpoint());
  }

  void updateDocument(int number, String patch) {
    harness.apply(
        PARTITION, EngineHarness.createUpdate(schema, Integer.toString(number), patch), 1);
  }

  void deleteDocument(int number) {
    harness.apply(PARTITION, EngineHarness.createDelete(Integer.toString(number)), 1);
  }

  EngineSnapshot createSnapshot() {
    return harness.getEngine().createSnapshot();
  }

  /** Runs a search that yields at every opportunity. */
  Response search(String json) {
    return search(json, LongUnaryOperator.identity());
  }

  /** Like {@link #search(String)}, with {@code drift} applied to each statistic. */
  Response search(String json, LongUnaryOperator drift) {
    return search(json, drift, searcher);
  }

  /** Returns the query phase of a search that needs no term statistics. */
  ResumableTask<QueryResult> startUnscoredSearch(String json, EngineSnapshot snapshot) {
    SearchRequest request = SearchRequestParser.parse(json.getBytes(UTF_8));
    return searcher.startSearch(
        CompiledSearch.compile(request, new IndexId(1), schema, 0),
        new long[0],
        snapshot,
        new SearchScope(SearchScope.ALL_PARTITIONS, request.trackTotalHitsUpTo(), true));
  }

  Response searchWithoutCache(String json) {
    return search(json, LongUnaryOperator.identity(), new LeafSearcher(new SearchCache(0)));
  }

  private Response search(String json, LongUnaryOperator drift, SnapshotSearcher searcher) {
    return search(json, drift, searcher, SearchScope.ALL_PARTITIONS);
  }

  private Response search(
      String json,
      LongUnaryOperator drift,
      SnapshotSearcher searcher,
      Predicate<PartitionId> partitions) {
    SearchRequest request = SearchRequestParser.parse(json.getBytes(UTF_8));
    CompiledSearch search = CompiledSearch.compile(request, new IndexId(1), schema, 0);
    EngineSnapshot snapshot =
        hasPendingSchema ? createSnapshot().withColumnsOf(schema.mapping()) : createSnapshot();
    try {
      long[] statistics =
          searcher
              .startStatistics(search.getStatisticsKeys(), snapshot, partitions)
              .runToCompletion()
              .getValues(search.getStatisticsKeys());
      ResumableTask<QueryResult> task =
          searcher.startSearch(
              search,
              Arrays.stream(statistics).map(drift).toArray(),
              snapshot,
              new SearchScope(partitions, request.trackTotalHitsUpTo(), true));
      int sliceCount = 1;
      while (!task.run(() -> true)) {
        sliceCount++;
      }
      QueryResult result = task.getResult();
      if (request.rescore() != null) {
        RescoredRanking ranking = new RescoredRanking(request.rescore(), result);
        while (!ranking.isFinished()) {
          long[] addresses = ranking.getWindow().stream().mapToLong(RankedHit::address).toArray();
          ranking.applyScores(
              searcher.startRescore(
                      search, statistics, snapshot, ranking.getStageIndex(), addresses)
                  .runToCompletion()[0]);
        }
        result = ranking.toResult();
      }
      ResultMerger merger = new ResultMerger(request);
      List<RankedHit> page = merger.getPage(result);
      List<FetchedDocument> documents =
          searcher.startFetch(search, snapshot, page).runToCompletion();
      return new Response(
          page,
          searcher.startHitDetails(search, statistics, snapshot, page, documents).runToCompletion(),
          merger.reduceAggregations(result, 0, FeatureVersion.LATEST),
          merger.getTotalHits(result),
          sliceCount);
    } finally {
      snapshot.release();
    }
  }

  @Override
  public void close() {
    harness.close();
  }
}
