package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import com.kavra.search.simulation.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One of three voters misses some writes. Another is rolled back to before them, and those two
 * start while the intact one is down. The checkers are off, since some cases break their
 * invariants.
 */
final class RollbackScenarioTest {
  private SimulatedCluster cluster;
  private Simulator simulator;
  private SimulatedNode intact;
  private SimulatedNode restored;
  private SimulatedNode outdated;
  private Workload workload;

  @BeforeEach
  void createIndex() {
    startCluster(SimulationSettings.DEFAULT);
  }

  private void startCluster(SimulationSettings settings) {
    cluster = SimulatedCluster.start(1, 3, settings);
    simulator = cluster.getSimulator();
    intact = cluster.getNodes().get(0);
    restored = cluster.getNodes().get(1);
    outdated = cluster.getNodes().get(2);
    cluster.createIndex(1, 1);
    workload = new Workload(cluster);
    writeDocuments(intact, 1);
  }

  @Test
  void rolledBackReplicaDoesNotVoteAndIsReplaced() {
    rollBackAndStartTwoNodes(restored.getDataDirectory().resolve("member/groups/shard-0"));
    assertThat(canServeReads(outdated)).isFalse();

    intact.ensureRunning();
    cluster.waitUntilSettled();

    assertThat(cluster.getNodes())
        .map(node -> node.getReplicas().getFirst().getReport().documentCount())
        .containsOnly(10L);
  }

  @Test
  @ExpectedToFail("the rollback of a whole disk is not detected while no running peer remembers it")
  void rolledBackDiskDoesNotVote() {
    rollBackAndStartTwoNodes(restored.getDataDirectory());

    assertThat(canServeReads(outdated)).isFalse();
  }

  @Test
  void diskFromTheLastSecondDoesNotVote() {
    var entries =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().startsWith("raft.")
                        && message.toHost().equals(outdated.getName()));
    writeDocuments(intact, 1);
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    writeDocuments(intact, 2);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    entries.stopHolding();
    backup.restore();
    restored.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(canServeReads(outdated)).isFalse();
  }

  @Test
  void diskFromTheLastSecondCatchesUpWhenTheIntactVoterReturns() {
    rollBackLastSecond(/* isOutdatedIsolated= */ false);
    intact.crash();
    simulator.runFor(Duration.ofSeconds(40));
    assertThat(canServeReads(outdated)).isFalse();

    cluster.getNetwork().heal();
    intact.ensureRunning();

    assertEveryReplicaHasThreeDocuments();
  }

  @Test
  void recoveryContinuesFromADiskOfTheLastSecond() {
    rollBackLastSecond(/* isOutdatedIsolated= */ false);
    intact.crash();
    simulator.runFor(Duration.ofSeconds(10));
    NodeClient client = new NodeClient(cluster, outdated);

    client.runRecovery();

    client.fillIndex(SimulatedCluster.INDEX_NAME, 5);
  }

  @Test
  void diskFromTheLastSecondVotesOnlyForTheNewestReachableLog() {
    var candidacies =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.fromHost().equals(intact.getName())
                        && message.body().toString().contains("VoteRequest"));
    rollBackLastSecond(/* isOutdatedIsolated= */ true);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(canServeReads(outdated)).isFalse();

    candidacies.stopHolding();
    cluster.getNetwork().heal();

    assertEveryReplicaHasThreeDocuments();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void replicasWithDifferentEntriesInOneTermServeNoReadUntilARecovery(int laterWriteCount) {
    long lostTerm = rollBackAndStartTwoNodes(restored.getDataDirectory());
    writeDocuments(outdated, laterWriteCount);
    assertThat(getTerm(outdated)).isEqualTo(lostTerm);

    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getNodes()).noneMatch(this::canServeReads);
    assertThat(List.of(intact, outdated))
        .allMatch(node -> Files.exists(node.getDataDirectory().resolve("member/groups/shard-0")));

    List.of(restored, outdated).forEach(SimulatedNode::crash);
    RecoveryAdmin recovery = intact.getClusterNode().getRecoveryAdmin();
    simulator.waitFor(
        recovery
            .planRecovery()
            .thenCompose(plan -> recovery.recoverGroups(plan.computeConfirmationCode())));
    // Its log keeps its own ten writes, and has received those of the other side that follow them.
    assertThat(intact.getReplicas().getFirst().getReport().documentCount())
        .isEqualTo(Math.max(10, laterWriteCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinersReplayADivergenceThatARecoveryHasEnded(boolean hasLargeEntries) {
    startCluster(
        SimulationSettings.DEFAULT
            .withDiskBytes(32 << 20)
            .withReplication(ReplicationSettings.DEFAULT));
    rollBackAndStartTwoNodes(restored.getDataDirectory());
    writeDocuments(outdated, 20);
    if (hasLargeEntries) {
      electLeaderAndWriteLargeEntries();
    }
    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(canServeReads(intact)).isFalse();
    // These elections separate the first divergent record from that of the recovery.
    simulator.runFor(Duration.ofMinutes(5));
    List.of(restored, outdated).forEach(SimulatedNode::crash);
    new NodeClient(cluster, intact).runRecovery();

    List<SimulatedNode> joiners = List.of(cluster.addNode(), cluster.addNode());

    assertThat(
            simulator.runUntil(
                () ->
                    joiners.stream()
                        .flatMap(node -> node.getReplicas().stream())
                        .anyMatch(replica -> replica.getGroup().getStatus().failure() != null),
                Duration.ofSeconds(30)))
        .as("a joiner has stopped")
        .isFalse();
    assertThat(joiners).allMatch(this::canServeReads);
  }

  /** The record of this election and that of a recovery reach a joiner in different messages. */
  private void electLeaderAndWriteLargeEntries() {
    List.of(restored, outdated).forEach(SimulatedNode::restart);
    simulator.runFor(Duration.ofSeconds(10));
    WriteRequest write =
        NodeClient.createIndexRequest(
            SimulatedCluster.INDEX_NAME,
            "large",
            "{'title':'%s','value':0}".formatted("x".repeat(500_000)));
    for (int i = 0; i < 6; i++) {
      assertThat(new NodeClient(cluster, outdated).executeBulk(write)).containsExactly(200);
    }
  }

  /** Makes the leader the intact voter, and leaves it cut off from the outdated one. */
  private void rollBackLastSecond(boolean isOutdatedIsolated) {
    List<SimulatedNode> followers = new ArrayList<>(cluster.getNodes());
    intact = cluster.findLeader(intact.getReplicas().getFirst().getShardId()).orElseThrow();
    followers.remove(intact);
    restored = followers.getFirst();
    outdated = followers.getLast();
    cluster.getNetwork().cutBothWays(intact.getName(), outdated.getName());
    var isolation =
        cluster
            .getNetwork()
            .holdMessages(
                message -> isOutdatedIsolated && message.toHost().equals(outdated.getName()));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    writeDocuments(intact, 3);
    restored.crash();
    backup.restore();
    simulator.runFor(Duration.ofSeconds(3));
    isolation.stopHolding();
    restored.ensureRunning();
  }

  private void assertEveryReplicaHasThreeDocuments() {
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNodes())
        .allMatch(this::canServeReads)
        .map(node -> node.getReplicas().getFirst().getReport().documentCount())
        .containsOnly(3L);
  }

  /** Returns the term of the writes that the rollback removes. */
  private long rollBackAndStartTwoNodes(Path directory) {
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::crash);
    DiskImage backup = DiskImage.capture(directory);
    List.of(intact, restored).forEach(SimulatedNode::ensureRunning);
    writeDocuments(intact, 10);
    simulator.runFor(Duration.ofSeconds(2));
    long term = getTerm(intact);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backup.restore();
    List.of(restored, outdated).forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(10));
    return term;
  }

  private static long getTerm(SimulatedNode node) {
    return node.getReplicas().getFirst().getGroup().getStatus().term();
  }

  private void writeDocuments(SimulatedNode node, int count) {
    for (int i = 0; i < count; i++) {
      assertThat(simulator.waitFor(workload.indexDocument(node, "id-" + i)))
          .isInstanceOf(WriteOutcome.Success.class);
    }
  }

  private boolean canServeReads(SimulatedNode node) {
    return node.getReplicas().stream()
        .anyMatch(
            replica ->
                simulator.waitFor(
                    replica.awaitReadBarrier().handle((_, failure) -> failure == null)));
  }
}
