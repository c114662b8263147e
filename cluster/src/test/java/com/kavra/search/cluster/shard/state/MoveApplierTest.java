package com.kavra.search.cluster.shard.state;

import static com.kavra.search.cluster.shard.state.TestShard.createIndexAction;
import static com.kavra.search.cluster.shard.state.TestShard.createPriceUpdate;
import static com.kavra.search.cluster.shard.state.TestShard.createSuccess;
import static com.kavra.search.cluster.shard.state.TestShard.decodeResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.MovePhase;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.CommandResult.ImportPhase;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.cluster.shard.protocol.ItemResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.replication.CheckpointRequiredException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log records of a move, in good and bad orders, on two shards with the real engine (I10). */
final class MoveApplierTest {
  private static final PartitionId PARTITION = new PartitionId(0, 3);
  private static final MoveId MOVE = new MoveId(PARTITION, 5);

  private TestShard source;
  private TestShard target;

  @BeforeEach
  void createShards(@TempDir Path directory) {
    source = new TestShard(directory, 1);
    target = new TestShard(directory, 2);
    source.applyCommand(new ShardCommand.CreatePartitions(List.of(PARTITION)));
    source.applyWrite(PARTITION, "a", createIndexAction(1));
    source.applyWrite(PARTITION, "b", createIndexAction(1));
  }

  @AfterEach
  void closeShards() {
    source.close();
    target.close();
  }

  @Test
  void targetReceivesLaterChangesTheSealAndTheSequenceNumber() {
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "a", createPriceUpdate(2));
    source.applyWrite(PARTITION, "b", new WriteAction.Delete());
    source.applyCommand(
        new ShardCommand.Seal(
            List.of(new ShardCommand.SealGroup(List.of(PARTITION), source.getLocation()))));
    source.writeCheckpoint();
    source.restart();

    cutOver(MOVE, source, target);

    assertThat(target.getDocument(PARTITION, "b").isTombstone()).isTrue();
    assertThat(target.applyWrite(PARTITION, "a", createPriceUpdate(3)))
        .isEqualTo(createSuccess(WriteResult.UPDATED, 3, 4));
    assertThat(target.applyWrite(PARTITION, "c", createIndexAction(1)))
        .isEqualTo(new ItemResult.Redirected(1, source.getLocation()));
    assertThat(source.getDocument(PARTITION, "a")).isNull();
  }

  @Test
  void importOfASupersededExportHasNoEffectAfterARestart() {
    source.applyCommand(new ShardCommand.BeginMove(MOVE, target.getLocation()));
    ShardCommand.Import request = source.stageExport(MOVE, target);
    long term = request.export().term();
    target.applyCommand(new ShardCommand.InspectImport(MOVE, term + 1));
    target.applyCommand(new ShardCommand.InspectImport(MOVE, term));
    target.writeCheckpoint();
    target.restart();

    target.applyCommand(request);

    assertThat(target.getState(PARTITION)).isEqualTo(PartitionState.UNKNOWN);
  }

  @Test
  void laterLeaderDoesNotSupersedeAnImportedExport() {
    ShardCommand.Import request = importPartition(MOVE, source, target);

    target.applyCommand(new ShardCommand.InspectImport(MOVE, request.export().term() + 1));

    assertThat(target.getStateMachine().getMetadata().isExportSuperseded(request.export()))
        .isFalse();
  }

  @Test
  void eachTextChangeIsCountedOnceAfterTheLastPartitionHasMoved() {
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "c", createIndexAction(1));

    cutOver(MOVE, source, target);
    target.writeCheckpoint();
    target.restart();

    assertThat(target.getStateMachine().getEngine().getTextChangeCount()).isZero();
    assertThat(target.getStateMachine().getMetadata().getEmptiedShards())
        .containsExactly(new EmptiedShard(source.getLocation().shardId(), 3));
  }

  @Test
  void changeInPartsSurvivesARestartAndAppliesOnlyWhenComplete() {
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "a", createPriceUpdate(2));
    ChangeBatch changes = source.collectChanges(MOVE, target);
    byte[] states = changes.encodedStates();
    ShardCommand first =
        new ShardCommand.ApplyChangePart(
            MOVE,
            changes.withEncodedStates(Arrays.copyOf(states, 5)),
            0,
            2,
            changes.computeChecksum());
    ShardCommand last =
        new ShardCommand.ApplyChangePart(
            MOVE,
            changes.withEncodedStates(Arrays.copyOfRange(states, 5, states.length)),
            1,
            2,
            changes.computeChecksum());
    ShardCommand partOfAnotherChange =
        new ShardCommand.ApplyChangePart(MOVE, changes.withEncodedStates(new byte[5]), 0, 2, 0);

    List.of(last, partOfAnotherChange, last, first, first).forEach(target::applyCommand);
    assertThat(target.getDocument(PARTITION, "a").version()).isEqualTo(1);
    target.writeCheckpoint();
    target.restart();
    target.applyCommand(last);

    assertThat(target.getDocument(PARTITION, "a").version()).isEqualTo(2);
  }

  @Test
  void neitherShardAcceptsWritesBetweenFenceAndActivation() {
    importPartition(MOVE, source, target);
    source.applyCommand(new ShardCommand.Fence(MOVE));

    assertThat(source.applyWrite(PARTITION, "a", createPriceUpdate(2)))
        .isEqualTo(new ItemResult.Redirected(0, target.getLocation()));
    assertThat(target.applyWrite(PARTITION, "a", createPriceUpdate(2)))
        .isEqualTo(new ItemResult.Redirected(0, null));
  }

  @Test
  void activationAfterAbortChangesNothing() {
    ShardCommand.Import delayedImport = importPartition(MOVE, source, target);
    source.applyCommand(new ShardCommand.Fence(MOVE));
    ShardCommand delayedActivation =
        new ShardCommand.Activate(
            MOVE, source.collectChanges(MOVE, target), null, List.of(), List.of());
    target.applyCommand(new ShardCommand.Abort(MOVE));
    target.writeCheckpoint();
    target.restart();

    assertThat(applyToTarget(delayedImport)).isEqualTo(ImportPhase.ABORTED);
    assertThat(applyToTarget(delayedActivation)).isEqualTo(ImportPhase.ABORTED);
    assertThat(target.getDocument(PARTITION, "a")).isNull();
  }

  @Test
  void abortAfterActivationReportsTheActivationEvenWhenThePartitionHasLeftAgain() {
    movePartition(MOVE, source, target);
    movePartition(new MoveId(PARTITION, 6), target, source);
    target.writeCheckpoint();
    target.restart();

    assertThat(applyToTarget(new ShardCommand.Abort(MOVE))).isEqualTo(ImportPhase.ACTIVATED);
  }

  @Test
  void abortBeforeTheMoveBeginsPreventsIt() {
    source.applyCommand(new ShardCommand.RequestAbort(MOVE));

    assertThat(source.applyCommand(new ShardCommand.BeginMove(MOVE, target.getLocation())))
        .isEqualTo(new CommandResult.SourceState(MovePhase.ABORTED));
    assertThat(source.getState(PARTITION).phase()).isEqualTo(PartitionPhase.ACTIVE);
  }

  @Test
  void stepsOfAnEarlierMoveChangeNothingAfterThePartitionHasReturned() {
    movePartition(MOVE, source, target);
    movePartition(new MoveId(PARTITION, 6), target, source);
    PartitionState expectedState = source.getState(PARTITION);

    for (ShardCommand delayed :
        List.of(
            new ShardCommand.BeginMove(MOVE, target.getLocation()),
            new ShardCommand.Fence(MOVE),
            new ShardCommand.Drop(MOVE),
            new ShardCommand.Reclaim(MOVE))) {
      assertThat(source.applyCommand(delayed))
          .isEqualTo(new CommandResult.SourceState(MovePhase.COMPLETED));
      assertThat(source.getState(PARTITION)).isEqualTo(expectedState);
    }
  }

  @Test
  void logReplayAfterAMoveThereAndBackRestoresOneOwner() {
    movePartition(MOVE, source, target);
    target.applyWrite(PARTITION, "a", new WriteAction.Delete());
    movePartition(new MoveId(PARTITION, 6), target, source);
    target.applyCommand(new ShardCommand.CreatePartitions(List.of(PARTITION)));

    source.restart();
    target.restart();

    assertThat(source.getState(PARTITION).phase()).isEqualTo(PartitionPhase.ACTIVE);
    assertThat(source.getDocument(PARTITION, "a").isTombstone()).isTrue();
    assertThat(target.getState(PARTITION).phase()).isEqualTo(PartitionPhase.MOVED);
    assertThat(target.getDocument(PARTITION, "b")).isNull();
  }

  @Test
  void tombstonesOfAMovingPartitionDoNotExpire() {
    source.applyWrite(PARTITION, "b", new WriteAction.Delete());
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "a", new WriteAction.Delete());

    source.applyCommand(new ShardCommand.ExpireTombstones(Long.MAX_VALUE));
    target.applyCommand(new ShardCommand.ExpireTombstones(Long.MAX_VALUE));
    cutOver(MOVE, source, target);

    assertThat(target.getDocument(PARTITION, "a").isTombstone()).isTrue();
    assertThat(target.getDocument(PARTITION, "b").isTombstone()).isTrue();
  }

  @Test
  void priceChangeReachesTheTargetWithoutAnalysingText() {
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "a", createPriceUpdate(2));
    byte[] expectedSource = source.getDocument(PARTITION, "a").source();

    cutOver(MOVE, source, target);

    assertThat(target.getDocument(PARTITION, "a").source()).isEqualTo(expectedSource);
    assertThat(target.getStateMachine().getEngine().getStatistics().bufferDocumentCount()).isZero();
  }

  @Test
  void delayedChangesDoNotOverwriteNewerOnes() {
    importPartition(MOVE, source, target);
    source.applyWrite(PARTITION, "a", createPriceUpdate(2));
    ShardCommand delayed = new ShardCommand.ApplyChanges(MOVE, source.collectChanges(MOVE, target));
    source.applyWrite(PARTITION, "a", createPriceUpdate(3));
    target.applyCommand(new ShardCommand.ApplyChanges(MOVE, source.collectChanges(MOVE, target)));

    target.applyCommand(delayed);

    assertThat(target.getDocument(PARTITION, "a").version()).isEqualTo(3);
  }

  @Test
  void sourceAnswersARepeatedBatchAfterThePartitionHasLeft() {
    WriteBatch batch = source.createBatch(PARTITION, "a", createPriceUpdate(2));
    source.applyBatch(batch, false);
    movePartition(MOVE, source, target);

    assertThat(decodeResult(source.applyBatch(batch, false)))
        .isEqualTo(createSuccess(WriteResult.UPDATED, 2, 2));
  }

  @Test
  void redirectedBatchStaysUnappliedAfterThePartitionHasReturned() {
    movePartition(MOVE, source, target);
    WriteBatch batch = source.createBatch(PARTITION, "a", createPriceUpdate(2));
    source.applyBatch(batch, false);
    movePartition(new MoveId(PARTITION, 6), target, source);

    assertThat(decodeResult(source.applyBatch(batch, false)))
        .isInstanceOf(ItemResult.Redirected.class);
    assertThat(source.getDocument(PARTITION, "a").version()).isEqualTo(1);
  }

  @Test
  void ioErrorAtARestartKeepsTheOnlyFilesOfAMovedPartition() {
    movePartition(MOVE, source, target);

    CompletableFuture<ShardStateMachine> opening = target.openWithFailingDisk();
    target.restart();

    assertThat(target.getDocument(PARTITION, "a")).isNotNull();
    assertThat(opening).isCompletedExceptionally();
  }

  @Test
  void replicaWithoutTheFilesAsksForACheckpointAndChangesNothing() {
    ShardCommand request =
        new ShardCommand.Import(new ExportId(MOVE, 1, 1), List.of(), TestShard.SCHEMA, null);

    assertThatThrownBy(() -> target.applyCommand(request))
        .isInstanceOf(CheckpointRequiredException.class);
    assertThat(target.getState(PARTITION)).isEqualTo(PartitionState.UNKNOWN);
  }

  private ImportPhase applyToTarget(ShardCommand command) {
    return ((CommandResult.TargetState) target.applyCommand(command)).phase();
  }

  private static void movePartition(MoveId move, TestShard from, TestShard to) {
    importPartition(move, from, to);
    cutOver(move, from, to);
  }

  private static ShardCommand.Import importPartition(MoveId move, TestShard from, TestShard to) {
    from.applyCommand(new ShardCommand.BeginMove(move, to.getLocation()));
    ShardCommand.Import request = from.stageExport(move, to);
    to.applyCommand(request);
    return request;
  }

  private static void cutOver(MoveId move, TestShard from, TestShard to) {
    from.applyCommand(new ShardCommand.Fence(move));
    to.applyCommand(
        new ShardCommand.Activate(
            move,
            from.collectChanges(move, to),
            from.getState(PARTITION).nextGeneration(),
            from.getStateMachine().listEmptiedShardsForActivation(from.getLocation().shardId()),
            List.of()));
    from.applyCommand(new ShardCommand.Drop(move));
  }
}
