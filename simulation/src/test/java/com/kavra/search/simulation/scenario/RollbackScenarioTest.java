package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import com.kavra.search.simulation.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
  void rolledBackDiskDoesNotVote() {
    rollBackAndStartTwoNodes(restored.getDataDirectory());

    assertThat(canServeReads(outdated)).isFalse();
  }

  /**
   * The copy has the last disk epoch, and the third voter is down, so no peer knows of the writes.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskFromTheLastSecondWaitsForTheIntactVoterAcrossRestarts(boolean isRebooted) {
    rollBackLastSecondWithoutPeers(isRebooted);
    simulator.runFor(Duration.ofMinutes(1));
    restored.restart();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(canServeReads(outdated)).isFalse();
    assertThat(restored.getReplicas().getFirst().getGroup().listAwaitedVoters())
        .containsExactly(intact.getId());

    intact.ensureRunning();
    assertEveryReplicaHasThreeDocuments();
  }

  @Test
  @ExpectedToFail("nothing exposes the rollback of a disk together with its machine's memory")
  void rolledBackMachineDoesNotVote() {
    rollBackMachineAndStartTwoNodes();

    assertThat(canServeReads(outdated)).isFalse();
  }

  @Test
  void rebootedDiskFromBeforeTheFirstEntryDoesNotVote() {
    var entries =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().startsWith("raft.")
                        && message.toHost().equals(restored.getName())
                        && message.body().toString().contains("shard-1"));
    NodeClient client = new NodeClient(cluster, intact);
    client.createIndex("new", "{'number_of_shards':1,'number_of_replicas':2}", "{}");
    outdated.crash();
    simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    entries.stopHolding();
    assertThat(client.executeBulk(NodeClient.createIndexRequest("new", "id", "{}")))
        .containsExactly(200);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backup.restore();
    restored.getMachine().clearSharedMemory();
    List.of(restored, outdated).forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(canServeReads(outdated)).as("a shard serves without its write").isFalse();
  }

  /** A rebooted voter cannot tell whether its disk is from before the creation of its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterThatMissedACreationWaitsForTheThirdVoterOnlyAfterAReboot(boolean isRebooted) {
    NodeClient client = new NodeClient(cluster, intact);
    restored.crash();
    client.createIndex("new", "{'number_of_shards':1,'number_of_replicas':2}", "{}");
    ShardInfo shard = cluster.getNewestMap().getShards(client.getIndex("new").id()).getFirst();
    assertThat(shard.getVoters()).hasSize(3);
    var entries =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().startsWith("raft.")
                        && message.body().toString().contains("shard-1"));
    if (isRebooted) {
      restored.getMachine().clearSharedMemory();
    }
    restored.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    intact.crash();
    restored.restart();
    entries.stopHolding();
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(restored.findReplica(shard.id()).getGroup().getStatus().leader() == null)
        .isEqualTo(isRebooted);
    intact.ensureRunning();
    cluster.waitUntilSettled();
  }

  @Test
  void replicaWhosePeersLackItsCheckpointDoesNotCountAsEmpty() {
    outdated.crash();
    simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    var epochs =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("membership.announce_epoch"));
    writeDocuments(intact, 200);
    simulator.runFor(Duration.ofSeconds(5));
    List.of(intact, restored).forEach(SimulatedNode::crash);
    epochs.stopHolding();
    backup.restore();
    DiskImage.capture(intact.getDataDirectory().resolve("member/groups/shard-0/checkpoints"))
        .damageFiles("")
        .restore();

    cluster.getNodes().forEach(this::reboot);
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(canServeReads(outdated)).as("a shard serves without its writes").isFalse();
    new NodeClient(cluster, outdated).runRecovery();
    writeDocuments(outdated, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreadableLogDoesNotCountAsEmpty(boolean becomesReadable) throws IOException {
    rollBackLastSecondWithoutPeers(/* isRebooted= */ true);
    Path vote = intact.getDataDirectory().resolve("member/groups/shard-0/log/log/vote");
    byte[] content = Files.readAllBytes(vote);
    SingleShardScenario.replaceWithDirectory(vote);
    intact.ensureRunning();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(canServeReads(outdated)).as("a shard serves without its writes").isFalse();

    if (becomesReadable) {
      Files.delete(vote);
      Files.write(vote, content);
      cluster.waitUntilSettled();
      assertEveryReplicaHasThreeDocuments();
    } else {
      new NodeClient(cluster, outdated).runRecovery();
      writeDocuments(outdated, 1);
    }
  }

  @Test
  void healthTellsARunningVoterWithAnUnreadableLogFromASilentOne() throws IOException {
    rollBackLastSecondWithoutPeers(/* isRebooted= */ true);
    SingleShardScenario.replaceWithDirectory(
        intact.getDataDirectory().resolve("member/groups/shard-0/log/log/vote"));
    ClusterNode node = restored.getClusterNode();
    HealthMonitor monitor =
        HealthMonitor.start(
            node.getEnvironment(),
            node.getMapSource(),
            node.getReplicationService()::listAwaitedVoters);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(monitor.getView().problems())
        .filteredOn(problem -> problem.contains("withholds its vote"))
        .singleElement(STRING)
        .contains("until [%s] answer".formatted(intact.getName()));

    intact.ensureRunning();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(monitor.getView().problems())
        .filteredOn(problem -> problem.contains("withholds its vote"))
        .singleElement(STRING)
        .contains("until the running nodes [%s] can open".formatted(intact.getName()));
  }

  @Test
  void logBesideADamagedCheckpointKeepsItsWrites() {
    assertWritesSurviveDamagedCheckpoints(/* isDiskFull= */ false);
  }

  @Test
  void logOnAFullDiskDoesNotCountAsEmpty() {
    assertWritesSurviveDamagedCheckpoints(/* isDiskFull= */ true);
  }

  /** Only the log of the intact voter has the second version of {@code id-2}. */
  private void assertWritesSurviveDamagedCheckpoints(boolean isDiskFull) {
    writeDocuments(intact, 200);
    simulator.runFor(Duration.ofSeconds(5));
    rollBackLastSecondWithoutPeers(/* isRebooted= */ true);
    DiskImage.capture(intact.getDataDirectory().resolve("member/groups/shard-0/checkpoints"))
        .damageFiles("")
        .restore();
    if (isDiskFull) {
      intact.getMachine().fillDisk(/* freeBytes= */ 3 << 10);
    }
    intact.ensureRunning();
    simulator.runFor(Duration.ofMinutes(1));
    intact.getMachine().freeDisk();
    simulator.runFor(Duration.ofMinutes(1));

    ShardEngine engine = outdated.getReplicas().getFirst().getStateMachine().getEngine();
    assertThat(engine.getDocumentState(Scenario.PARTITION, "id-2").version()).isEqualTo(2);
  }

  @Test
  void rebootedVoterIsNotReadyWhileItWithholdsItsVote() {
    List.of(intact, restored).forEach(SimulatedNode::crash);
    simulator.runFor(Duration.ofSeconds(5));
    reboot(restored);
    ClusterNode node = restored.getClusterNode();
    HealthMonitor monitor =
        HealthMonitor.start(
            node.getEnvironment(),
            node.getMapSource(),
            node.getReplicationService()::listAwaitedVoters);
    HealthMonitor peerMonitor =
        HealthMonitor.start(
            outdated.getClusterNode().getEnvironment(),
            outdated.getClusterNode().getMapSource(),
            List::of);
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(canServeReads(restored)).isFalse();
    assertThat(monitor.getView().unreachableNodeCount()).isEqualTo(1);

    assertThat(monitor.getView().canServe()).isFalse();
    assertThat(peerMonitor.getView().canServe()).isFalse();

    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(monitor.getView().canServe()).isTrue();
    assertThat(peerMonitor.getView().canServe()).isTrue();
  }

  @Test
  void answerOfTheIntactVoterBindsAfterItsFailure() {
    rollBackLastSecondWithoutPeers(/* isRebooted= */ true);
    var candidacies =
        cluster.getNetwork().holdMessages(message -> message.typeName().equals("raft.control"));
    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    intact.crash();
    candidacies.stopHolding();
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(canServeReads(outdated)).isFalse();
  }

  @Test
  void restartedProcessesServeWithoutTheThirdVoter() {
    cluster.getNodes().forEach(this::reboot);
    simulator.runFor(Duration.ofSeconds(10));
    writeDocuments(intact, 2);
    intact.crash();

    List.of(restored, outdated).forEach(SimulatedNode::restart);
    simulator.runFor(Duration.ofSeconds(10));

    writeDocuments(restored, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedVoterDoesNotWaitForALostLog(boolean isWholeDiskLost) {
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::crash);
    Path directory = outdated.getDataDirectory();
    (isWholeDiskLost
            ? DiskImage.createEmpty(directory)
            : DiskImage.capture(directory).damageFiles(".log"))
        .restore();

    cluster.getNodes().forEach(this::reboot);

    cluster.waitUntilSettled();
    writeDocuments(outdated, 2);
  }

  @Test
  void recoveryEndsTheWaitOfARebootedVoter() {
    writeDocuments(intact, 3);
    simulator.runFor(Duration.ofSeconds(1));
    List.of(intact, restored).forEach(SimulatedNode::crash);
    simulator.runFor(Duration.ofSeconds(5));
    reboot(restored);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(canServeReads(outdated)).isFalse();

    new NodeClient(cluster, outdated).runRecovery();

    simulator.runFor(Duration.ofSeconds(20));
    assertThat(List.of(restored, outdated))
        .allMatch(this::canServeReads)
        .map(node -> node.getReplicas().getFirst().getReport().documentCount())
        .containsOnly(3L);
  }

  /** The expulsion of the intact voter must not let the others elect a leader by themselves. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryFromTwoOlderDisksRepeatsNoSequenceNumber(boolean isInterrupted) {
    simulator.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> survivors = List.of(restored, outdated);
    List<DiskImage> backups =
        survivors.stream().map(node -> DiskImage.capture(node.getDataDirectory())).toList();
    long lostSequenceNumber = writeDocument(intact).seqNo();
    cluster.getNodes().forEach(SimulatedNode::crash);
    backups.forEach(DiskImage::restore);
    survivors.forEach(this::reboot);
    simulator.runFor(Duration.ofSeconds(15));
    if (isInterrupted) {
      var positions =
          cluster
              .getNetwork()
              .holdMessages(message -> message.typeName().equals("recovery.get_position"));
      var _ = new NodeClient(cluster, outdated).startRecovery();
      simulator.waitUntil(() -> positions.getHeldCount() > 0);
      survivors.forEach(SimulatedNode::restart);
      positions.stopHolding();
      simulator.runFor(Duration.ofSeconds(15));
    } else {
      // The shards would elect their leaders before the plan that follows the metadata group.
      outdated.getProcess().setMinDiskDelay(Duration.ofMillis(500));
    }

    new NodeClient(cluster, outdated).runRecovery();

    assertThat(writeDocument(outdated).seqNo()).isGreaterThan(lostSequenceNumber + (1 << 29));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolledBackVoterDoesNotFollowADeposedLeader(boolean isRebooted) {
    simulator.runFor(Duration.ofSeconds(2));
    SimulatedNode deposed = assignRolesAroundLeader();
    Runnable resumption = deposed.getProcess().suspendMachine();
    cluster.isolateNode(deposed);
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    simulator.runFor(Duration.ofSeconds(5));
    writeDocuments(intact, 3);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backup.restore();
    if (isRebooted) {
      restored.getMachine().clearSharedMemory();
    }
    cluster.getNetwork().heal();

    resumption.run();
    restored.ensureRunning();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(List.of(deposed, restored)).noneMatch(this::canServeReads);
    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(20));
    assertEveryReplicaHasThreeDocuments();
  }

  @Test
  void rebootedVoterThatReachesOnlyTheLeaderCatchesUp() {
    SimulatedNode leader = assignRolesAroundLeader();
    cluster.getNetwork().cutBothWays(restored.getName(), intact.getName());
    restored.crash();
    writeDocuments(leader, 3);

    reboot(restored);

    simulator.runFor(Duration.ofSeconds(5));
    assertThat(restored.getReplicas().getFirst().getReport().documentCount()).isEqualTo(3);
  }

  /** Returns the shard's leader, and makes its followers the intact and the restored voter. */
  private SimulatedNode assignRolesAroundLeader() {
    List<SimulatedNode> followers = new ArrayList<>(cluster.getNodes());
    SimulatedNode leader =
        cluster.findLeader(intact.getReplicas().getFirst().getShardId()).orElseThrow();
    followers.remove(leader);
    intact = followers.getFirst();
    restored = followers.getLast();
    return leader;
  }

  private WriteOutcome.Success writeDocument(SimulatedNode node) {
    return (WriteOutcome.Success) simulator.waitFor(workload.indexDocument(node, "id-0"));
  }

  @Test
  void searchReplicaExposesARolledBackVoter() {
    cluster.addNode();
    simulator.waitFor(
        intact
            .getClusterNode()
            .getAdmin()
            .updateSettings(
                SimulatedCluster.INDEX_NAME,
                Json.MAPPER.readTree(
                    "{\"index.number_of_replicas\": 3, \"index.max_voters\": 3}")));
    simulator.runFor(Duration.ofSeconds(10));
    cluster.waitUntilSettled();
    List<NodeId> voterIds = intact.getReplicas().getFirst().getGroup().getStatus().voters();
    List<SimulatedNode> voters =
        cluster.getNodes().stream().filter(node -> voterIds.contains(node.getId())).toList();
    restored = voters.getFirst();
    List<DiskImage> backups = captureMachine(restored);
    simulator.runFor(Duration.ofSeconds(3));
    voters.forEach(SimulatedNode::crash);
    backups.forEach(DiskImage::restore);

    restored.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(restored.getId()).isNotIn(voterIds);
  }

  @Test
  void replicaWithEntriesThatItsGroupHasLostIsQuarantined() {
    startCluster(SimulationSettings.DEFAULT.withReplication(ReplicationSettings.DEFAULT));
    outdated.crash();
    simulator.runFor(Duration.ofSeconds(5));
    List<DiskImage> backups = captureMachine(restored);
    writeDocuments(intact, 3);
    restored.crash();
    simulator.runFor(Duration.ofSeconds(2));
    intact.crash();
    backups.forEach(DiskImage::restore);
    List.of(restored, outdated).forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(10));
    writeDocuments(outdated, 2);

    intact.ensureRunning();
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(intact.getDataDirectory().resolve("quarantined-replicas/shard-0/log")).exists();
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
    long lostTerm = rollBackMachineAndStartTwoNodes();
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
    rollBackMachineAndStartTwoNodes();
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

  private void rollBackLastSecondWithoutPeers(boolean isRebooted) {
    outdated.crash();
    simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    writeDocuments(intact, 3);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backup.restore();
    if (isRebooted) {
      restored.getMachine().clearSharedMemory();
    }
    List.of(restored, outdated).forEach(SimulatedNode::ensureRunning);
  }

  private void reboot(SimulatedNode node) {
    node.crash();
    node.getMachine().clearSharedMemory();
    node.ensureRunning();
  }

  private static List<DiskImage> captureMachine(SimulatedNode node) {
    return List.of(
        DiskImage.capture(node.getDataDirectory()),
        DiskImage.capture(node.getMachine().getSharedMemory()));
  }

  /** The snapshot of a virtual machine includes its memory, so nothing exposes this rollback. */
  private long rollBackMachineAndStartTwoNodes() {
    return rollBackAndStartTwoNodes(
        restored.getDataDirectory(), restored.getMachine().getSharedMemory());
  }

  /** Returns the term of the writes that the rollback removes. */
  private long rollBackAndStartTwoNodes(Path... directories) {
    simulator.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::crash);
    List<DiskImage> backups = Stream.of(directories).map(DiskImage::capture).toList();
    List.of(intact, restored).forEach(SimulatedNode::ensureRunning);
    writeDocuments(intact, 10);
    simulator.runFor(Duration.ofSeconds(2));
    long term = getTerm(intact);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backups.forEach(DiskImage::restore);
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
