package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.DiskLoss;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lost, emptied, rolled-back and corrupt disks, restarts and drains (I11), with clients running.
 */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class MembershipScenarioTest {
  private final Scenario scenario;
  private final SimulatedCluster cluster;

  MembershipScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
  }

  @Test
  void controllerWithAnEmptiedDiskRejoinsAsANewMember() {
    SimulatedNode node = cluster.findController().orElseThrow();
    NodeId oldId = node.getId();
    scenario.startClients();

    restartWithDisk(node, DiskLoss.EMPTIED, DiskImage.createEmpty(node.getDataDirectory()));

    assertReplaced(node, oldId);
  }

  @Test
  void rolledBackNodeRejoinsAsANewMemberAndThenDeletesItsOldData() {
    SimulatedNode node = scenario.getFollower(scenario.source);
    NodeId oldId = node.getId();
    DiskImage backup = DiskImage.capture(node.getDataDirectory());
    scenario.startClients();
    scenario.simulator.runFor(Duration.ofSeconds(3));

    restartWithDisk(node, DiskLoss.ROLLED_BACK, backup);
    scenario.simulator.waitUntil(() -> Files.exists(node.getDataDirectory().resolve("quarantine")));

    assertReplaced(node, oldId);
    scenario.simulator.waitUntil(
        () -> !Files.exists(node.getDataDirectory().resolve("quarantine")));
  }

  @Test
  void rollbackIsDetectedAfterTheRestoredDiskHasRunAloneAndRestarted() {
    SimulatedNode node = scenario.getFollower(scenario.source);
    NodeId oldId = node.getId();
    DiskImage backup = DiskImage.capture(node.getDataDirectory());
    scenario.simulator.runFor(Duration.ofSeconds(3));
    cluster.isolateNode(node);
    restartWithDisk(node, DiskLoss.ROLLED_BACK, backup);
    scenario.simulator.runFor(Duration.ofSeconds(20));
    assertThat(node.getReplicas()).isEmpty();

    node.restart();
    cluster.getNetwork().heal();

    assertReplaced(node, oldId);
  }

  @Test
  void rollbackIsDetectedAfterTheNodeHasLeftAllItsGroups() {
    SimulatedNode node = scenario.getFollower(scenario.source);
    NodeId oldId = node.getId();
    DiskImage backup = DiskImage.capture(node.getDataDirectory());
    scenario.simulator.runFor(Duration.ofSeconds(3));
    Hold announcements =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.typeName().equals("membership.announce_epoch")
                        && message.fromHost().equals(node.getName()));
    restartWithDisk(node, DiskLoss.ROLLED_BACK, backup);
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(node.getName())));
    scenario.simulator.waitUntil(() -> !node.getMap().hostsAnyReplica(oldId));
    scenario.simulator.runFor(Duration.ofSeconds(3));
    node.restart();
    scenario.simulator.runFor(Duration.ofSeconds(3));

    announcements.release();
    scenario.simulator.runFor(Duration.ofSeconds(3));

    assertThat(node.getId()).isNotEqualTo(oldId);
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void damageThatEveryNodeSharesCostsNoNodeItsIdentity() {
    List<NodeId> ids = cluster.getNodeIds();
    cluster.getNodes().forEach(SimulatedNode::crash);

    cluster
        .getNodes()
        .forEach(node -> DiskImage.capture(node.getDataDirectory()).damageFiles(".log").restore());
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    scenario.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNodeIds()).isEqualTo(ids);
    assertThat(cluster.getNodes())
        .allSatisfy(
            node -> assertThat(node.getDataDirectory().resolve("quarantine")).doesNotExist());
  }

  @Test
  void fullRestartKeepsEveryIdentity() {
    List<NodeId> ids = cluster.getNodeIds();
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);

    scenario.assertInvariantsAndNoClientError();
    assertThat(cluster.getNodeIds()).isEqualTo(ids);
  }

  @Test
  void nodeRestartsAndServesWithoutHearingFromTheController() {
    Hold controllerTraffic =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    Set.of("membership.poll", "controller.request", "map.fetch")
                        .contains(message.typeName()));
    SimulatedNode node = scenario.getLeader(scenario.source);
    node.restart();
    scenario.simulator.waitUntil(() -> node.findReplica(scenario.source) != null);

    scenario.indexDocument(node, scenario.getExistingId());

    controllerTraffic.release();
    scenario.assertInvariantsAndNoClientError();
  }

  @Test
  void deadNodeIsReplacedAfterTheRepairDelayAndReturnsEmpty() {
    SimulatedNode node = scenario.getFollower(scenario.source);
    node.crash();
    scenario.simulator.runFor(
        SimulationSettings.DEFAULT.controller().repairDelay().minusSeconds(5));
    assertThat(cluster.getNewestMap().getShard(scenario.source).getVoters()).contains(node.getId());

    scenario.simulator.waitUntil(() -> cluster.getNewestMap().findNode(node.getId()) == null);
    assertThat(cluster.getNewestMap().getShards())
        .allSatisfy(shard -> assertThat(shard.getVoters()).hasSize(3));
    node.ensureRunning();

    scenario.assertInvariantsAndNoClientError();
    assertThat(cluster.getNewestMap().getNode(node.getId()).state()).isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void drainedControllerHandsOverEverythingWithoutAClientError() {
    SimulatedNode node = cluster.findController().orElseThrow();
    scenario.startClients();

    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(node.getName())));
    scenario.simulator.waitUntil(
        () ->
            !cluster.getNewestMap().hostsAnyReplica(node.getId()) && node.getReplicas().isEmpty());

    scenario.workload.stop();
    scenario.assertInvariantsAndNoClientError();
    assertThat(cluster.findController().orElseThrow()).isNotSameAs(node);
  }

  @Test
  void nodeWhoseDrainIsCancelledReceivesDataAgain() {
    SimulatedNode node = scenario.getFollower(scenario.target);
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(node.getName())));
    scenario.simulator.waitUntil(() -> node.getReplicas().isEmpty());

    scenario.simulator.waitFor(scenario.getAdmin().cancelDrain(List.of(node.getName())));

    scenario.assertInvariantsAndNoClientError();
    assertThat(node.getReplicas()).isNotEmpty();
  }

  private void restartWithDisk(SimulatedNode node, DiskLoss loss, DiskImage disk) {
    node.crash();
    disk.restore();
    cluster.reportDiskLoss(node, loss, _ -> true);
    node.ensureRunning();
  }

  /**
   * Waits until {@code oldId} has left the map. Clients of the node itself may have seen errors.
   */
  private void assertReplaced(SimulatedNode node, NodeId oldId) {
    scenario.simulator.waitUntil(() -> cluster.getNewestMap().findNode(oldId) == null);
    scenario.workload.stop();
    scenario.workload.getFailures().clear();
    scenario.assertInvariantsAndNoClientError();
    assertThat(node.getId()).isNotEqualTo(oldId);
    assertThat(node.getReplicas()).hasSize(1);
  }
}
