package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;

/** Writes checkpoints of feature version 3, and describes their files. */
final class GoldenEngineFiles {
  private static final IndexSchema SCHEMA = GoldenIndex.DEFINITION.schema();
  private static final int CHUNK_DOCUMENT_COUNT = 16;

  /** These hold random seeds or ids, so only their lengths repeat. */
  private static final Set<String> RANDOMIZED_FORMATS = Set.of("KavraPostings", "KavraSegment");

  /** Its random hash seed changes even its length. */
  private static final String TERMS_FORMAT = "KavraTerms";

  private GoldenEngineFiles() {}

  /**
   * Returns the version of each file format in a checkpoint with merged segments and a write
   * buffer.
   */
  static Map<String, String> listFormatVersions(Path directory) throws IOException {
    Path checkpoint =
        writeCheckpoint(
            directory,
            10 * CHUNK_DOCUMENT_COUNT + 1,
            _ -> "{\"title\":\"oak desk\",\"price\":1,\"offers\":[{\"seller\":\"a\"}]}");
    Map<String, String> versions = new TreeMap<>();
    try (Directory files = new NIOFSDirectory(checkpoint)) {
      for (String fileName : files.listAll()) {
        try (IndexInput input = files.openInput(fileName, IOContext.DEFAULT)) {
          input.seek(Integer.BYTES);
          versions.merge(
              input.readString(), Integer.toString(CodecUtil.readBEInt(input)), Comparators::max);
        }
      }
    }
    return versions;
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /**
   * Returns the length and the hash of each file of a checkpoint with one segment and a write
   * buffer.
   */
  static Map<String, String> describeFiles(Path directory) throws IOException {
    Path checkpoint =
        writeCheckpoint(directory, CHUNK_DOCUMENT_COUNT + 3, GoldenEngineFiles::createSource);
    Multimap<String, String> descriptions = TreeMultimap.create();
    for (Path file : DurableFiles.listDirectory(checkpoint)) {
      byte[] content = Files.readAllBytes(file);
      String format =
          new BinaryReader(content, Integer.BYTES, content.length - Integer.BYTES).readString();
      descriptions.put(
          format,
          content.length
              + (RANDOMIZED_FORMATS.contains(format)
                  ? ""
                  : " " + Hashing.murmur3_128().hashBytes(content)));
    }
    descriptions.removeAll(TERMS_FORMAT);
    return new TreeMap<>(Maps.transformValues(descriptions.asMap(), Object::toString));
  }

  private static String createSource(int id) {
    return """
    {"title": "oak desks %1$d oak", "brand": "b%2$d", "price": %1$d.25, "stock": %1$d, "size": null, "year": 20%2$d,
     "grade": %2$d, "weight": 0.%1$d, "rating": %2$d.5, "active": true, "created": "2026-01-1%2$d"}"""
        .formatted(id, id % 3);
  }

  private static Path writeCheckpoint(
      Path directory, int documentCount, IntFunction<String> createSource) throws IOException {
    Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    var settings =
        new EngineSettings(
            CHUNK_DOCUMENT_COUNT, 1 << 24, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30);
    Path checkpoint = directory.resolve("checkpoint");
    try (ShardEngine engine =
        new LeafEngineFactory(tasks::add, tasks::add, tasks::add, settings)
            .open(directory.resolve("working"), null, SCHEMA, tasks::add, () -> {})) {
      for (int id = 0; id < documentCount; id++) {
        WriteOperation write =
            WriteOperation.create(
                "id" + id,
                new WriteAction.Index(createSource.apply(id).getBytes(UTF_8)),
                WriteCondition.NONE);
        try (WriteSequence sequence =
            engine.startWrites(
                List.of(write), 1, new WriteBudget(1 << 20, 1 << 26, FeatureVersion.V3))) {
          sequence.apply(0, new PartitionId(0, 0));
        }
        engine.createSnapshot().release();
        runTasks(tasks);
      }
      CompletableFuture<Void> completion = engine.writeCheckpoint(checkpoint, new byte[0]);
      runTasks(tasks);
      completion.join();
    }
    return checkpoint;
  }
}
