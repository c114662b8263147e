package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.MissingCopies;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What keeps a node that has started from being ready. */
final class MissingCopiesTest {
  private final Map<ClusterNode, HealthMonitor> monitors = new HashMap<>();

  @Test
  void nodeWithANewDiskLacksCopiesUntilItVotesAgain() {
    SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 3);
    SimulatedNode node = scenario.getVoters().getLast();
    assertThat(isAnyCopyMissing(node)).isFalse();

    scenario.restartWithEmptyDisk(node);
    scenario.simulator.waitUntil(() -> node.getClusterNode().hasJoined());
    assertThat(isAnyCopyMissing(node)).isTrue();
    scenario.simulator.waitUntil(() -> !isAnyCopyMissing(node));

    assertThat(scenario.getShard().getVoters()).contains(node.getId());
  }

  @Test
  void newNodeLacksNoCopyThatItsColumnLimitRefuses() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 3, SimulationSettings.DEFAULT);
    NodeClient client = NodeClient.connectToController(cluster);
    client.createIndex(
        SimulatedCluster.INDEX_NAME, "{'number_of_replicas': 3, 'max_voters': 4}", Listing.MAPPING);
    client.fillIndex(SimulatedCluster.INDEX_NAME, 20);
    SimulatedNode node = cluster.addNode();
    node.setColumnLimit(10);

    cluster.getSimulator().runFor(Duration.ofSeconds(20));
    assertThat(node.getReplicas()).isEmpty();
    assertThat(isAnyCopyMissing(node)).as("before the controller has answered").isTrue();
    cluster.getSimulator().runFor(Duration.ofSeconds(2));

    assertThat(isAnyCopyMissing(node)).isFalse();
  }

  /** Starts the node's health monitor at the first call. */
  private boolean isAnyCopyMissing(SimulatedNode node) {
    HealthMonitor monitor =
        monitors.computeIfAbsent(
            node.getClusterNode(),
            started ->
                HealthMonitor.start(started.getEnvironment(), started.getMapSource(), List::of));
    return MissingCopies.isAnyCopyMissing(node.getClusterNode(), monitor.getView());
  }
}
