package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.Scenario.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders of events around a move that have lost or duplicated data in other systems. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3})
final class MoveScenarioTest {
  private final Scenario scenario;
  private final ShardId source;
  private final ShardId target;

  MoveScenarioTest(long seed) {
    // No checkpoint by log size, so that a restart replays the moves.
    SimulationSettings defaults = SimulationSettings.DEFAULT;
    scenario =
        new Scenario(
            seed,
            defaults
                .withDiskBytes(256 << 20)
                .withReplication(ReplicationSettings.DEFAULT)
                .withShard(defaults.shard().withTombstoneRetention(Duration.ofSeconds(1))));
    source = scenario.source;
    target = scenario.target;
  }

  @AfterEach
  void assertInvariants() {
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void logReplayDoesNotBringBackAPartitionThatMovedAway() {
    scenario.movePartition(target);

    restartAllNodes();

    assertThat(scenario.getPhase(source)).isEqualTo(PartitionPhase.MOVED);
    assertThat(getStatistics(source)).isEqualTo(PartitionStatistics.EMPTY);
  }

  @Test
  void moveThereAndBackSurvivesLogReplay() {
    String id = scenario.getExistingId();
    scenario.movePartition(target);
    scenario.indexDocument(scenario.getFollower(source), id);
    scenario.movePartition(source);

    restartAllNodes();

    assertThat(scenario.indexDocument(scenario.getFollower(target), id).version()).isEqualTo(3);
    assertThat(scenario.getPhase(target)).isEqualTo(PartitionPhase.MOVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"move.stage", "Import", "ApplyChanges", "Activate"})
  void delayedMessageOfAnAbortedMoveDoesNotDisturbTheNextMove(String kind) {
    Hold delayed = scenario.holdMessages(kind);
    long moveId = scenario.simulator.waitFor(scenario.startMove(target));
    scenario.waitUntilHeld(delayed);
    scenario.simulator.waitFor(scenario.getAdmin().abortMove(moveId));
    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(source);
    delayed.stopHolding();
    scenario.indexDocument(scenario.getFollower(source), scenario.getExistingId());
    scenario.startClients();

    scenario.startMove(target);
    scenario.simulator.waitUntil(() -> scenario.getPhase(target) == PartitionPhase.IMPORTING);
    delayed.release();
    scenario.waitUntilMovesEnd();

    assertThat(scenario.getMappedOwner()).isEqualTo(target);
  }

  @Test
  void abortThatArrivesAfterActivationLeavesOneOwner() {
    Hold activation = scenario.holdMessages("Activate");
    Hold abort = scenario.holdMessages("Abort");
    long moveId = scenario.simulator.waitFor(scenario.startMove(target));
    scenario.waitUntilHeld(activation);
    scenario.getAdmin().abortMove(moveId);
    scenario.waitUntilHeld(abort);

    activation.release();
    scenario.simulator.waitUntil(() -> scenario.getPhase(target) == PartitionPhase.ACTIVE);
    abort.release();
    scenario.waitUntilMovesEnd();

    assertThat(scenario.getMappedOwner()).isEqualTo(target);
    assertThat(scenario.getPhase(source)).isEqualTo(PartitionPhase.MOVED);
  }

  @Test
  void deleteDuringTheCopyOutlivesTheTombstoneRetention() {
    Hold download = scenario.holdMessages("files.read");
    scenario.startMove(target);
    scenario.waitUntilHeld(download);
    long documentCount = getStatistics(source).documentCount();
    scenario.awaitSuccess(
        scenario.workload.deleteDocument(scenario.getFollower(source), scenario.getExistingId()));
    scenario.simulator.runFor(Duration.ofSeconds(3));

    download.release();
    scenario.waitUntilMovesEnd();

    assertThat(getStatistics(target).documentCount()).isEqualTo(documentCount - 1);
  }

  /** Release 0.1.0 let updates grow a document to any size. */
  @Test
  void changeThatExceedsALogEntryIsSentInParts() {
    Hold download = scenario.holdMessages("files.read");
    scenario.startMove(target);
    scenario.waitUntilHeld(download);
    scenario.indexDocument(scenario.getFollower(source), scenario.getExistingId());
    MemoryEngine engine =
        (MemoryEngine) scenario.getLeader(source).findReplica(source).getStateMachine().getEngine();
    engine.setSourcePadding(ReplicatedGroup.MAX_COMMAND_BYTES);
    byte[] expectedSource = engine.getDocumentState(PARTITION, scenario.getExistingId()).source();

    download.release();
    scenario.waitUntilMovesEnd();

    assertThat(scenario.getMappedOwner()).isEqualTo(target);
    String id = scenario.getExistingId();
    assertThat(readSource(target, id)).isEqualTo(expectedSource);
    engine.setSourcePadding(0);
    // This move has the document in its export.
    scenario.movePartition(source);
    assertThat(readSource(source, id)).isEqualTo(expectedSource);
    scenario.indexDocument(scenario.getFollower(source), id);
  }

  /** A batch may carry a schema, which can fill all but 2 MiB of a log entry. */
  @Test
  void largeChangeLeavesSpaceForTheLargestSchema() {
    Hold download = scenario.holdMessages("files.read");
    scenario.startMove(target);
    scenario.waitUntilHeld(download);

    SimulatedNode leader = scenario.getLeader(source);
    scenario.indexDocument(leader, scenario.getExistingId());
    ((MemoryEngine) leader.findReplica(source).getStateMachine().getEngine())
        .setSourcePadding(3900 << 10);
    List<Integer> batchSizes = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .holdMessages(
            message -> {
              if (message.body() instanceof ShardMessages.CommandRequest request
                  && request.command() instanceof ShardCommand.ChangeCommand command) {
                batchSizes.add(command.changes().encodedStates().length);
              }
              return false;
            });

    download.release();
    scenario.waitUntilMovesEnd();

    assertThat(Collections.max(batchSizes)).isLessThan(2 << 20);
    scenario.indexDocument(leader, scenario.getExistingId());
  }

  @Test
  void moveEndsAlthoughTwoLargeDocumentsChangeDuringEveryBatch() {
    List<String> ids = List.of(scenario.getExistingId(), scenario.getNewId());
    SimulatedNode leader = scenario.getLeader(source);
    ((MemoryEngine) leader.findReplica(source).getStateMachine().getEngine())
        .setSourcePadding(600 << 10);
    Hold batch = scenario.holdMessages("Import");
    scenario.startMove(target);
    for (int batchCount = 0; batchCount < 30; batchCount++) {
      scenario.waitUntilHeld(batch);
      if (scenario.getPhase(source) == PartitionPhase.FENCED) {
        break;
      }
      scenario.simulator.runFor(Duration.ofMillis(1100));
      ids.forEach(id -> scenario.indexDocument(leader, id));
      batch.release();
      batch = scenario.holdMessages("ApplyChanges");
    }

    assertThat(scenario.getPhase(source)).isEqualTo(PartitionPhase.FENCED);
    batch.release();
    scenario.waitUntilMovesEnd();
    ids.forEach(id -> scenario.indexDocument(leader, id));
  }

  @Test
  void writeIsRefusedWhileTheNewOwnerCannotBeReached() {
    SimulatedNode coordinator = scenario.getFollower(source);
    scenario.movePartition(target);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      if (node.findReplica(target) != null) {
        scenario.cluster.getNetwork().cutBothWays(coordinator.getName(), node.getName());
      }
    }
    scenario.workload.setWriteTimeout(Duration.ofSeconds(3));

    WriteOutcome outcome =
        scenario.simulator.waitFor(
            scenario.workload.indexDocument(coordinator, scenario.getExistingId()));
    scenario.cluster.getNetwork().heal();

    assertThat(outcome).isInstanceOf(WriteOutcome.Failure.class);
    scenario.workload.getFailures().clear();
    scenario.workload.setWriteTimeout(WriteCoordinator.DEFAULT_TIMEOUT);
  }

  @Test
  void writeWhoseAnswerIsLostAcrossAMoveAppliesOnce() {
    SimulatedNode coordinator = scenario.getFollower(target);
    String id = scenario.getExistingId();
    scenario.indexDocument(coordinator, id);
    scenario
        .cluster
        .getNetwork()
        .cutOneWay(scenario.getLeader(source).getName(), coordinator.getName());
    Hold relayedRetries = scenario.holdMessages("shard.write.relayed");
    CompletableFuture<WriteOutcome> write = scenario.workload.indexDocument(coordinator, id);

    scenario.movePartition(target);
    assertThat(write).isNotDone();
    relayedRetries.release();
    scenario.cluster.getNetwork().heal();

    assertThat(scenario.awaitSuccess(write).version()).isEqualTo(3);
    assertThat(scenario.indexDocument(coordinator, id).version()).isEqualTo(4);
  }

  @Test
  void delayedCopyOfAWriteDoesNotApplyAfterThePartitionHasReturned() {
    SimulatedNode coordinator = scenario.getFollower(target);
    String id = scenario.getExistingId();
    Hold firstAttempt = scenario.holdMessages("shard.write");
    CompletableFuture<WriteOutcome> write = scenario.workload.indexDocument(coordinator, id);
    scenario.waitUntilHeld(firstAttempt);
    firstAttempt.stopHolding();
    scenario.movePartition(target);
    assertThat(scenario.awaitSuccess(write).version()).isEqualTo(2);
    scenario.movePartition(source);

    firstAttempt.release();
    scenario.simulator.runFor(Duration.ofSeconds(1));

    assertThat(scenario.indexDocument(coordinator, id).version()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ApplyChanges", "Activate"})
  void readsCountEachDocumentOnceWhileBothShardsHoldIt(String heldKind) {
    Hold hold = scenario.holdMessages(heldKind);
    scenario.startMove(target);
    scenario.waitUntilHeld(hold);
    assertThat(getStatistics(target)).isEqualTo(getStatistics(source));

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.simulator.waitFor(scenario.workload.countAll(node));
      scenario.simulator.waitFor(scenario.workload.searchAll(node));
    }

    hold.release();
  }

  @ParameterizedTest
  @ValueSource(strings = {"search.query", "search.fetch"})
  void searchThatSpansTheCutoverFindsEachDocumentOnce(String heldKind) {
    Hold subRequests = scenario.holdMessages(heldKind);
    CompletableFuture<?> search = scenario.workload.searchAll(scenario.getFollower(target));
    scenario.waitUntilHeld(subRequests);
    Hold repeatedQueries = scenario.holdMessages("search.query");
    scenario.startMove(target);
    scenario.simulator.waitUntil(() -> scenario.getPhase(source) == PartitionPhase.MOVED);
    assertThat(search).isNotDone();

    subRequests.release();
    repeatedQueries.release();

    scenario.simulator.waitFor(search);
  }

  @Test
  void replicaThatMissedTheFilesRecoversFromACheckpoint() {
    SimulatedNode absent = scenario.getFollower(target);
    scenario.startClients();
    absent.crash();
    scenario.movePartition(target);

    absent.ensureRunning();
    scenario.cluster.waitUntilSettled();

    assertThat(scenario.wasSent("group.lease_checkpoint")).isTrue();
    assertThat(
            absent
                .findReplica(target)
                .getStateMachine()
                .getMetadata()
                .getPartitions()
                .getOwnedPartitions())
        .contains(PARTITION);
  }

  @Test
  void moveFindsATargetWhoseLoggedReplicasHaveAllLeft() {
    MoveId move = new MoveId(PARTITION, scenario.cluster.getNewestMap().getNextOperationId());
    ShardCommand begin =
        new ShardCommand.BeginMove(move, new ShardLocation(target, List.of(new NodeId(1))));
    scenario.simulator.waitFor(scenario.getLeader(source).findReplica(source).appendCommand(begin));

    scenario.movePartition(target);
  }

  private PartitionStatistics getStatistics(ShardId shard) {
    return scenario
        .cluster
        .findNewestReplica(shard)
        .orElseThrow()
        .getStateMachine()
        .getEngine()
        .getPartitionStatistics(PARTITION);
  }

  private void restartAllNodes() {
    scenario.cluster.getNodes().forEach(SimulatedNode::crash);
    scenario.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    scenario.cluster.waitUntilSettled();
  }

  private byte[] readSource(ShardId shard, String id) {
    return scenario
        .getLeader(shard)
        .findReplica(shard)
        .getStateMachine()
        .getEngine()
        .getDocumentState(PARTITION, id)
        .source();
  }
}
