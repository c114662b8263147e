package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.Scenario.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.WriteSequence;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids, searches and stale maps across rollovers (I1, I6, I9). */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3})
final class GenerationScenarioTest {
  private static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(20);

  private final Scenario scenario;

  GenerationScenarioTest(long seed) {
    SimulationSettings defaults = SimulationSettings.DEFAULT;
    scenario =
        new Scenario(
            seed, defaults.withShard(defaults.shard().withTombstoneRetention(TOMBSTONE_RETENTION)));
  }

  @AfterEach
  void assertInvariants() {
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void idThatIsDeletedAndCreatedAgainAcrossARolloverKeepsItsPartitionAndVersion() {
    String id = scenario.getExistingId();
    scenario.awaitSuccess(scenario.workload.deleteDocument(getAnyNode(), id));
    scenario.rollOver();

    assertThat(scenario.indexDocument(getAnyNode(), id).version()).isEqualTo(3);
    assertThat(findHolder(scenario.source, id)).isEqualTo(PARTITION);
  }

  @Test
  void idThatIsCreatedAgainInALaterGenerationGetsAHigherSequenceNumber() {
    String id = scenario.getExistingId();
    scenario.awaitSuccess(scenario.workload.deleteDocument(getAnyNode(), id));
    scenario.rollOver();
    scenario.simulator.runFor(TOMBSTONE_RETENTION.multipliedBy(2));

    assertThat(scenario.indexDocument(getAnyNode(), id).seqNo()).isEqualTo(1L << 34);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneLastsItsRetentionWhateverTheWallClocksShow(boolean isClockBehindAtDeletion) {
    String id = scenario.getExistingId();
    shiftWallClocks(Duration.ofHours(isClockBehindAtDeletion ? -1 : 0));
    scenario.awaitSuccess(scenario.workload.deleteDocument(getAnyNode(), id));
    shiftWallClocks(Duration.ofHours(1));

    scenario.simulator.runFor(TOMBSTONE_RETENTION.minusSeconds(1));
    assertThat(findHolder(scenario.source, id)).isEqualTo(PARTITION);
    shiftWallClocks(Duration.ofHours(-2));
    scenario.simulator.runFor(TOMBSTONE_RETENTION.dividedBy(2));
    assertThat(findHolder(scenario.source, id)).isNull();
  }

  @Test
  void emptiedGenerationRetiresAndItsIdsStartAgainInTheNewest() {
    scenario.rollOver();
    for (String id : scenario.workload.getIds()) {
      scenario.awaitSuccess(scenario.workload.deleteDocument(getAnyNode(), id));
    }

    scenario.simulator.waitUntil(() -> scenario.getRouting().findGeneration(0) == null);

    assertThat(scenario.indexDocument(getAnyNode(), scenario.getExistingId()).version())
        .isEqualTo(1);
    assertThat(findHolder(scenario.source, scenario.getExistingId()))
        .isEqualTo(PARTITION.getSuccessor());
  }

  @Test
  void newIdSkipsTheShardOfARetiredGeneration() {
    scenario.rollOver();
    scenario.rollOver();
    scenario.simulator.waitUntil(() -> scenario.getRouting().findGeneration(1) == null);
    scenario.movePartition(scenario.target);
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .startMove(
                SimulatedCluster.INDEX_NAME,
                new PartitionId(2, PARTITION.slot()),
                scenario.target));
    scenario.waitUntilMovesEnd();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    Hold sourceWrites =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.WriteBatchRequest request
                        && request.shardId().equals(scenario.source));

    scenario.indexDocument(scenario.getFollower(scenario.target), scenario.getNewId());
    sourceWrites.release();
  }

  @Test
  void writesOfOneNewIdOnBothSidesOfTheSealCreateOneDocument() {
    String id = scenario.getNewId();
    Hold early = scenario.holdMessages("shard.write");
    CompletableFuture<WriteOutcome> earlyWrite =
        scenario.workload.indexDocument(scenario.getFollower(scenario.source), id);
    scenario.waitUntilHeld(early);
    early.stopHolding();
    scenario.rollOver();
    scenario.movePartition(scenario.target);

    WriteOutcome.Success lateWrite =
        scenario.indexDocument(scenario.getFollower(scenario.target), id);
    early.release();

    assertThat(List.of(lateWrite.result(), scenario.awaitSuccess(earlyWrite).result()))
        .containsExactlyInAnyOrder(WriteResult.CREATED, WriteResult.UPDATED);
    assertThat(findHolder(scenario.source, id)).isEqualTo(PARTITION.getSuccessor());
    assertThat(findHolder(scenario.target, id)).isNull();
  }

  @Test
  void searchThatSpansTheRolloverFindsEachDocumentOnce() {
    Hold subRequests = scenario.holdMessages("search.query");
    CompletableFuture<?> search =
        scenario.workload.searchAll(scenario.getFollower(scenario.target));
    scenario.waitUntilHeld(subRequests);
    scenario.rollOver();
    scenario.indexDocument(getAnyNode(), scenario.getNewId());
    assertThat(search).isNotDone();

    subRequests.release();

    scenario.simulator.waitFor(search);
  }

  @Test
  void coordinatorWithAMapManyVersionsOldReadsAndWritesEveryGeneration() {
    SimulatedNode stale = scenario.getFollower(scenario.source);
    SimulatedNode current = scenario.getFollower(scenario.target);
    if (stale.getMap().getMetadataGroup().voters().contains(stale.getId())) {
      // A voter of the metadata group learns each map from its own log.
      stale = current;
      current = scenario.getFollower(scenario.source);
    }
    String staleHost = stale.getName();
    Hold maps =
        scenario
            .cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().matches("map\\..*|membership\\.poll")
                        && (message.toHost().equals(staleHost)
                            || message.fromHost().equals(staleHost)));
    for (int round = 0; round < 3; round++) {
      scenario.rollOver();
      scenario.movePartition(round % 2 == 0 ? scenario.target : scenario.source);
    }
    scenario.indexDocument(current, scenario.getNewId());

    assertThat(scenario.indexDocument(stale, scenario.getExistingId()).version()).isEqualTo(2);
    assertThat(scenario.indexDocument(stale, scenario.getNewId()).version()).isEqualTo(2);
    scenario.simulator.waitFor(scenario.workload.getDocument(stale, scenario.getNewId()));
    scenario.simulator.waitFor(scenario.workload.searchAll(stale));
    assertThat(stale.getMap().getVersion()).isLessThan(current.getMap().getVersion() - 10);
    maps.release();
  }

  private void shiftWallClocks(Duration offset) {
    scenario.cluster.getNodes().forEach(node -> node.getProcess().shiftWallClock(offset));
  }

  private SimulatedNode getAnyNode() {
    return scenario.cluster.getNodes().getLast();
  }

  private PartitionId findHolder(ShardId shard, String id) {
    ShardEngine engine =
        scenario.cluster.findNewestReplica(shard).orElseThrow().getStateMachine().getEngine();
    WriteOperation unapplied =
        WriteOperation.create(id, new WriteAction.Delete(), WriteCondition.NONE);
    try (WriteSequence sequence =
        engine.startWrites(List.of(unapplied), 0, WriteBudget.UNLIMITED)) {
      return sequence.findPartition(0, _ -> true);
    }
  }
}
