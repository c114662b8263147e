package com.kavra.search.benchmark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Update;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.EngineSettings;
import com.kavra.search.engine.storage.LuceneEngineFactory;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.MappingParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A shard engine of generated listings, confined to one thread. Flushes and merges run on that
 * thread too, between the timed calls, so one seed always gives the same leaves.
 */
final class EmbeddedShard implements AutoCloseable {
  static final IndexSchema SCHEMA =
      new IndexSchema(
          1,
          MappingParser.parse(Json.MAPPER.readTree(Listing.MAPPINGS_JSON)),
          AnalysisSettings.EMPTY);

  private static final PartitionId PARTITION = new PartitionId(0, 0);

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Path workingDirectory;
  private final ShardEngine engine;

  /** Opens the checkpoint of {@code listings} in {@code directory}, first creating it if needed. */
  EmbeddedShard(Path directory, ListingGenerator listings) throws IOException {
    Path checkpoint =
        directory.resolve("listings-" + listings.getListingCount() + "-seed-" + listings.getSeed());
    boolean isLoaded = Files.exists(checkpoint);
    workingDirectory = Files.createTempDirectory(Files.createDirectories(directory), "working-");
    engine =
        new LuceneEngineFactory(tasks::add, tasks::add, EngineSettings.createDefault())
            .open(
                workingDirectory.resolve("engine"),
                isLoaded ? checkpoint : null,
                SCHEMA,
                tasks::add,
                () -> {});
    if (!isLoaded) {
      for (int number = 0; number < listings.getListingCount(); number++) {
        applyUpdate(new Update.Create(listings.generateListing(number)));
        runPendingTasks();
      }
      Path partialCheckpoint = workingDirectory.resolve("checkpoint");
      CompletableFuture<Void> completion = engine.writeCheckpoint(partialCheckpoint, new byte[0]);
      runPendingTasks();
      completion.join();
      Files.move(partialCheckpoint, checkpoint);
    }
  }

  void applyUpdate(Update update) {
    WriteOperation operation =
        switch (update) {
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
    engine.apply(PARTITION, operation, 0);
  }

  /** Completes the flushes and merges that are due, and returns a snapshot. */
  EngineSnapshot createSnapshot() {
    runPendingTasks();
    return engine.createSnapshot();
  }

  @Override
  public void close() throws IOException {
    engine.close();
    runPendingTasks();
    MoreFiles.deleteRecursively(workingDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void runPendingTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }
}
