package com.kavra.search.cluster.shard.state;

import static com.kavra.search.model.FeatureVersion.V1;
import static com.kavra.search.model.FeatureVersion.V2;
import static com.kavra.search.model.FeatureVersion.V3;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.replication.CheckpointRequiredException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplayLimitTest {
  private static final PartitionId PARTITION = new PartitionId(0, 0);

  @TempDir Path directory;
  private TestShard shard;

  @BeforeEach
  void openShard() {
    shard = new TestShard(directory, 1);
    shard.applyCommand(new ShardCommand.CreatePartitions(List.of(PARTITION)));
    shard.writeCheckpoint();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void replicaThatFollowedRelease2RepeatsItsReplay() throws IOException {
    shard.upgradeWithEntries(createEntry(V1), createEntry(V2));

    assertThat(shard.getDocument(PARTITION, "V2").sequenceNumber()).isEqualTo(1);
  }

  /** {@code ComparisonScenarioTest} covers the repair, which needs a cluster. */
  @Test
  void finalizationDetectsReplicasThatDivergedUnderRelease2() throws IOException {
    try (TestShard replica = new TestShard(directory, 2, V3);
        TestShard peer = new TestShard(directory, 3, V3)) {
      replica.applyCommand(new ShardCommand.CreatePartitions(List.of(PARTITION)));
      replica.writeCheckpoint();
      replica.upgradeWithEntries(createEntry(replica, V1), createEntry(replica, V2));
      // Its checkpoint covers the first entry, which 0.1.0 refused.
      peer.applyCommand(new ShardCommand.CreatePartitions(List.of(PARTITION)));
      peer.writeCheckpoint();
      peer.truncateLog();
      peer.upgradeWithEntries(createEntry(peer, V2));

      assertThat(finalizeAndComputeDigest(replica)).isNotEqualTo(finalizeAndComputeDigest(peer));
    }
  }

  private static ContentDigest finalizeAndComputeDigest(TestShard replica) {
    ComparisonApplier comparisons = replica.getStateMachine().getComparisons();
    assertThat(comparisons.getState().phase()).isEqualTo(ComparisonState.Phase.IDLE);
    replica.applyCommand(
        new ShardCommand.ChangeSchema(
            new IndexSchema(2, TestShard.SCHEMA.mapping(), TestShard.SCHEMA.analysis())));
    assertThat(comparisons.getState().phase()).isEqualTo(ComparisonState.Phase.REQUESTED);
    replica.applyCommand(new ShardCommand.ComputeDigest(1));
    return replica.awaitResult(comparisons.findDigest(1));
  }

  @Test
  void directUpgradeKeepsTheOutcomesOfRelease1() throws IOException {
    shard.upgradeWithEntries(createEntry(V1));
    shard.applyEntry(createEntry(V1));
    shard.applyEntry(createEntry(V3));
    shard.restart();

    assertThat(shard.getDocument(PARTITION, "V3").sequenceNumber()).isEqualTo(0);
  }

  @Test
  void replayWaitsUntilTheFirstEntryOfVersion2IsCommitted() throws IOException {
    ShardEntry first = createEntry(V1);
    ShardEntry second = createEntry(V2);
    shard.upgradeWithEntries(first, second);
    ShardStateMachine machine = shard.getStateMachine();

    assertThat(machine.prepareReplay(List.of(first.encode()).iterator())).isFalse();
    assertThat(machine.prepareReplay(List.of(first.encode(), second.encode()).iterator())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"V1", "V2"})
  void newReplicaCopiesACheckpointUnlessNoPeerHasOne(FeatureVersion version) throws IOException {
    Files.createDirectory(directory.resolve("shard-1/log"));
    shard.restart();

    assertCheckpointRequired(version);
    shard.getStateMachine().setLastIndexOfPeers(0);
    shard.applyEntry(createEntry(version));
    assertThat(shard.getStateMachine().hasAppliedWithoutFiles()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void replicaThatSkippedRelease2CopiesACheckpoint(boolean restartsDuringCatchUp)
      throws IOException {
    shard.upgradeWithEntries(createEntry(V1));
    shard.applyEntry(createEntry(V1));
    if (restartsDuringCatchUp) {
      shard.writeCheckpoint();
      shard.restart();
    }

    assertThat(shard.getStateMachine().tryWaiveCheckpoint()).isFalse();
    assertCheckpointRequired(V2);
  }

  @Test
  void replicaThatRelease2CaughtUpInPartCopiesACheckpoint() throws IOException {
    shard.upgradeWithEntries(createEntry(V1), createEntry(V2));

    assertCheckpointRequired(V2);
  }

  @Test
  void replicaThatFollowedRelease2ContinuesIfNoPeerIsAhead() throws IOException {
    shard.upgradeWithEntries(createEntry(V1), createEntry(V2));

    assertThat(shard.getStateMachine().tryWaiveCheckpoint()).isTrue();
    shard.applyEntry(createEntry(V2));

    assertThat(shard.getDocument(PARTITION, "V2").sequenceNumber()).isEqualTo(2);
  }

  @Test
  void replicaWithoutCommandsContinuesIfNoPeerIsAhead() throws IOException {
    shard.truncateLog();
    shard.upgradeWithEntries();
    assertCheckpointRequired(V2);

    assertThat(shard.getStateMachine().tryWaiveCheckpoint()).isTrue();
    shard.applyEntry(createEntry(V2));

    assertThat(shard.getDocument(PARTITION, "V2")).isNotNull();
  }

  @Test
  void entryOfVersion1EndsTheWaiverOfAReplicaWithoutCommands() throws IOException {
    shard.truncateLog();
    shard.upgradeWithEntries();
    shard.applyEntry(createEntry(V1));
    shard.writeCheckpoint();
    shard.restart();

    assertThat(shard.getStateMachine().tryWaiveCheckpoint()).isFalse();
  }

  @Test
  void logWithoutVersion1ReceivesFurtherEntriesOfVersion2() throws IOException {
    shard.upgradeWithEntries(createEntry(V2));
    shard.applyEntry(createEntry(V2));

    assertThat(shard.getDocument(PARTITION, "V2").sequenceNumber()).isEqualTo(1);
  }

  @Test
  void ownLogIsNoEvidenceAboutThePeersCheckpoint() throws IOException {
    shard.upgradeWithEntries(createEntry(V1), createEntry(V2));
    try (TestShard peer = new TestShard(directory, 2)) {
      peer.writeCheckpoint();
    }
    shard.installCheckpoint(directory.resolve("shard-2/checkpoints/1"));

    assertThatThrownBy(shard::restart).isInstanceOf(CheckpointRequiredException.class);
  }

  /** The second attempt follows a restart, with the entry in the replica's log. */
  private void assertCheckpointRequired(FeatureVersion version) {
    assertThatThrownBy(() -> shard.applyEntry(createEntry(version)))
        .isInstanceOf(CheckpointRequiredException.class);
    assertThatThrownBy(shard::restart).isInstanceOf(CheckpointRequiredException.class);
  }

  /** Indexes a document named after {@code version}, which only the rules of version 1 refuse. */
  private ShardEntry createEntry(FeatureVersion version) {
    return createEntry(shard, version);
  }

  private static ShardEntry createEntry(TestShard shard, FeatureVersion version) {
    WriteAction paddedNumber = new WriteAction.Index("{\"price\":\" 3\"}".getBytes(UTF_8));
    return new ShardEntry.Writes(
        1,
        false,
        version == V1 ? WriteBudget.UNLIMITED : new WriteBudget(1 << 20, 1 << 26, version),
        List.of(shard.createBatch(PARTITION, version.name(), paddedNumber)));
  }
}
