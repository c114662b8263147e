package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * The planner adds shards of two copies on an unreachable node, and removes them once it is lost.
 */
final class UnstartedShardScenarioTest {
  @Test
  void shardThatNeverStartedBlocksNoChangeOfItsIndex() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 3, SimulationSettings.DEFAULT);
    cluster.waitUntilSettled();
    NodeClient client = new NodeClient(cluster, cluster.getNodes().getFirst());
    SimulatedNode lostNode = cluster.getNodes().getLast();
    lostNode.crash();
    cluster.getSimulator().waitUntil(() -> !cluster.getNewestMap().isReachable(lostNode.getId()));
    client.createIndex("shop", "{'number_of_replicas':1}", Listing.MAPPING);
    cluster.getSimulator().runFor(Duration.ofSeconds(70));

    assertThat(
            client.executeBulk(NodeClient.createIndexRequest("shop", "a", "{'color':1,'value':1}")))
        .containsExactly(200);
  }
}
