package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.recovery.RecoveryAdmin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.codec.Json;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that does not answer may still run or return, with its data and its state. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class AbsentNodeScenarioTest {
  private final long seed;

  AbsentNodeScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void bootstrapWaitsForTheLastSeedAndJoinsItsCluster() {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    Simulator simulator = cluster.getSimulator();
    cluster.createIndex(1, 1);
    List<SimulatedNode> emptied = cluster.getNodes().subList(0, 2);
    cluster.getNodes().forEach(SimulatedNode::crash);
    emptied.forEach(node -> DiskImage.createEmpty(node.getDataDirectory()).restore());
    emptied.getFirst().start(/* bootstrap= */ true);
    emptied.getLast().setSeeds(List.of(SimulatedNetwork.getAddress(emptied.getFirst().getName())));
    emptied.getLast().start(/* bootstrap= */ false);
    simulator.runFor(Duration.ofSeconds(10));
    long secondClusterId = emptied.getFirst().getMap().getClusterId();

    assertThatThrownBy(
            () ->
                simulator.waitFor(
                    emptied.getFirst().getClusterNode().getAdmin().autoCreateIndex("new")))
        .hasMessageContaining("only 2 of the 3 nodes in cluster.seeds answer");
    assertThatThrownBy(
            () ->
                simulator.waitFor(
                    emptied.getLast().getClusterNode().getAdmin().autoCreateIndex("new")))
        .hasMessageContaining("only 2 of the 3 nodes in cluster.seeds answer");

    emptied
        .getLast()
        .setSeeds(
            cluster.getNodes().stream()
                .map(node -> SimulatedNetwork.getAddress(node.getName()))
                .toList());
    emptied.getLast().restart();
    cluster.getNodes().getLast().ensureRunning();
    simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getNodes())
        .noneMatch(node -> node.getMap().getClusterId() == secondClusterId);
  }

  @Test
  void newNodeAtTheAddressOfTheOnlyCopyPermitsNoDeletionBeforeARecovery() {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    Simulator simulator = cluster.getSimulator();
    ClusterNode client = cluster.getNodes().getFirst().getClusterNode();
    simulator.waitFor(
        client
            .getAdmin()
            .createIndex(
                "single",
                Json.MAPPER.readTree(
                    "{\"number_of_replicas\": 0, \"partitions_per_generation\": 3}"),
                Json.MAPPER.readTree(Listing.MAPPING),
                List.of()));
    cluster.waitUntilSettled();
    // The controller cannot tell this from a partition and a second machine with the same name.
    SimulatedNode replaced = cluster.getNodes().getLast();
    replaced.crash();
    DiskImage.createEmpty(replaced.getDataDirectory()).restore();
    replaced.ensureRunning();
    simulator.runFor(Duration.ofSeconds(90));

    assertThatThrownBy(() -> simulator.waitFor(client.getAdmin().deleteIndices("single")))
        .satisfies(
            failure ->
                assertThat(KavraException.from(failure).getType())
                    .isEqualTo(ErrorType.UNAVAILABLE));

    RecoveryAdmin recovery = client.getRecoveryAdmin();
    simulator.waitFor(
        recovery.recoverGroups(
            simulator.waitFor(recovery.planRecovery()).computeConfirmationCode()));
    simulator.waitFor(client.getAdmin().deleteIndices("single"));
    assertThat(cluster.getNewestMap().getIndices()).isEmpty();
  }

  @Test
  void nodeThatWasDrainedWhileDownReturnsDrainedUntilTheDrainIsCancelled() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 4);
    SimulatedNode node = scenario.getVoters().getFirst();
    node.crash();
    scenario.drainNodes(List.of(node));

    restartAfterRemoval(scenario, node);
    assertThat(scenario.cluster.getNewestMap().isDrained(node.getId())).isTrue();

    scenario.simulator.waitFor(scenario.getAdmin().cancelDrain(List.of(node.getName())));
    node.crash();
    restartAfterRemoval(scenario, node);
    assertThat(scenario.cluster.getNewestMap().getNode(node.getId()).state())
        .isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void drainedNodeStaysDrainedUnderANewIdButNotOnAnEmptyDisk() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 4);
    SimulatedNode node = scenario.getVoters().getFirst();
    NodeId oldId = node.getId();
    DiskImage backup = DiskImage.capture(node.getDataDirectory());
    scenario.runSeconds(4);
    scenario.drainNodes(List.of(node));
    node.crash();
    backup.restore();
    node.ensureRunning();
    scenario.runSeconds(20);
    assertThat(node.getId()).isNotEqualTo(oldId);
    assertThat(scenario.cluster.getNewestMap().isDrained(node.getId())).isTrue();

    scenario.restartWithEmptyDisk(node);
    scenario.runSeconds(10);
    assertThat(scenario.cluster.getNewestMap().getNode(node.getId()).state())
        .isEqualTo(NodeState.ACTIVE);
  }

  private static void restartAfterRemoval(SingleShardScenario scenario, SimulatedNode node) {
    scenario.simulator.waitUntil(
        () -> scenario.cluster.getNewestMap().findNode(node.getId()) == null);
    node.ensureRunning();
    scenario.cluster.waitUntilSettled();
  }
}
