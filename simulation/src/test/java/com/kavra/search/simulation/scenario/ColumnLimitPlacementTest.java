package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One voter reaches its column limit while a fourth node is empty. */
final class ColumnLimitPlacementTest {
  private final SingleShardScenario scenario = new SingleShardScenario(1, 4);

  @Test
  void copyLeavesANodeAtItsColumnLimit() {
    SimulatedNode host = scenario.getVoters().getFirst();
    MemoryEngine engine =
        (MemoryEngine) host.findReplica(scenario.getShard().id()).getStateMachine().getEngine();
    scenario.writeDocuments(5);
    engine.setMaxDocumentCount(4);
    scenario.simulator.waitUntil(engine::isColumnLimitOverrun);

    scenario.runSeconds(300);

    assertThat(scenario.getShard().getVoters()).doesNotContain(host.getId());
  }

  @Test
  void healthIsYellowWhileAVoterIsAtItsColumnLimit() {
    SimulatedNode host = scenario.getVoters().getFirst();
    scenario.writeDocuments(5);
    setColumnLimit(host, 5);
    scenario.runSeconds(5);

    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);
  }

  @Test
  void voterThatBlocksADrainIsReplacedBeforeItReachesItsLimit() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 9, SimulationSettings.DEFAULT);
    cluster.createIndex(18, 1);
    NodeClient.connectToController(cluster).fillIndex(SimulatedCluster.INDEX_NAME, 180);
    ClusterMap map = cluster.getNewestMap();
    List<ShardInfo> shards = map.getShards(cluster.getIndex().id());
    SimulatedNode smallNode =
        cluster.getNode(map.getNodeName(shards.getFirst().getVoters().getFirst()));
    long limit = smallNode.getReplicas().getFirst().getReport().documentCount() + 5;
    setColumnLimit(smallNode, limit);
    List<NodeId> drainedIds = shards.getLast().getVoters();

    cluster
        .getSimulator()
        .waitFor(
            NodeClient.connectToController(cluster)
                .getAdmin()
                .drainNodes(map.getSortedNodeNames(drainedIds)));
    for (int second = 0; second < 120; second++) {
      cluster.getSimulator().runFor(Duration.ofSeconds(1));
      assertThat(
              smallNode
                  .getClusterNode()
                  .getShardService()
                  .getEngineFactory()
                  .getLimitedColumnBytes())
          .isLessThan(limit);
    }

    assertThat(drainedIds).allMatch(cluster.getNewestMap()::isDrained);
  }

  /** Each document takes one byte. */
  private static void setColumnLimit(SimulatedNode node, long limitBytes) {
    ((MemoryEngine) node.getReplicas().getFirst().getStateMachine().getEngine())
        .setMaxDocumentCount(limitBytes);
  }

  @Test
  void copyReturnsOnlyWhenTheNodeHasMemoryForIt() {
    SimulatedNode host = scenario.getVoters().getFirst();
    MemoryEngine engine =
        (MemoryEngine) host.findReplica(scenario.getShard().id()).getStateMachine().getEngine();
    scenario.writeDocuments(5);
    long changeNumber = scenario.getShard().membership().changeNumber();
    engine.setMaxDocumentCount(4);
    scenario.runSeconds(300);
    assertThat(scenario.getShard().membership().changeNumber()).isEqualTo(changeNumber + 1);

    engine.setMaxDocumentCount(100);
    scenario.runSeconds(30);

    assertThat(scenario.getShard().getVoters()).hasSize(3).contains(host.getId());
  }
}
