package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;

/** An engine whose background tasks run after each call, so that its files are reproducible. */
final class GoldenEngine implements AutoCloseable {
  static final int CHUNK_DOCUMENT_COUNT = 16;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Path directory;
  private final IndexSchema schema;
  private final ShardEngine engine;

  GoldenEngine(Path directory, IndexSchema schema) throws IOException {
    this(directory, schema, CHUNK_DOCUMENT_COUNT);
  }

  GoldenEngine(Path directory, IndexSchema schema, int chunkDocumentCount) throws IOException {
    this.directory = directory;
    this.schema = schema;
    var settings =
        new EngineSettings(
            chunkDocumentCount, 1 << 24, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30);
    this.engine =
        new LeafEngineFactory(tasks::add, tasks::add, tasks::add, settings)
            .open(directory.resolve("working"), null, schema, tasks::add, () -> {});
  }

  void indexDocuments(int documentCount, IntFunction<String> createSource) {
    for (int id = 0; id < documentCount; id++) {
      applyWrite(
          WriteOperation.create(
              "id" + id,
              new WriteAction.Index(createSource.apply(id).getBytes(UTF_8)),
              WriteCondition.NONE));
    }
  }

  void updateDocument(int id, String patch) {
    byte[] bytes = patch.getBytes(UTF_8);
    applyWrite(
        WriteOperation.createUpdate(
            "id" + id,
            new WriteAction.Update(bytes, null, /* detectNoop= */ false),
            WriteCondition.NONE,
            DocumentParser.parse(schema.mapping(), bytes)));
  }

  void deleteDocument(int id) {
    applyWrite(WriteOperation.create("id" + id, new WriteAction.Delete(), WriteCondition.NONE));
  }

  Path writeCheckpoint(String name) {
    Path checkpoint = directory.resolve(name);
    CompletableFuture<Void> completion = engine.writeCheckpoint(checkpoint, new byte[0]);
    runTasks();
    completion.join();
    return checkpoint;
  }

  @Override
  public void close() {
    engine.close();
  }

  private void applyWrite(WriteOperation write) {
    try (WriteSequence sequence =
        engine.startWrites(
            List.of(write), 1, new WriteBudget(1 << 20, 1 << 26, schema.featureVersion()))) {
      sequence.apply(0, new PartitionId(0, 0));
    }
    engine.createSnapshot().release();
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
