package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.ShardId;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two of three voters are drained, and one of their two replacements has a lasting fault. */
final class JoinerFaultScenarioTest {
  @Test
  void joinerWithAHungDiskStopsRenewingItsLease() {
    SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 4);
    scenario.writeDocuments(200);
    SimulatedNode joiner =
        scenario.cluster.getNodes().stream()
            .filter(node -> !scenario.getVoters().contains(node))
            .findFirst()
            .orElseThrow();
    List<Object> renewals = new ArrayList<>();
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.fromHost().equals(joiner.getName())
                  && message.typeName().equals("files.list")) {
                joiner.getProcess().blockDisk();
              } else if (message.typeName().equals("group.renew_checkpoint_lease")) {
                renewals.add(message);
              }
            });

    scenario.drainNodes(List.of(scenario.getVoters().getFirst()));
    scenario.simulator.waitUntil(() -> !renewals.isEmpty());
    scenario.runSeconds(10);
    renewals.clear();
    scenario.runSeconds(30);

    assertThat(joiner.getProcess().isDiskBlocked()).isTrue();
    assertThat(renewals).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void threeNodesKeepEveryDocument(LastingFault fault) {
    SimulatedCluster cluster = SimulatedCluster.start(fault.ordinal(), 3, fault.getSettings());
    Simulator simulator = cluster.getSimulator();
    cluster.createIndex(1, 1);
    NodeClient client = NodeClient.connectToController(cluster);
    client.fillIndex(SimulatedCluster.INDEX_NAME, 200);
    List<SimulatedNode> voters = List.copyOf(cluster.getNodes());
    SimulatedNode faultyNode = cluster.addNode();
    cluster.addNode();
    cluster.waitUntilSettled();
    ShardId shard = voters.getFirst().getReplicas().getFirst().getShardId();

    client.getAdmin().drainNodes(List.of(voters.get(0).getName(), voters.get(1).getName()));
    simulator.waitUntil(() -> faultyNode.findReplica(shard) != null);
    fault.injectFault(
        cluster,
        faultyNode,
        cluster.getNodes().stream().filter(node -> !node.equals(faultyNode)).toList(),
        voters);

    for (int step = 0; step < 1500; step++) {
      simulator.runFor(Duration.ofMillis(100));
      assertThat(cluster.getNodes())
          .filteredOn(
              node ->
                  node.getReplicas().stream()
                      .anyMatch(replica -> replica.getReport().documentCount() == 200))
          .hasSizeGreaterThanOrEqualTo(3);
    }
    fault.endFault(cluster, faultyNode);
    cluster.waitUntilSettled();
    assertThat(client.countDocuments(SimulatedCluster.INDEX_NAME)).isEqualTo(200);
  }
}
