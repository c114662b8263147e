package com.kavra.search.benchmark.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.plan.NeighborFilter;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.vector.CodebookVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard engine with the vectors of a corpus. Its flushes and merges run on the calling thread.
 */
final class VectorShard implements AutoCloseable {
  private static final PartitionId PARTITION = new PartitionId(0, 0);
  private static final int ENTRY_WRITE_COUNT = 256;

  /** The mean CPU time of an insert in parsing and applying its JSON, and in flushes and merges. */
  record InsertCost(double applyMicros, double indexingMicros) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final LeafSearcher searcher = new LeafSearcher(SearchCache.createDefault());
  private final VectorCorpus corpus;
  private final Codebook codebook;
  private final IndexSchema schema;
  private final ShardEngine engine;
  private @Nullable EngineSnapshot snapshot;

  /** Opens an engine in {@code directory}, empty unless {@code checkpoint} exists. */
  VectorShard(Path directory, Path checkpoint, VectorCorpus corpus, Codebook codebook)
      throws IOException {
    this.corpus = corpus;
    String mapping =
        """
        {"properties":{"vector":{"type":"knn_vector","dimension":%d,"space_type":"cosinesimil"},
        "price":{"type":"integer"},"topic":{"type":"keyword"}}}"""
            .formatted(corpus.getDimension());
    schema =
        new IndexSchema(
                1, MappingParser.parse(Json.MAPPER.readTree(mapping)), AnalysisSettings.EMPTY)
            .withCodebooks(
                Map.of(0, CodebookVersions.UNTRAINED.withNext(codebook.getId()).activateNext()));
    LeafEngineFactory factory =
        new LeafEngineFactory(
            Runnable::run,
            tasks::add,
            Runnable::run,
            EngineSettings.createDefault().withMinChunkAge(Duration.ZERO));
    this.codebook = factory.getCodebookCache().internCodebook(codebook);
    engine =
        factory.open(
            directory, Files.exists(checkpoint) ? checkpoint : null, schema, tasks::add, () -> {});
  }

  /** Inserts the corpus, completes the merges that follow a load, and writes {@code checkpoint}. */
  InsertCost loadCorpus(Path checkpoint) {
    long applyNanos = 0;
    long indexingNanos = 0;
    for (int start = 0; start < corpus.getCount(); start += ENTRY_WRITE_COUNT) {
      List<WriteOperation> operations =
          IntStream.range(start, Math.min(corpus.getCount(), start + ENTRY_WRITE_COUNT))
              .parallel()
              .mapToObj(this::createInsert)
              .toList();
      applyNanos += VectorBenchCommand.measureCpuNanos(() -> applyEntry(operations));
      indexingNanos += VectorBenchCommand.measureCpuNanos(this::runTasks);
    }
    indexingNanos += VectorBenchCommand.measureCpuNanos(this::finishMerges);
    engine.writeCheckpoint(checkpoint, new byte[0]).join();
    return new InsertCost(
        (double) applyNanos / 1e3 / corpus.getCount(),
        (double) indexingNanos / 1e3 / corpus.getCount());
  }

  /** Takes the snapshot that later searches read, and returns the sizes of its leaves. */
  List<Integer> prepareSearches() {
    finishMerges();
    snapshot = engine.createSnapshot();
    return snapshot.getLeaves().stream().map(Leaf::getMaxDocument).toList();
  }

  /** Returns the search for the numbers of the nearest {@code k} under {@code filter}. */
  Function<float[], int[]> createSearch(VectorFilter filter, int k) {
    FieldMapping field = schema.mapping().getVectorFields().getFirst();
    SearchQuery filterQuery =
        JsonCursor.parse(
            filter.toQueryJson().getBytes(UTF_8), cursor -> new QueryParser(cursor).readQuery());
    return vector -> {
      QueryCompiler compiler =
          new QueryCompiler(schema, new WeightTable(schema), 0, /* isDerived= */ false);
      NeighborQuery query =
          new NeighborQuery(
              field,
              codebook.getFormat().encodeRow(vector, 0),
              k,
              Float.NEGATIVE_INFINITY,
              NeighborFilter.compile(filterQuery, field, compiler),
              /* expandsElements= */ false,
              codebook,
              /* route= */ null);
      return searcher
          .startNeighborSearch(query, requireNonNull(snapshot), SearchScope.ALL_PARTITIONS)
          .runToCompletion()
          .stream()
          .mapToInt(neighbor -> Integer.parseInt(neighbor.id()))
          .toArray();
    };
  }

  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.release();
    }
    engine.close();
    runTasks();
  }

  private WriteOperation createInsert(int number) {
    StringBuilder json =
        new StringBuilder("{\"price\":")
            .append(corpus.getPrice(number))
            .append(",\"topic\":\"")
            .append(corpus.getTopicGroup(number));
    VectorCorpus.appendVector(json.append("\",\"vector\":"), corpus.getVector(number)).append('}');
    return WriteOperation.create(
        Integer.toString(number),
        new WriteAction.Index(json.toString().getBytes(UTF_8)),
        WriteCondition.NONE);
  }

  private void applyEntry(List<WriteOperation> operations) {
    try (WriteSequence sequence =
        engine.startWrites(operations, 0, new WriteBudget(Long.MAX_VALUE, Long.MAX_VALUE))) {
      for (int index = 0; index < operations.size(); index++) {
        if (sequence.apply(index, PARTITION) instanceof OperationOutcome.Failure failure) {
          throw failure.error();
        }
      }
    }
    engine.createSnapshot().release();
  }

  /** Shows the engine an interval without writes. */
  private void finishMerges() {
    long nowNanos = System.nanoTime();
    engine.runPeriodicChecks(nowNanos - Duration.ofMinutes(1).toNanos());
    engine.runPeriodicChecks(nowNanos);
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
