package com.kavra.search.cluster.shard.state;

import static com.kavra.search.cluster.shard.state.TestShard.createIndexAction;
import static com.kavra.search.cluster.shard.state.TestShard.createPriceUpdate;
import static com.kavra.search.cluster.shard.state.TestShard.createSuccess;
import static com.kavra.search.cluster.shard.state.TestShard.decodeResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Id location across generations (I9), retirement, and the retry state (I3). */
final class WriteApplierTest {
  private static final PartitionId FIRST = new PartitionId(0, 3);
  private static final PartitionId SECOND = FIRST.getSuccessor();
  private static final ShardLocation OTHER_SHARD =
      new ShardLocation(new ShardId(9), List.of(new NodeId(1)));

  private TestShard shard;

  @BeforeEach
  void createShard(@TempDir Path directory) {
    shard = new TestShard(directory, 1);
    shard.applyCommand(new ShardCommand.CreatePartitions(List.of(FIRST)));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void laterGenerationStartsItsOwnSequenceNumbersAtTheFirstWriteOfVersion3() throws IOException {
    rollOverLocally();
    ShardEntry oldEntry =
        new ShardEntry.Writes(
            1,
            false,
            new WriteBudget(1 << 20, 1 << 26, FeatureVersion.V2),
            List.of(shard.createBatch(FIRST, "old", createIndexAction(1))));
    shard.upgradeWithEntries(oldEntry);
    shard.applyWrite(FIRST, "new", createIndexAction(1));
    shard.restart();

    assertThat(shard.getDocument(SECOND, "old").sequenceNumber()).isZero();
    assertThat(shard.getDocument(SECOND, "new").sequenceNumber()).isEqualTo(1L << 34);
  }

  @Test
  void sequenceNumberAdvancesBeforeAMoveAndNotDuringIt() {
    rollOverLocally();
    shard.applyCommand(new ShardCommand.BeginMove(new MoveId(SECOND, 1), OTHER_SHARD));

    assertThat(shard.getStateMachine().getEngine().getNextSequenceNumber(SECOND))
        .isEqualTo(1L << 34);
  }

  @Test
  void sealedPartitionKeepsItsIdsAndPassesNewOnesOn() {
    shard.applyWrite(FIRST, "old", createIndexAction(1));
    rollOverLocally();

    assertThat(shard.applyWrite(FIRST, "old", createPriceUpdate(2)))
        .isEqualTo(createSuccess(WriteResult.UPDATED, 2, 1));
    assertThat(shard.applyWrite(FIRST, "new", createIndexAction(1)))
        .isEqualTo(createSuccess(WriteResult.CREATED, 1, 1L << 34));
    assertThat(shard.getDocument(FIRST, "new")).isNull();
    assertThat(shard.getDocument(SECOND, "old")).isNull();
  }

  @Test
  void newIdIsRedirectedToTheShardThatTheSealNames() {
    sealFirstPartition(OTHER_SHARD);

    assertThat(shard.applyWrite(FIRST, "new", createIndexAction(1)))
        .isEqualTo(new ItemResult.Redirected(1, OTHER_SHARD));
  }

  @Test
  void tombstoneKeepsTheIdInItsPartitionUntilItExpires() {
    shard.applyWrite(FIRST, "a", createIndexAction(1));
    shard.applyWrite(FIRST, "a", new WriteAction.Delete());
    rollOverLocally();

    assertThat(shard.applyWrite(FIRST, "a", createIndexAction(2)))
        .isEqualTo(createSuccess(WriteResult.CREATED, 3, 2));
    shard.applyWrite(FIRST, "a", new WriteAction.Delete());
    shard.applyCommand(new ShardCommand.ExpireTombstones(Long.MAX_VALUE));
    assertThat(shard.applyWrite(FIRST, "a", createIndexAction(3)))
        .isEqualTo(createSuccess(WriteResult.CREATED, 1, 1L << 34));
    assertThat(shard.getDocument(FIRST, "a")).isNull();
  }

  @Test
  void onlyASealedPartitionWithoutDocumentsOrTombstonesRetires() {
    ShardCommand retire = new ShardCommand.Retire(List.of(FIRST));
    CommandResult none = new CommandResult.Covered(List.of());
    assertThat(shard.applyCommand(retire)).as("unsealed").isEqualTo(none);
    shard.applyWrite(FIRST, "a", createIndexAction(1));
    rollOverLocally();
    assertThat(shard.applyCommand(retire)).as("with a document").isEqualTo(none);
    shard.applyWrite(FIRST, "a", new WriteAction.Delete());
    assertThat(shard.applyCommand(retire)).as("with a tombstone").isEqualTo(none);
    shard.applyCommand(new ShardCommand.ExpireTombstones(Long.MAX_VALUE));

    assertThat(shard.applyCommand(retire)).isEqualTo(new CommandResult.Covered(List.of(FIRST)));
    shard.applyCommand(new ShardCommand.CreatePartitions(List.of(FIRST)));
    shard.applyWrite(FIRST, "a", createIndexAction(1));
    assertThat(shard.getState(FIRST).phase()).isEqualTo(PartitionPhase.RETIRED);
    assertThat(shard.getDocument(SECOND, "a")).isNotNull();
  }

  @Test
  void repeatedBatchGetsItsFirstResultAlsoAfterACheckpoint() {
    WriteBatch missingUpdate = shard.createBatch(FIRST, "a", createPriceUpdate(5));
    BatchResult failure = shard.applyBatch(missingUpdate, false);
    WriteBatch creation = shard.createBatch(FIRST, "a", createIndexAction(1));
    shard.applyBatch(creation, false);
    shard.writeCheckpoint();
    shard.restart();

    assertThat(shard.applyBatch(missingUpdate, false).encodedResults())
        .isEqualTo(failure.encodedResults());
    assertThat(decodeResult(shard.applyBatch(creation, false)))
        .isEqualTo(createSuccess(WriteResult.CREATED, 1, 0));
    assertThat(shard.getDocument(FIRST, "a").version()).isEqualTo(1);
  }

  @Test
  void batchBelowTheLowWatermarkIsNotApplied() {
    WriteBatch delayed = shard.createBatch(FIRST, "a", createIndexAction(1));
    WriteBatch next = shard.createBatch(FIRST, "b", createIndexAction(1));
    shard.applyBatch(
        new WriteBatch(
            next.sessionId(),
            next.sequenceNumber(),
            next.sequenceNumber(),
            next.schemaEpoch(),
            false,
            1,
            next.encodedWrites()),
        false);

    assertThat(shard.applyBatch(delayed, false).status()).isEqualTo(BatchResult.Status.EXPIRED);
    assertThat(shard.getDocument(FIRST, "a")).isNull();
  }

  @Test
  void batchOfAnExpiredSessionIsNotApplied() {
    shard.applyCommand(new ShardCommand.ExpireSessions(Long.MAX_VALUE));

    assertThat(
            shard.applyBatch(shard.createBatch(FIRST, "a", createIndexAction(1)), false).status())
        .isEqualTo(BatchResult.Status.EXPIRED);
    assertThat(shard.getDocument(FIRST, "a")).isNull();
  }

  @Test
  void batchOfAnOlderSchemaEpochIsNotApplied() {
    shard.applyCommand(
        new ShardCommand.ChangeSchema(
            new IndexSchema(2, TestShard.SCHEMA.mapping(), AnalysisSettings.EMPTY)));
    shard.applyCommand(new ShardCommand.ChangeSchema(TestShard.SCHEMA));

    assertThat(
            shard.applyBatch(shard.createBatch(FIRST, "a", createIndexAction(1)), false).status())
        .isEqualTo(BatchResult.Status.SCHEMA_MISMATCH);
    assertThat(shard.getDocument(FIRST, "a")).isNull();
  }

  @Test
  void fullBufferRefusesDocumentsAndAcceptsColumnUpdates() {
    shard.applyWrite(FIRST, "a", createIndexAction(1));

    ItemResult refusal =
        decodeResult(shard.applyBatch(shard.createBatch(FIRST, "b", createIndexAction(1)), true));
    ItemResult update =
        decodeResult(shard.applyBatch(shard.createBatch(FIRST, "a", createPriceUpdate(2)), true));

    assertThat(
            ((OperationOutcome.Failure) ((ItemResult.Finished) refusal).outcome())
                .error()
                .getType())
        .isEqualTo(ErrorType.BUSY);
    assertThat(shard.getDocument(FIRST, "b")).isNull();
    assertThat(update).isEqualTo(createSuccess(WriteResult.UPDATED, 2, 1));
  }

  private void rollOverLocally() {
    shard.applyCommand(new ShardCommand.CreatePartitions(List.of(SECOND)));
    sealFirstPartition(shard.getLocation());
  }

  private void sealFirstPartition(ShardLocation nextGeneration) {
    shard.applyCommand(
        new ShardCommand.Seal(List.of(new ShardCommand.SealGroup(List.of(FIRST), nextGeneration))));
  }
}
