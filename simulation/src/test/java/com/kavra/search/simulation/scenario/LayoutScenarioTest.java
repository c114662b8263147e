package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.MemoryEngine;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The planner's choice between copies and partitions, from real reports and with clients running.
 */
final class LayoutScenarioTest {
  @Test
  void searchLoadAddsCopiesUntilTheDataOutgrowsTheHeapsAndADrainShrinksBack() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(8, 1);
    Workload workload = new Workload(cluster);
    Checkers checkers = Checkers.attach(cluster, workload);
    workload.start(Duration.ofMillis(100));
    simulateSearchLoad(cluster);

    addThreeNodes(cluster);
    assertLayout(cluster, 1, 6);
    // The load is 1.5 cores, and the first window of each node began before it.
    assertThat(getReason(cluster)).containsPattern("searches took 1[.][345] cores");

    SimulatedNode controller = cluster.findController().orElseThrow();
    controller
        .getClusterNode()
        .findGroup(MetadataReplica.GROUP_ID)
        .transferLeadership(
            cluster.getNewestMap().getMetadataGroup().voters().stream()
                .filter(voter -> !voter.equals(controller.getId()))
                .findFirst()
                .orElseThrow());
    assertLayout(cluster, 1, 6);
    assertThat(cluster.findController().orElseThrow()).isNotEqualTo(controller);

    workload.stop();
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    for (SimulatedNode node : cluster.getNodes()) {
      MemoryEngine engine =
          (MemoryEngine) node.getReplicas().getFirst().getStateMachine().getEngine();
      engine.setMaxDocumentCount((int) engine.getStatistics().columnBytes() + 1);
    }
    assertLayout(cluster, 2, 3);
    assertThat(getReason(cluster)).contains("of their column memory");

    cluster
        .getSimulator()
        .waitFor(
            controller
                .getClusterNode()
                .getAdmin()
                .drainNodes(List.of("node-3", "node-4", "node-5")));
    assertLayout(cluster, 1, 3);
    assertThat(workload.getFailures()).isEmpty();
    cluster.getNodes().stream()
        .flatMap(node -> node.getReplicas().stream())
        .forEach(
            replica ->
                ((MemoryEngine) replica.getStateMachine().getEngine())
                    .setMaxDocumentCount(Integer.MAX_VALUE));
    checkers.checkSettledState();
  }

  @Test
  void syntheticSearchesAreNoLoad() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(8, 1);
    new Workload(cluster).start(Duration.ofMillis(100));
    cluster.getNodes().forEach(node -> node.getProcessMeter().setSearchesSynthetic(true));
    simulateSearchLoad(cluster);
    cluster.getNodes().forEach(node -> node.getProcessMeter().setSearchesSynthetic(false));
    cluster.getSimulator().runFor(Duration.ofSeconds(10));

    addThreeNodes(cluster);

    assertLayout(cluster, 2, 3);
    assertThat(getReason(cluster)).contains("few searches");
  }

  @ParameterizedTest(name = "{0} is drained, seed {1}")
  @CsvSource({
    "node-3, 1",
    "node-1, 1",
    "node-1, 2",
    "node-1, 3",
    "node-1, 4",
    "node-1, 5",
    "node-1, 6",
    "node-1, 7",
    "node-1, 8",
    "node-1, 9",
    "node-1, 10"
  })
  void furtherCopyThatDoesNotFitItsNodeIsOmittedAndBlocksNoDrain(String drainedName, long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(8, 1);
    Workload workload = new Workload(cluster);
    workload.start(Duration.ofMillis(100));
    simulateSearchLoad(cluster);
    addThreeNodes(cluster);
    assertLayout(cluster, 1, 6);
    SimulatedNode smallNode = cluster.getNodes().getLast();

    ((MemoryEngine) smallNode.getReplicas().getFirst().getStateMachine().getEngine())
        .setMaxDocumentCount(1);
    cluster
        .getSimulator()
        .waitFor(smallNode.getClusterNode().getAdmin().drainNodes(List.of(drainedName)));
    cluster.getSimulator().runFor(Duration.ofSeconds(60));

    ClusterMap map = cluster.getNewestMap();
    assertThat(map.getShards())
        .singleElement()
        .satisfies(
            shard -> {
              assertThat(shard.getVoters()).hasSize(3);
              assertThat(shard.membership().getHosts())
                  .map(map::getNodeName)
                  .hasSize(4)
                  .doesNotContain(drainedName, "node-5");
            });
    assertThat(workload.getFailures()).isEmpty();
  }

  private static String getReason(SimulatedCluster cluster) {
    return cluster.getNewestMap().getPlacement(cluster.getIndex().id()).choice().reason();
  }

  private static void simulateSearchLoad(SimulatedCluster cluster) {
    for (int step = 0; step < 300; step++) {
      cluster
          .getNodes()
          .forEach(node -> node.getProcessMeter().addSearchCpuTime(Duration.ofMillis(50)));
      cluster.getSimulator().runFor(Duration.ofMillis(100));
    }
  }

  private static void addThreeNodes(SimulatedCluster cluster) {
    for (int i = 0; i < 3; i++) {
      cluster.addNode();
    }
  }

  private static void assertLayout(SimulatedCluster cluster, int shardCount, int copyCount) {
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
    cluster.waitUntilSettled();
    assertThat(cluster.getNewestMap().getShards())
        .hasSize(shardCount)
        .allSatisfy(
            shard -> {
              assertThat(shard.getVoters()).hasSize(3);
              assertThat(shard.getServingReplicas()).hasSize(copyCount);
            });
  }
}
