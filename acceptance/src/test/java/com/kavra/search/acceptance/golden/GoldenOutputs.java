package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.engine.search.CompactSearch;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.ParsedSearch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;

/** Computes the results that two releases must agree on, each by a description of its input. */
final class GoldenOutputs {
  private static final IndexSchema SCHEMA = GoldenIndex.DEFINITION.schema();
  private static final int CHUNK_DOCUMENT_COUNT = 16;

  private GoldenOutputs() {}

  static Map<String, String> computeTokenHashes() throws IOException {
    Map<String, String> hashes = new LinkedHashMap<>();
    List<String> texts = GoldenFiles.readInputs("texts.txt");
    for (String analysis : GoldenFiles.readInputs("analyzers.jsonl")) {
      IndexSchema schema =
          GoldenIndex.createDefinition("{\"analysis\":" + analysis + "}", "{}").schema();
      Hasher hasher = Hashing.murmur3_128().newHasher();
      for (Token token :
          IndexAnalyzers.forSettings(schema.analysis()).getAnalyzer("a").listTokens(texts)) {
        hasher
            .putString(token.term(), UTF_8)
            .putInt(token.startOffset())
            .putInt(token.endOffset())
            .putInt(token.position())
            .putInt(token.positionLength());
      }
      hashes.put(analysis, hasher.hash().toString());
    }
    return hashes;
  }

  /** A request carries its statistics by position, so the order of the keys is a format. */
  static Map<String, String> compileSearches() throws IOException {
    Map<String, String> outputs = new LinkedHashMap<>();
    for (String body : GoldenFiles.readInputs("searches.jsonl")) {
      CompiledSearch search =
          CompiledSearch.compile(
              ParsedSearch.parse(body.getBytes(UTF_8)).request(),
              GoldenIndex.DEFINITION.id(),
              SCHEMA,
              0);
      byte[] bytes =
          new BinaryWriter()
              .writeList(search.getStatisticsKeys(), StatisticsKey.CODEC::write)
              .writeNullable(CompactSearch.encodeSearch(search), BinaryWriter::writeByteArray)
              .toByteArray();
      outputs.put(body, HexFormat.of().formatHex(bytes));
    }
    return outputs;
  }

  /**
   * Returns the version of each file format in a checkpoint with merged segments and a write
   * buffer.
   */
  static Map<String, String> listEngineFileHeaders(Path directory) throws IOException {
    Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    var settings =
        new EngineSettings(
            CHUNK_DOCUMENT_COUNT, 1 << 24, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30);
    Path checkpoint = directory.resolve("checkpoint");
    byte[] source =
        "{\"title\":\"oak desk\",\"price\":1,\"offers\":[{\"seller\":\"a\"}]}".getBytes(UTF_8);
    try (ShardEngine engine =
        new LeafEngineFactory(tasks::add, tasks::add, tasks::add, settings)
            .open(directory.resolve("working"), null, SCHEMA, tasks::add, () -> {})) {
      for (int id = 0; id <= 10 * CHUNK_DOCUMENT_COUNT; id++) {
        WriteOperation write =
            WriteOperation.create("id" + id, new WriteAction.Index(source), WriteCondition.NONE);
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
}
