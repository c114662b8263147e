package com.kavra.search.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.SerialExecutor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cluster maps with large index definitions, in the metadata log and in a node's memory. */
final class LargeMapTest {
  private final SerialExecutor executor =
      new Simulator(1).startProcess("node").createSerialExecutor();
  private final LocalClusterMap localMap = new LocalClusterMap(ClusterMap.EMPTY, executor);

  @Test
  void updateLargerThanALogEntryAppliesWithItsLastFragmentAlsoAfterACheckpoint(
      @TempDir Path directory) {
    Simulator simulator = new Simulator(1);
    SerialExecutor control = simulator.startProcess("node").createSerialExecutor();
    List<byte[]> entries = UpdateFragments.encodeEntries(createUpdate(1, 9_000));
    List<Boolean> results = new ArrayList<>();
    for (byte[] entry : entries) {
      var stateMachine =
          new MetadataStateMachine(directory, localMap, control, Runnable::run, _ -> {});
      simulator.waitFor(stateMachine.recoverState());
      results.add(stateMachine.apply(results.size() + 1, entry));
      stateMachine.publish(results.size());
      stateMachine.writeCheckpoint(new byte[0]).join();
    }

    assertThat(entries).allMatch(entry -> entry.length <= ReplicatedGroup.MAX_COMMAND_BYTES);
    assertThat(results).containsExactly(false, false, false, false, true);
    assertThat(localMap.getMap().getIndices()).hasSize(1);
  }

  @Test
  void fragmentsOfAnInterruptedUpdateAreIgnored() {
    List<byte[]> interrupted = UpdateFragments.encodeEntries(createUpdate(1, 3000));
    List<byte[]> complete = UpdateFragments.encodeEntries(createUpdate(2, 3000));
    UpdateFragments fragments = new UpdateFragments(List.of());

    assertThat(fragments.decodeEntry(interrupted.getFirst())).isNull();
    assertThat(fragments.decodeEntry(complete.getFirst())).isNull();
    assertThat(fragments.decodeEntry(interrupted.getLast())).isNull();
    assertThat(fragments.decodeEntry(complete.getLast()).version()).isEqualTo(2);
  }

  @Test
  void historyOfLargeUpdatesIsShort() {
    for (int version = 1; version <= 12; version++) {
      localMap.applyUpdates(List.of(createUpdate(version, 500)));
    }

    assertThat(localMap.getUpdatesSince(10))
        .extracting(MapUpdate::baseVersion)
        .containsExactly(10L, 11L);
    assertThat(localMap.getUpdatesSince(2)).extracting(MapUpdate::baseVersion).containsExactly(0L);
  }

  @Test
  void historyOfSmallUpdatesWithLargeAnalyzersIsShort() {
    IndexSettings settings =
        new IndexSettings(
            new TreeMap<>(
                Map.of(
                    "index.analysis.analyzer.default.filter", List.of("wide"),
                    "index.analysis.filter.wide.synonyms", List.of("word,".repeat(1000)))));
    IndexMetadata index =
        IndexMetadata.create(
            IndexId.generate(new SplittableRandom(1)), "products", 0, settings, Mapping.EMPTY);
    for (int version = 1; version <= 6; version++) {
      localMap.applyUpdates(
          List.of(new MapUpdate(version - 1, version, List.of(new MapChange.PutIndex(index)))));
    }

    assertThat(localMap.getUpdatesSince(3)).extracting(MapUpdate::baseVersion).containsExactly(0L);
  }

  @Test
  void historyOfUpdatesWithLengthenedSynonymsIsShort() {
    IndexSettings settings =
        new IndexSettings(
            new TreeMap<>(
                Map.of(
                    "index.analysis.analyzer.default.char_filter", List.of("long"),
                    "index.analysis.analyzer.default.tokenizer", List.of("keyword"),
                    "index.analysis.analyzer.default.filter", List.of("words"),
                    "index.analysis.char_filter.long.type", List.of("mapping"),
                    "index.analysis.char_filter.long.mappings", List.of("a => " + "x".repeat(250)),
                    "index.analysis.filter.words.type", List.of("synonym"),
                    "index.analysis.filter.words.synonyms", List.of("a".repeat(80) + ", b"))));
    IndexMetadata index =
        IndexMetadata.create(
            IndexId.generate(new SplittableRandom(1)), "products", 0, settings, Mapping.EMPTY);
    for (int version = 1; version <= 6; version++) {
      localMap.applyUpdates(
          List.of(new MapUpdate(version - 1, version, List.of(new MapChange.PutIndex(index)))));
      IndexAnalyzers.forSettings(index.schema().analysis());
    }

    assertThat(localMap.getUpdatesSince(3)).extracting(MapUpdate::baseVersion).containsExactly(0L);
  }

  @Test
  void decodedDefinitionsShareTheirEqualPartsAndTheirAnalyzers() {
    Codec<IndexMetadata> codec = Codec.ofRecord(IndexMetadata.class);
    IndexMetadata index = createIndex(2);
    IndexMetadata successor =
        codec.decode(
            codec.encode(
                index.createSuccessor(
                    index.settings(), index.schema().mapping(), List.of("live"))));

    assertThat(successor.settings()).isSameAs(index.settings());
    assertThat(successor.schema().mapping()).isSameAs(index.schema().mapping());
    assertThat(IndexAnalyzers.forSettings(successor.schema().analysis()))
        .isSameAs(IndexAnalyzers.forSettings(index.schema().analysis()));
  }

  private static MapUpdate createUpdate(long version, int wordCount) {
    return new MapUpdate(
        version - 1, version, List.of(new MapChange.PutIndex(createIndex(wordCount))));
  }

  /** Each word adds 2 KB to the encoded definition. */
  private static IndexMetadata createIndex(int wordCount) {
    IndexSettings settings =
        new IndexSettings(
            new TreeMap<>(
                Map.of(
                    "index.analysis.filter.words.type", List.of("stop"),
                    "index.analysis.filter.words.stopwords",
                        Collections.nCopies(wordCount, "w".repeat(1000)))));
    return IndexMetadata.create(
        IndexId.generate(new SplittableRandom(1)), "products", 0, settings, Mapping.EMPTY);
  }
}
