package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose documents differ although their logs and checksums are intact. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class ComparisonScenarioTest {
  private static final String DOCUMENT_ID = "id-0";
  private static final Duration COMPARISON_INTERVAL = Duration.ofMinutes(5);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final ShardId shardId;
  private final DocumentState original;

  ComparisonScenarioTest(long seed) {
    cluster =
        SimulatedCluster.start(
            seed,
            3,
            SimulationSettings.DEFAULT.withShard(
                ShardSettings.DEFAULT.withComparisonInterval(COMPARISON_INTERVAL)));
    cluster.createIndex(1, 1);
    simulator = cluster.getSimulator();
    shardId =
        cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(Scenario.PARTITION);
    simulator.waitFor(new Workload(cluster).indexDocument(getLeader(), DOCUMENT_ID));
    cluster.waitUntilSettled();
    original = readDocument(getLeader());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestedComparisonReplacesTheMinority(boolean isLeader) {
    SimulatedNode node = isLeader ? getLeader() : getFollower();
    changeDocument(node, 1);

    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.MINORITY_DIFFERS);
    assertReplicasConverge();
    assertThat(cluster.getNodes()).filteredOn(this::hasQuarantinedReplica).containsExactly(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainKeepsTheOtherOfTwoDifferingReplicas(boolean isLeaderWrong) {
    updateSettings("{\"index.number_of_replicas\": 1}");
    ShardInfo shard = cluster.getNewestMap().getShard(shardId);
    SimulatedNode leader = getLeader();
    SimulatedNode wrongNode =
        cluster.getNodes().stream()
            .filter(node -> shard.getServingReplicas().contains(node.getId()))
            .filter(node -> node.equals(leader) == isLeaderWrong)
            .findFirst()
            .orElseThrow();
    changeDocument(wrongNode, 1);
    truncateLogs();
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.NO_MAJORITY);

    cluster.addNode();
    drainNode(wrongNode);

    assertDrainEndsWithOriginalDocument(List.of(wrongNode));
  }

  @Test
  void replicasWithoutAMajorityAreNeitherCopiedNorMoved() {
    SimulatedNode wrongNode = getLeader();
    SimulatedNode lostNode = getFollower();
    changeDocument(wrongNode, 1);
    truncateLogs();
    lostNode.crash();
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.NO_MAJORITY);
    List<NodeId> voters = cluster.getNewestMap().getShard(shardId).getVoters();

    IntStream.range(0, 3).forEach(_ -> cluster.addNode());
    simulator.runFor(Duration.ofSeconds(100));

    assertThat(getState().lastResult().outcome()).isEqualTo(Outcome.NO_MAJORITY);
    assertThat(cluster.getNewestMap().getShard(shardId).membership().getHosts()).isEqualTo(voters);
    assertThat(cluster.getNewestMap().getMoves()).isEmpty();

    drainNode(wrongNode);

    assertDrainEndsWithOriginalDocument(List.of(wrongNode));
  }

  @Test
  void snapshotOfReplicasWithoutAMajorityFails() {
    changeDocument(cluster.getNodes().get(1), 1);
    changeDocument(cluster.getNodes().get(2), 2);
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.NO_MAJORITY);
    ClusterNode node = getLeader().getClusterNode();
    simulator.waitFor(node.getRepositoryAdmin().putRepository(SnapshotScenario.REPOSITORY));

    SnapshotJob job =
        simulator.waitFor(
            node.getSnapshotAdmin()
                .startSnapshot(
                    SnapshotScenario.REPOSITORY, "first", List.of(cluster.getIndex()), null));

    assertThatThrownBy(() -> simulator.waitFor(node.getSnapshotAdmin().awaitJob(job)))
        .hasMessageContaining("no majority agrees");
  }

  @Test
  void copyOfAWrongReplicaDoesNotOutvoteTheCorrectOne() {
    SimulatedNode wrongNode = getLeader();
    changeDocument(wrongNode, 1);
    truncateLogs();
    getFollower().crash();
    SimulatedNode replacement = cluster.addNode();
    simulator.runFor(Duration.ofSeconds(90));
    assertThat(readDocument(replacement).version()).isEqualTo(original.version() + 1);

    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.NO_MAJORITY);

    IntStream.range(0, 2).forEach(_ -> cluster.addNode());
    List.of(wrongNode, replacement).forEach(this::drainNode);
    assertDrainEndsWithOriginalDocument(List.of(wrongNode, replacement));
  }

  @Test
  void copyCountsOnceAComparisonHasConfirmedIt() {
    truncateLogs();
    getFollower().crash();
    SimulatedNode replacement = cluster.addNode();
    simulator.runFor(Duration.ofSeconds(90));
    assertThat(replacement.findReplica(shardId).getDirectory().root().resolve("copied")).exists();
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.EQUAL);
    changeDocument(
        cluster.getServingNodes().stream()
            .filter(node -> !node.equals(replacement))
            .findFirst()
            .orElseThrow(),
        1);

    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.MINORITY_DIFFERS);
  }

  @Test
  void healthReportsComparisonsThatStayIncomplete() {
    String followerName = getFollower().getName();
    Hold hold =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("comparison.get_digest")
                        && message.toHost().equals(followerName));
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.INCOMPLETE);
    assertThat(fetchHealthSummary().health()).isEqualTo(Health.GREEN);

    simulator.runFor(Duration.ofMinutes(2));

    assertThat(fetchHealthSummary())
        .isEqualTo(
            new HealthSummary(
                Health.YELLOW,
                List.of(),
                List.of(),
                List.of(),
                List.of(shardId),
                List.of(),
                List.of()));
    hold.release();
    assertReplicasConverge();
  }

  @Test
  void periodicComparisonIsNotPostponedByRestarts() {
    changeDocument(getFollower(), 1);
    simulator.runFor(COMPARISON_INTERVAL.minusSeconds(30));
    assertThat(getState().lastResult()).isNull();

    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(30));

    assertReplicasConverge();
  }

  @Test
  void searchReplicaThatDiffersIsReplaced() {
    cluster.addNode();
    updateSettings("{\"index.number_of_replicas\": 3, \"index.max_voters\": 3}");
    ShardInfo shard = cluster.getNewestMap().getShard(shardId);
    changeDocument(
        cluster.getNodes().stream()
            .filter(node -> !shard.getVoters().contains(node.getId()))
            .findFirst()
            .orElseThrow(),
        1);

    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.MINORITY_DIFFERS);

    assertReplicasConverge();
  }

  @Test
  void quarantinedReplicaDoesNotOpenAfterARestart() {
    SimulatedNode node = getFollower();
    Path marker = node.findReplica(shardId).getDirectory().root().resolve("quarantined");
    changeDocument(node, 1);
    requestComparison();
    simulator.waitUntil(() -> Files.exists(marker));

    node.crash();
    node.ensureRunning();

    simulator.waitUntil(() -> node.findReplica(shardId) != null && readDocument(node) != null);
    assertThat(readDocument(node)).usingRecursiveComparison().isEqualTo(original);
  }

  @Test
  void newLeaderRepeatsAnInterruptedComparison() {
    changeDocument(getFollower(), 1);
    Hold hold =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("comparison.get_digest"));
    requestComparison();
    simulator.waitUntil(() -> hold.getHeldCount() > 0);

    SimulatedNode leader = getLeader();
    leader.crash();
    hold.release();
    leader.ensureRunning();

    assertReplicasConverge();
  }

  @Test
  void replicaThatWasDownIsComparedWhenItReturns() {
    SimulatedNode node = getFollower();
    changeDocument(node, 1);
    node.crash();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.INCOMPLETE);

    node.ensureRunning();

    assertReplicasConverge();
  }

  @Test
  void healthReportsReplicasWithoutAMajorityAndNoneIsDeleted() {
    List<SimulatedNode> nodes = cluster.getNodes();
    List<ShardReplica> replicas = nodes.stream().map(node -> node.findReplica(shardId)).toList();
    changeDocument(nodes.get(1), 1);
    changeDocument(nodes.get(2), 2);

    assertThat(compareReplicas().outcome()).isEqualTo(Outcome.NO_MAJORITY);
    simulator.runFor(Duration.ofMinutes(1));

    assertThat(replicas).noneMatch(ShardReplica::isClosed);
    assertThat(fetchHealthSummary())
        .isEqualTo(
            new HealthSummary(
                Health.YELLOW,
                List.of(),
                List.of(shardId),
                List.of(),
                List.of(),
                List.of(),
                List.of()));

    changeDocument(nodes.get(1), 0);
    assertReplicasConverge();
  }

  private HealthSummary fetchHealthSummary() {
    return simulator.waitFor(
        getLeader()
            .getClusterNode()
            .getEnvironment()
            .transport()
            .send(
                cluster.findController().orElseThrow().getId(),
                HealthSummary.REQUEST,
                true,
                Duration.ofSeconds(1)));
  }

  private void drainNode(SimulatedNode node) {
    simulator.waitFor(node.getClusterNode().getAdmin().drainNodes(List.of(node.getName())));
  }

  /** Makes every later replica start from a checkpoint. */
  private void truncateLogs() {
    for (int i = 0; i < 300; i++) {
      simulator.waitFor(
          getLeader().findReplica(shardId).appendCommand(new ShardCommand.DescribeShard()));
    }
    simulator.runFor(Duration.ofSeconds(15));
  }

  private boolean hasQuarantinedReplica(SimulatedNode node) {
    return Files.exists(
        node.getDataDirectory().resolve("quarantined-replicas/shard-0/checkpoints"));
  }

  private void assertDrainEndsWithOriginalDocument(List<SimulatedNode> drainedNodes) {
    simulator.runFor(Duration.ofSeconds(20));
    cluster.waitUntilSettled();
    ClusterMap map = cluster.getNewestMap();
    ShardInfo owner =
        map.getShard(map.getRouting(cluster.getIndex().id()).findShard(Scenario.PARTITION));
    assertThat(cluster.getServingNodes())
        .filteredOn(node -> owner.getServingReplicas().contains(node.getId()))
        .hasSizeGreaterThan(1)
        .doesNotContainAnyElementsOf(drainedNodes)
        .allSatisfy(
            node ->
                assertThat(
                        node.findReplica(owner.id())
                            .getStateMachine()
                            .getEngine()
                            .getDocumentState(Scenario.PARTITION, DOCUMENT_ID)
                            .version())
                    .isEqualTo(original.version()));
    assertThat(drainedNodes).allMatch(this::hasQuarantinedReplica);
  }

  private void assertReplicasConverge() {
    simulator.runFor(Duration.ofSeconds(100));
    cluster.waitUntilSettled();
    assertThat(getState().lastResult().outcome()).isEqualTo(Outcome.EQUAL);
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(readDocument(node)).usingRecursiveComparison().isEqualTo(original);
    }
  }

  /** Raises the document's version on one replica, and stores that in its checkpoint. */
  private void changeDocument(SimulatedNode node, int versionIncrement) {
    ShardReplica replica = node.findReplica(shardId);
    replica
        .getStateMachine()
        .getEngine()
        .putDocumentState(
            Scenario.PARTITION,
            new DocumentState(
                DOCUMENT_ID,
                original.version() + versionIncrement,
                original.sequenceNumber(),
                original.source(),
                0),
            FeatureVersion.LATEST);
    simulator.waitFor(
        getLeader().findReplica(shardId).appendCommand(new ShardCommand.DescribeShard()));
    simulator.runFor(Duration.ofSeconds(1));
    simulator.waitFor(replica.getGroup().writeCheckpoint());
  }

  private DocumentState readDocument(SimulatedNode node) {
    return node.findReplica(shardId)
        .getStateMachine()
        .getEngine()
        .getDocumentState(Scenario.PARTITION, DOCUMENT_ID);
  }

  private void updateSettings(String settingsJson) {
    simulator.waitFor(
        getLeader()
            .getClusterNode()
            .getAdmin()
            .updateSettings(SimulatedCluster.INDEX_NAME, Json.MAPPER.readTree(settingsJson)));
    cluster.waitUntilSettled();
  }

  private void requestComparison() {
    simulator.waitFor(getLeader().getClusterNode().getComparisonAdmin().requestComparisons());
  }

  private ComparisonResult compareReplicas() {
    requestComparison();
    simulator.waitUntil(() -> getState().phase() == ComparisonState.Phase.IDLE);
    return getState().lastResult();
  }

  private ComparisonState getState() {
    return cluster
        .findNewestReplica(shardId)
        .orElseThrow()
        .getStateMachine()
        .getComparisons()
        .getState();
  }

  private SimulatedNode getLeader() {
    simulator.waitUntil(() -> cluster.findLeader(shardId).isPresent());
    return cluster.findLeader(shardId).orElseThrow();
  }

  private SimulatedNode getFollower() {
    SimulatedNode leader = getLeader();
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow();
  }
}
