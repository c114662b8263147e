package com.kavra.search.acceptance.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.EngineSettings;
import com.kavra.search.engine.storage.LuceneEngineFactory;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.MappingParser;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Feeds the benchmark's listings to one engine, with no cluster around it. Flushes and merges run
 * on the calling thread between batches, so that their CPU time is measured apart.
 */
final class EngineDriver implements AutoCloseable {
  static final IndexSchema SCHEMA =
      new IndexSchema(
          1,
          MappingParser.parse(Json.MAPPER.readTree(Listing.MAPPINGS_JSON)),
          AnalysisSettings.EMPTY);

  private static final int PARTITION_COUNT = 256;
  private static final int BATCH_SIZE = 200;

  /** CPU microseconds for one write, and the longest pause that installing a segment caused. */
  record WriteCost(double applyMicros, double indexingMicros, double longestInstallMillis) {
    @Override
    public String toString() {
      return "apply %.2f us, flush and merge %.2f us, longest install %.1f ms"
          .formatted(applyMicros, indexingMicros, longestInstallMillis);
    }
  }

  private final Queue<Runnable> indexingTasks = new ArrayDeque<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final Queue<Runnable> writerTasks = new ArrayDeque<>();
  private final LuceneEngineFactory factory;
  private final Path directory;
  private ShardEngine engine;
  private boolean isIndexingPaused;
  private long longestInstallNanos;

  EngineDriver(Path directory, EngineSettings settings) throws IOException {
    this.directory = directory;
    factory = new LuceneEngineFactory(indexingTasks::add, backgroundTasks::add, settings);
    engine = factory.open(directory.resolve("working"), null, SCHEMA, writerTasks::add, () -> {});
  }

  static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  ShardEngine getEngine() {
    return engine;
  }

  void setIndexingPaused(boolean isPaused) {
    isIndexingPaused = isPaused;
  }

  /** Applies {@code count} updates in batches, with a snapshot after each, as a replica does. */
  WriteCost applyUpdates(int count, Supplier<Update> updates) {
    long applyNanos = 0;
    long indexingNanos = 0;
    longestInstallNanos = 0;
    for (int appliedCount = 0; appliedCount < count; appliedCount += BATCH_SIZE) {
      BinaryReader batch = encodeBatch(Math.min(BATCH_SIZE, count - appliedCount), updates);
      long startNanos = getThreadCpuNanos();
      applyBatch(batch);
      long appliedNanos = getThreadCpuNanos();
      runIndexingTasks();
      applyNanos += appliedNanos - startNanos;
      indexingNanos += getThreadCpuNanos() - appliedNanos;
    }
    return new WriteCost(
        applyNanos / 1e3 / count, indexingNanos / 1e3 / count, longestInstallNanos / 1e6);
  }

  void writeCheckpoint(Path checkpoint) {
    CompletableFuture<Void> written = engine.writeCheckpoint(checkpoint, new byte[0]);
    runBackgroundTasks();
    written.join();
  }

  void reopen(Path checkpoint) throws IOException {
    engine.close();
    runBackgroundTasks();
    engine =
        factory.open(directory.resolve("working"), checkpoint, SCHEMA, writerTasks::add, () -> {});
  }

  @Override
  public void close() {
    engine.close();
    runBackgroundTasks();
  }

  private void applyBatch(BinaryReader batch) {
    while (batch.getRemainingBytes() > 0) {
      List<PartitionId> partitions = new ArrayList<>();
      List<WriteOperation> operations = new ArrayList<>();
      while (batch.getRemainingBytes() > 0 && operations.size() < ShardEngine.PREFETCH_COUNT) {
        partitions.add(new PartitionId(0, batch.readVarInt()));
        operations.add(WriteOperation.CODEC.read(batch));
      }
      engine.prefetch(operations);
      for (int i = 0; i < operations.size(); i++) {
        if (engine.apply(partitions.get(i), operations.get(i), 1)
            instanceof OperationOutcome.Failure failure) {
          throw failure.error();
        }
      }
    }
    engine.createSnapshot().release();
  }

  private void runBackgroundTasks() {
    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }

  private void runIndexingTasks() {
    while (!isIndexingPaused && !indexingTasks.isEmpty()) {
      indexingTasks.remove().run();
      while (!writerTasks.isEmpty()) {
        long startNanos = System.nanoTime();
        writerTasks.remove().run();
        longestInstallNanos = Math.max(longestInstallNanos, System.nanoTime() - startNanos);
      }
      runBackgroundTasks();
    }
  }

  private static BinaryReader encodeBatch(int count, Supplier<Update> updates) {
    BinaryWriter batch = new BinaryWriter();
    for (int i = 0; i < count; i++) {
      Update update = updates.get();
      long idHash = DocumentIds.computeHash(update.getId());
      batch.writeVarInt(DocumentIds.computeSlot(idHash, PARTITION_COUNT));
      WriteOperation.CODEC.write(batch, createOperation(update));
    }
    return new BinaryReader(batch.getBuffer(), 0, batch.getSize());
  }

  private static WriteOperation createOperation(Update update) {
    return switch (update) {
      case Update.Partial partial -> {
        byte[] patch = partial.toDocJson().getBytes(UTF_8);
        yield WriteOperation.createUpdate(
            update.getId(),
            new WriteAction.Update(patch, null, /* detectNoop= */ true),
            WriteCondition.NONE,
            DocumentParser.parse(SCHEMA.mapping(), patch));
      }
      case Update.Create create ->
          WriteOperation.create(
              update.getId(),
              new WriteAction.Index(create.listing().toJson().getBytes(UTF_8)),
              WriteCondition.NONE);
      case Update.Delete _ ->
          WriteOperation.create(update.getId(), new WriteAction.Delete(), WriteCondition.NONE);
    };
  }
}
