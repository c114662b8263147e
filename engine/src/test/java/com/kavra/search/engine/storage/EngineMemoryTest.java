package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.PreparedImport;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.column.VersionedArray;
import com.kavra.search.engine.storage.state.EngineMemory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.engine.storage.state.MergeBudget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits that all engines of a node share, on a nominal heap whose column limit is 18 MiB. */
final class EngineMemoryTest {
  private static final long HEAP_BYTES = 96 << 20;
  private static final long CHUNK_BYTES = 2 << 20;
  private static final PartitionId PARTITION = EngineHarness.PARTITION;
  private static final String TEXT_SOURCE =
      "{\"title\":\"lamp\",\"note\":\"%s\"}".formatted("x".repeat(4_000));

  /** Takes 8,000 bytes of columns. */
  private static final String ARRAY_SOURCE =
      "{\"stock\":1,\"sizes\":[%s7]}".formatted("7,".repeat(999));

  private static final String FLOAT_SOURCE = createSparseSource(0, 600);

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<ShardEngine> engines = new ArrayList<>();
  private LeafEngineFactory factory = createFactory(HEAP_BYTES, CHUNK_BYTES);
  @TempDir private Path directory;

  @AfterEach
  void closeEngines() {
    engines.forEach(ShardEngine::close);
    runTasks();
  }

  @Test
  void backlogOfADeletedIndexDoesNotFillTheBufferOfOthers() throws IOException {
    ShardEngine otherEngine = openEngine(null);
    ShardEngine engine = openEngine(null);
    for (int number = 0; !otherEngine.isBufferFull(); number++) {
      assertThat(number).isLessThan(20_000);
      applyWrite(engine, EngineHarness.createIndex(Integer.toString(number), TEXT_SOURCE));
    }

    engine.setSuspended(true);

    assertThat(otherEngine.isBufferFull()).isFalse();
  }

  @Test
  void growingChunksOfManyEnginesShareOneLimit() throws IOException {
    factory = createFactory(HEAP_BYTES, 4 * CHUNK_BYTES);
    for (int number = 0; number < 30; number++) {
      loadDocuments(openEngine(null), 400, TEXT_SOURCE);
      runPeriodicChecks();
    }

    assertThat(engines.stream().mapToLong(EngineMemoryTest::measureBufferBytes).sum())
        .isLessThan(HEAP_BYTES / 8);
    assertThat(engines)
        .noneMatch(ShardEngine::isBufferFull)
        .allMatch(engine -> engine.getDocumentState(PARTITION, "399") != null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"double", "keyword"})
  void newFieldsAreCountedBeforeTheyGrowToTheLengthOfTheChunk(String type) throws IOException {
    ShardEngine engine = openEngine(null);
    engine.setSchema(createSparseSchema(type));
    loadDocuments(engine, 10_000, "{}");

    for (int number = 0; number < 15; number++) {
      applyWrite(
          engine,
          EngineHarness.createIndex("sparse" + number, createSparseSource(40 * number, 40)));
    }

    assertThat(measureBufferBytes(engine)).isLessThan(2 * CHUNK_BYTES);
  }

  @Test
  void segmentDoesNotMultiplyTheColumnsOfItsFirstDocuments() throws IOException {
    factory = createFactory(1 << 30, CHUNK_BYTES);
    ShardEngine engine = openEngine(null);
    engine.setSchema(createSparseSchema("double"));
    loadDocuments(engine, 1_000, createSparseSource(0, 600));
    for (int number = 0; number < 6_500; number++) {
      applyWrite(engine, EngineHarness.createIndex("plain" + number, TEXT_SOURCE));
    }
    Path export = directory.resolve("export");
    engine.exportPartitions(Map.of(PARTITION, export)).join();

    // 600,000 values of 8 bytes. Dense columns for all 7,500 documents would take 36 MB.
    assertThat(openEngine(export).getStatistics().columnBytes()).isBetween(4_800_000L, 12_000_000L);
  }

  @Test
  void fullColumnsRefuseNewDocumentsUntilSomeAreDeleted() throws IOException {
    ShardEngine engine = openEngine(null);
    int documentCount = 0;
    while (engine.getReachedColumnLimitBytes() == 0 && documentCount < 3_000) {
      applyWrite(
          engine, EngineHarness.createIndex(Integer.toString(documentCount++), ARRAY_SOURCE));
      runTasks();
    }
    assertThat(documentCount).isBetween(2_200, 2_600);
    assertThat(openEngine(null).getReachedColumnLimitBytes()).isEqualTo(18 << 20);

    WriteBudget budget =
        EngineHarness.BUDGET.withHeapState(new WriteBudget.HeapState(18 << 20, Long.MAX_VALUE));
    assertThat(applyWrite(engine, EngineHarness.createIndex("new", ARRAY_SOURCE), budget))
        .isInstanceOfSatisfying(
            OperationOutcome.Failure.class,
            failure ->
                assertThat(failure.error())
                    .hasMessageContaining("limit of 18874368 bytes")
                    .returns(ErrorType.BUSY, KavraException::getType));
    assertThat(
            applyWrite(
                engine,
                EngineHarness.createUpdate(EngineHarness.SCHEMA, "1", "{\"stock\":2}"),
                budget))
        .isInstanceOf(OperationOutcome.Success.class);
    for (int number = 0; number < documentCount; number += 7) {
      assertThat(applyWrite(engine, EngineHarness.createDelete(Integer.toString(number)), budget))
          .isInstanceOf(OperationOutcome.Success.class);
    }
    runPeriodicChecks();

    assertThat(engine.getReachedColumnLimitBytes()).isZero();
  }

  @Test
  void copyOfACheckpointLeavesRoomToReplayTheLog() throws IOException {
    Path checkpoint = writeCheckpoint(2_400, ARRAY_SOURCE);
    ShardEngine emptyEngine = openEngine(null);
    ShardEngine fullEngine = openEngine(checkpoint);

    assertThatThrownBy(() -> openCopy(checkpoint, emptyEngine))
        .hasMessageContaining("needs a heap of at least");
    applyWrite(emptyEngine, EngineHarness.createIndex("1", TEXT_SOURCE));
    assertThat(openCopy(checkpoint, fullEngine).getPartitionStatistics(PARTITION).documentCount())
        .isEqualTo(2_400);
  }

  @Test
  void fullHeapLowersTheMinimumsBesideAFullPool() {
    HeapAccounts heap = HeapAccounts.createForHeap(HEAP_BYTES);
    EngineMemory memory =
        new EngineMemory(EngineSettings.createDefault().withBufferLimitBytes(32 << 20), heap);
    memory.openAccount().setColumnBytes(24 << 20, 0);
    assertThat(memory.getBufferLimitBytes()).isEqualTo(8 << 20);

    heap.definitions.setUsedBytes(HEAP_BYTES);
    assertThat(memory.getBufferLimitBytes()).isEqualTo(1 << 20);
    assertThat(memory.getMergeBudget().getAvailable(new MergeBudget.FreeDisk(0, 0)).heapBytes())
        .isEqualTo(768 << 10);
  }

  @Test
  void tombstonesOfUnknownIdsHaveALimit() throws IOException {
    ShardEngine engine = openEngine(null);
    int documentCount = 0;
    while (engine.getReachedColumnLimitBytes() == 0) {
      applyWrite(
          engine, EngineHarness.createIndex(Integer.toString(documentCount++), ARRAY_SOURCE));
      runTasks();
    }
    int tombstoneCount = 0;
    while (!engine.isTombstoneLimitReached() && tombstoneCount < 1_000_000) {
      applyWrite(engine, EngineHarness.createDelete("unknown" + tombstoneCount++));
      runTasks();
    }
    assertThat(tombstoneCount).isBetween(100_000, 999_999);

    WriteBudget budget =
        EngineHarness.BUDGET.withHeapState(
            new WriteBudget.HeapState(18 << 20, true, Long.MAX_VALUE));
    assertThat(applyWrite(engine, EngineHarness.createDelete("other"), budget))
        .isInstanceOfSatisfying(
            OperationOutcome.Failure.class,
            failure ->
                assertThat(failure.error())
                    .hasMessageContaining("limit of 18874368 bytes")
                    .returns(ErrorType.BUSY, KavraException::getType));
    assertThat(engine.getDocumentState(PARTITION, "other")).isNull();
    assertThat(List.of("1", "unknown1"))
        .map(id -> applyWrite(engine, EngineHarness.createDelete(id), budget))
        .hasOnlyElementsOfType(OperationOutcome.Success.class);
  }

  @Test
  void sessionsAndMovesOfAllEnginesShareOneLimit() throws IOException {
    ShardEngine first = openEngine(null);
    ShardEngine second = openEngine(null);
    first.setMetadataBytes(8 << 20);
    assertThat(first.getMetadataShareBytes()).isEqualTo(Long.MAX_VALUE);
    second.setMetadataBytes(8 << 20);
    assertThat(first.getMetadataShareBytes()).isBetween(5L << 20, 6L << 20);
    second.close();
    assertThat(first.getMetadataShareBytes()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void largeDocumentIsRefusedByTheFreeHeapInItsEntry() throws IOException {
    ShardEngine engine = openEngine(null);
    WriteOperation write =
        EngineHarness.createIndex("large", "{\"title\":\"%s\"}".formatted("word ".repeat(100_000)));

    assertThat(
            applyWrite(
                engine,
                write,
                EngineHarness.BUDGET.withHeapState(new WriteBudget.HeapState(0, 4 << 20))))
        .isInstanceOfSatisfying(
            OperationOutcome.Failure.class,
            failure ->
                assertThat(failure.error())
                    .hasMessageContaining("limits it to 4194304")
                    .returns(ErrorType.BUSY, KavraException::getType));
    assertThat(
            applyWrite(
                engine,
                write,
                EngineHarness.BUDGET.withHeapState(new WriteBudget.HeapState(0, 8 << 20))))
        .isEqualTo(new OperationOutcome.Success(WriteResult.CREATED, 1, 0));
  }

  @Test
  void tokensThatFollowTheLastDocumentOfAnEntryAreCounted() throws IOException {
    // Helper tasks never run, so all tokens wait for the snapshot.
    factory =
        new LeafEngineFactory(_ -> {}, tasks::add, Runnable::run, EngineSettings.createDefault());
    ShardEngine engine = openEngine(null);
    long initialFreeBytes = engine.getFreeHeapBytes();
    List<WriteOperation> writes =
        IntStream.range(0, 300)
            .mapToObj(
                number ->
                    EngineHarness.createIndex(
                        Integer.toString(number),
                        IntStream.range(0, 100)
                            .mapToObj(word -> "w" + (100 * number + word))
                            .collect(Collectors.joining(" ", "{\"title\":\"", "\"}"))))
            .toList();

    try (WriteSequence sequence = engine.startWrites(writes, 1, EngineHarness.BUDGET)) {
      IntStream.range(0, writes.size()).forEach(index -> sequence.apply(index, PARTITION));
    }

    assertThat(measureBufferBytes(engine))
        .isLessThanOrEqualTo(initialFreeBytes - engine.getFreeHeapBytes());
  }

  @Test
  void columnLimitLeavesRoomForUpdatesThatWidenEveryColumn() throws IOException {
    ShardEngine engine = openEngine(null);
    IndexSchema schema = createSparseSchema("long");
    engine.setSchema(schema);
    String source = createSparseSource(0, 600).replace("1.1", "1");
    int documentCount = 0;
    while (engine.getReachedColumnLimitBytes() == 0) {
      applyWrite(engine, EngineHarness.createIndex(Integer.toString(documentCount++), source));
      runTasks();
    }

    for (int number = 0; number < documentCount; number += 50) {
      applyWrite(
          engine,
          EngineHarness.createUpdate(
              schema, Integer.toString(number), source.replace(":1", ":" + (1L << 40))));
    }
    engine.createSnapshot().release();

    assertThat(engine.getStatistics().columnBytes()).isBetween(18L << 20, 27L << 20);
  }

  @Test
  void columnIndexesRefuseNoWriteAndAreDroppedAtTheLimit() throws IOException {
    ShardEngine engine = openEngine(null);
    engine.setSchema(createSparseSchema("float"));
    for (int number = 0; number < 3_000; number++) {
      applyWrite(engine, EngineHarness.createIndex(Integer.toString(number), FLOAT_SOURCE));
      runTasks();
    }
    EngineSnapshot snapshot = engine.createSnapshot();
    for (LeafView view : ((LeafSnapshot) snapshot).getViews()) {
      for (int ordinal = 0; ordinal < 600; ordinal++) {
        var _ =
            view.getOpenLeaf()
                .getColumns()
                .getColumn(ordinal)
                .openReader(VersionedArray.LATEST, 0)
                .findValueIndex(view.getMaxDocument(), 0);
      }
    }
    snapshot.release();
    engine.createSnapshot().release();

    assertThat(engine.getStatistics().columnBytes()).isGreaterThan(18 << 20);
    assertThat(engine.getReachedColumnLimitBytes()).isZero();
    engine.runPeriodicChecks(System.nanoTime());
    assertThat(engine.getStatistics().columnBytes()).isLessThan(18 << 20);
  }

  @Test
  void importHoldsNoBufferChunk() throws IOException {
    Path checkpoint = writeCheckpoint(3_000, TEXT_SOURCE);
    ShardEngine target = openEngine(null);

    target.attachPartition(target.prepareImport(checkpoint).join());

    assertThat(measureBufferBytes(target)).isZero();
    assertThat(target.getDocumentState(PARTITION, "2999").source())
        .asString(UTF_8)
        .isEqualTo(TEXT_SOURCE);
  }

  @Test
  void checkpointsWithBacklogsOpenWithinTheBufferLimit() throws IOException {
    Path checkpoint = writeCheckpoint(3_000, TEXT_SOURCE);

    long bufferBytes = 0;
    for (int number = 0; number < 5; number++) {
      ShardEngine engine = openEngine(checkpoint);
      bufferBytes += engine.getStatistics().bufferBytes();
      assertThat(engine.getDocumentState(PARTITION, "2999")).isNotNull();
    }

    assertThat(bufferBytes).isLessThan(HEAP_BYTES / 3 + 4 * CHUNK_BYTES);
  }

  @Test
  void columnsThatExceedTheHeapAreRefusedWithTheRequiredSize() throws IOException {
    Path checkpoint = writeCheckpoint(2_000, ARRAY_SOURCE);
    ShardEngine engine = openEngine(checkpoint);

    assertThatThrownBy(() -> engine.prepareNewImport(checkpoint).join())
        .hasMessageContaining("need 31 MiB, which exceeds their limit of 18 MiB");
    PreparedImport storedImport = engine.prepareImport(checkpoint).join();
    assertThatThrownBy(() -> openEngine(checkpoint))
        .isInstanceOf(KavraException.class)
        .hasMessageContaining("needs a heap of at least 236 MiB");

    storedImport.discard();
    assertThat(openEngine(checkpoint).getDocumentState(PARTITION, "1999")).isNotNull();
  }

  @Test
  void replayStopsWithTheRequiredHeapSizeBeforeItsColumnsExhaustTheHeap() throws IOException {
    ShardEngine engine = openEngine(null);

    assertThatThrownBy(() -> loadDocuments(engine, 6_000, ARRAY_SOURCE))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("needs a heap of at least 219 MiB");
  }

  /** The values take 1.4 MB, but each segment takes 230 KB for its 600 columns. */
  @Test
  void replayWaitsForTheMergesOfSmallSegmentsThatWouldExhaustTheHeap() throws IOException {
    factory = createFactory(HEAP_BYTES, 16 << 10);
    ShardEngine engine = openEngine(null);
    engine.setSchema(createSparseSchema("double"));

    loadDocuments(engine, 300, FLOAT_SOURCE);

    assertThat(IntStream.range(0, 300))
        .allMatch(number -> engine.getDocumentState(PARTITION, number.toString()) != null);
  }

  @Test
  void requiredHeapSizeIncludesWhatLowersTheColumnLimit() {
    Function<Long, EngineMemory> createMemory =
        heapBytes -> {
          HeapAccounts heap = HeapAccounts.createForHeap(heapBytes);
          heap.definitions.setUsedBytes(250 << 20);
          return new EngineMemory(
              EngineSettings.createDefault().withBufferLimitBytes(heapBytes / 3), heap);
        };

    Throwable error =
        catchThrowable(() -> createMemory.apply(1024L << 20).reserveImportedColumns(400 << 20));
    long requiredBytes =
        Long.parseLong(error.getMessage().replaceAll(".* at least (\\d+) MiB", "$1")) << 20;

    assertThat(createMemory.apply(requiredBytes).getColumnLimitBytes()).isGreaterThan(400 << 20);
  }

  @Test
  void closingAnEngineDiscardsItsPreparedImports() throws IOException {
    Path checkpoint = writeCheckpoint(10, TEXT_SOURCE);
    ShardEngine target = openEngine(null);

    target.prepareImport(checkpoint).join();
    target.close();

    assertThat(directory.resolve("engine-1")).isEmptyDirectory();
  }

  @Test
  void undoLogOfASnapshotThatStaysOpenIsAStalledBacklog() throws IOException {
    ShardEngine engine = openEngine(null);
    loadDocuments(engine, 1, ARRAY_SOURCE);
    List<WriteOperation> updates =
        Stream.of(2, 3)
            .map(
                stock ->
                    EngineHarness.createUpdate(
                        EngineHarness.SCHEMA, "0", "{\"stock\":" + stock + "}"))
            .toList();
    EngineSnapshot snapshot = engine.createSnapshot();

    // 48 bytes each.
    for (int number = 0; number < 700_000; number++) {
      applyWrite(engine, updates.get(number % 2));
    }
    runPeriodicChecks();
    assertThat(engine).matches(ShardEngine::isFlushStalled).matches(ShardEngine::isBufferOverrun);

    snapshot.release();
    runPeriodicChecks();
    assertThat(engine.isBufferFull()).isFalse();
  }

  @Test
  void fullBufferIsStalledOnlyWhileFlushesFail() throws IOException {
    ShardEngine engine = openEngine(null);
    for (int number = 0; !engine.isBufferFull(); number++) {
      applyWrite(engine, EngineHarness.createIndex(Integer.toString(number), TEXT_SOURCE));
    }
    assertThat(engine.isFlushStalled()).isFalse();

    Files.delete(directory.resolve("engine-0"));
    runTasks();
    assertThat(engine.isFlushStalled()).isTrue();

    engine.close();
    assertThat(openEngine(null).isFlushStalled()).isFalse();
  }

  private LeafEngineFactory createFactory(long heapBytes, long chunkBytes) {
    EngineSettings settings =
        new EngineSettings(
            32_768, chunkBytes, Duration.ZERO, heapBytes / 3, 512, 16, 0.3, 1_000_000, 1 << 30);
    return new LeafEngineFactory(
        Runnable::run,
        tasks::add,
        Runnable::run,
        Runnable::run,
        () -> () -> {},
        settings,
        HeapAccounts.createForHeap(heapBytes));
  }

  private ShardEngine openEngine(Path checkpoint) throws IOException {
    engines.add(
        factory.open(
            directory.resolve("engine-" + engines.size()),
            checkpoint,
            EngineHarness.SCHEMA,
            tasks::add,
            () -> {}));
    return engines.getLast();
  }

  private ShardEngine openCopy(Path checkpoint, ShardEngine replacedEngine) throws IOException {
    engines.add(
        factory.openCopy(
            directory.resolve("engine-" + engines.size()),
            checkpoint,
            EngineHarness.SCHEMA,
            tasks::add,
            () -> {},
            replacedEngine));
    return engines.getLast();
  }

  /** Returns the checkpoint of an engine that has flushed nothing. */
  private Path writeCheckpoint(int documentCount, String source) throws IOException {
    ShardEngine engine = openEngine(null);
    loadDocuments(engine, documentCount, source);
    Path checkpoint = directory.resolve("checkpoint");
    engine.writeCheckpoint(checkpoint, new byte[0]).join();
    engine.close();
    return checkpoint;
  }

  private void runPeriodicChecks() {
    engines.forEach(engine -> engine.runPeriodicChecks(System.nanoTime()));
    runTasks();
  }

  private void runTasks() {
    while (EngineHarness.runTask(tasks)) {}
  }

  private static void loadDocuments(ShardEngine engine, int documentCount, String source) {
    for (int number = 0; number < documentCount; number++) {
      applyWrite(engine, EngineHarness.createIndex(Integer.toString(number), source));
    }
  }

  private static void applyWrite(ShardEngine engine, WriteOperation operation) {
    assertThat(applyWrite(engine, operation, EngineHarness.BUDGET))
        .isInstanceOf(OperationOutcome.Success.class);
  }

  private static OperationOutcome applyWrite(
      ShardEngine engine, WriteOperation operation, WriteBudget budget) {
    try (WriteSequence sequence = engine.startWrites(List.of(operation), 1, budget)) {
      return sequence.apply(0, PARTITION);
    }
  }

  private static long measureBufferBytes(ShardEngine engine) {
    engine.createSnapshot().release();
    return engine.getStatistics().bufferBytes();
  }

  private static IndexSchema createSparseSchema(String type) {
    return EngineHarness.parseSchema(
        IntStream.range(0, 600)
            .mapToObj(number -> "\"a%d\":{\"type\":\"%s\"}".formatted(number, type))
            .collect(Collectors.joining(",", "{\"properties\":{", "}}")));
  }

  private static String createSparseSource(int firstField, int fieldCount) {
    return IntStream.range(firstField, firstField + fieldCount)
        .mapToObj("\"a%d\":1.1"::formatted)
        .collect(Collectors.joining(",", "{", "}"));
  }
}
