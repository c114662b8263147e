package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DigestTaskTest {
  private static final PartitionId OTHER_PARTITION = new PartitionId(1, 0);
  private static final String SOURCE = "{\"title\":\"lamp\",\"stock\":1}";
  private static final int DOCUMENT_COUNT = 1500;

  @TempDir Path directory;
  private EngineHarness replica;

  @BeforeEach
  void openReplica() throws IOException {
    replica =
        new EngineHarness(
            directory.resolve("replica"),
            EngineHarness.createSettings(600).withBufferLimitBytes(4 << 20));
    IntStream.range(0, DOCUMENT_COUNT).forEach(number -> replica.index("id-" + number, SOURCE));
    replica.apply(EngineHarness.createDelete("id-1"));
  }

  @AfterEach
  void closeReplica() {
    replica.close();
  }

  @Test
  void digestIgnoresWritesAndFlushesDuringTheScan() {
    ContentDigest expected = computeDigest();

    CompletableFuture<ContentDigest> digest = replica.getEngine().computeDigest();
    replica.update("id-2", "{\"stock\":2}");
    replica.update("id-3", "{\"title\":\"desk\"}");
    replica.apply(EngineHarness.createDelete("id-4"));
    replica.index("new", SOURCE);
    replica.getEngine().expireTombstones(_ -> true, Long.MAX_VALUE);
    replica.runAllTasks();

    assertThat(digest)
        .isCompletedWithValue(new ContentDigest(DOCUMENT_COUNT - 1, 1, expected.hash()));
    assertThat(computeDigest().hash()).isNotEqualTo(expected.hash());
  }

  /** Only the leader exports a partition, and each replica has its own checkpoints. */
  @Test
  void exportsAndCheckpointsKeepTheDigest() throws IOException {
    replica.update("id-2", "{\"stock\":200}");
    ContentDigest expected = computeDigest();

    replica.export(OTHER_PARTITION);
    replica.attach(replica.export(EngineHarness.PARTITION));
    assertThat(computeDigest()).isEqualTo(expected);

    replica.reopen(replica.writeCheckpoint());
    assertThat(computeDigest()).isEqualTo(expected);
  }

  @Test
  void everyPartOfADocumentChangesTheHash() {
    byte[] source = SOURCE.getBytes(UTF_8);
    ShardEngine engine = replica.getEngine();
    List<Long> hashes = new ArrayList<>(List.of(computeDigest().hash()));
    engine.advanceSequenceNumber(OTHER_PARTITION, DOCUMENT_COUNT);
    hashes.add(computeDigest().hash());
    for (PartitionId partition : List.of(EngineHarness.PARTITION, OTHER_PARTITION)) {
      for (DocumentState state :
          List.of(
              new DocumentState("a", 1, 1, source, 0),
              new DocumentState("b", 1, 1, source, 0),
              new DocumentState("a", 2, 1, source, 0),
              new DocumentState("a", 1, 2, source, 0),
              new DocumentState("a", 1, 1, SOURCE.replace('1', '2').getBytes(UTF_8), 0),
              new DocumentState("a", 1, 1, SOURCE.replace("lamp", "desk").getBytes(UTF_8), 0),
              new DocumentState("a", 1, 1, null, 0))) {
        engine.putDocumentState(partition, state, FeatureVersion.LATEST);
        hashes.add(computeDigest().hash());
        engine.removeIds(partition, List.of(state.id()));
      }
    }

    assertThat(hashes).doesNotHaveDuplicates();
  }

  @Test
  void scanFailsBeforeItsSnapshotFillsTheWriteBuffer() {
    replica.runAllTasks();
    CompletableFuture<ContentDigest> digest = replica.getEngine().computeDigest();

    IntStream.range(2, 20_000)
        .forEach(stock -> replica.update("id-2", "{\"stock\":" + stock + "}"));
    replica.runAllTasks();

    assertThat(digest.exceptionNow()).hasMessageContaining("indexing.buffer_limit_mb");
    assertThat(replica.getEngine().isBufferFull()).isFalse();
  }

  private ContentDigest computeDigest() {
    return replica.await(replica.getEngine().computeDigest());
  }
}
