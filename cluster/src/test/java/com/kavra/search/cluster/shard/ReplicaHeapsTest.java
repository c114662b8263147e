package com.kavra.search.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.storage.LeafEngineFactory;
import com.kavra.search.engine.storage.state.EngineMemory;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.replication.FollowerProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

final class ReplicaHeapsTest {
  private static final List<NodeId> VOTERS = List.of(new NodeId(0), new NodeId(1), new NodeId(2));
  private static final long HEAP_BYTES = 256 << 20;

  private ShardEngine engine;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    engine =
        new LeafEngineFactory(
                Runnable::run, Runnable::run, Runnable::run, EngineSettings.createDefault())
            .open(
                directory,
                null,
                new IndexSchema(1, Mapping.EMPTY, AnalysisSettings.EMPTY),
                _ -> {},
                () -> {});
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({
    "idle, idle, false",
    "idle, full, true",
    "idle, stalled, false",
    "stalled, stalled, true"
  })
  void onlyAStalledMinorityIsIgnored(String firstState, String secondState, boolean expectedFull) {
    List<FollowerProgress> followers =
        List.of(createProgress(1, firstState), createProgress(2, secondState));

    assertThat(new ReplicaHeaps(engine, VOTERS, followers).isBufferFull()).isEqualTo(expectedFull);
  }

  @Test
  void fullestFollowerLimitsBatchesAndTheLoggedBudget() {
    ReplicaHeaps heaps =
        new ReplicaHeaps(
            engine,
            VOTERS,
            List.of(
                createProgress(1, "idle"),
                new FollowerProgress(
                    VOTERS.get(2), 1, 0, false, 56 << 20, true, 48 << 20, HEAP_BYTES)));
    byte[] entry = new ShardEntry.Writes(1, false, heaps.createBudget(), List.of()).encode();

    assertThat(((ShardEntry.Writes) ShardEntry.decode(entry)).budget().heapState())
        .isEqualTo(new WriteBudget.HeapState(56 << 20, true, 48 << 20));
    assertThat(heaps.findRefusal(createBatch(3 << 20))).isNull();
    assertThat(heaps.findRefusal(createBatch(5 << 20)))
        .returns(LeaderReply.Reason.BUSY, LeaderReply.Failed::reason)
        .asString()
        .contains("limits a write to 4194304 bytes");

    assertThat(heaps.findRefusal(createBatch(11 << 20)))
        .returns(LeaderReply.Reason.TOO_LARGE, LeaderReply.Failed::reason)
        .asString()
        .contains("the heap of 256 MiB");
  }

  @Test
  @ExpectedToFail(
      value = "voters with heaps of 256 MB refuse documents of over 9 MB",
      withExceptions = AssertionFailedError.class)
  void emptyVotersWithSmallHeapsTakeTheLargestDocument() {
    FollowerProgress follower =
        new FollowerProgress(
            VOTERS.get(1),
            1,
            0,
            false,
            0,
            false,
            EngineMemory.computeWritableBytes(HEAP_BYTES),
            HEAP_BYTES);

    assertThat(
            new ReplicaHeaps(engine, VOTERS, List.of(follower))
                .findRefusal(createBatch(WriteBudget.MAX_DOCUMENT_BYTES)))
        .isNull();
  }

  @Test
  void fullSearchReplicaRefusesNoWrite() {
    FollowerProgress searchReplica =
        new FollowerProgress(new NodeId(3), 1, 0, false, 56 << 20, true, 1, HEAP_BYTES);

    assertThat(
            new ReplicaHeaps(engine, VOTERS, List.of(createProgress(1, "idle"), searchReplica))
                .createBudget()
                .heapState())
        .isEqualTo(new WriteBudget.HeapState(0, HEAP_BYTES));
  }

  private static FollowerProgress createProgress(int nodeNumber, String state) {
    return new FollowerProgress(
        VOTERS.get(nodeNumber),
        1,
        state.equals("idle") ? 0 : 1,
        state.equals("stalled"),
        0,
        false,
        HEAP_BYTES,
        HEAP_BYTES);
  }

  private static WriteBatch createBatch(int sizeBytes) {
    return new WriteBatch(1, 1, 1, 1, false, 1, new byte[sizeBytes]);
  }
}
