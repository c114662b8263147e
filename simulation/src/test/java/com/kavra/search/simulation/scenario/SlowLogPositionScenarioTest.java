package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before the finalization, a voter reads its whole log for each request of its position. */
final class SlowLogPositionScenarioTest {
  @ParameterizedTest
  @CsvSource({"V3, 3", "V4, 3", "V4, 25", "V4, 150"})
  void rebootedVotersElectALeaderWithFewRequests(FeatureVersion version, int delaySeconds) {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            /* seed= */ 1,
            /* nodeCount= */ 3,
            SimulationSettings.DEFAULT.withFeatureVersion(version));
    ShopFixture shop = new ShopFixture(NodeClient.connectToController(cluster));
    shop.createIndex("listings", /* shardCount= */ 2, /* replicaCount= */ 2, ALIAS);
    cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(node -> node.getMachine().clearSharedMemory());
    Predicate<SimulatedNetwork.Message> isPositionRequest =
        message ->
            message.typeName().equals("recovery.get_position")
                && message.body().toString().contains("shard-");
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    Multiset<SimulatedNetwork.Message> requests = HashMultiset.create();
    cluster.getNetwork().addListener(requests::add);

    // Each request is delivered delaySeconds after the second in which it was sent.
    for (int second = 0; second < 2 * delaySeconds + 15; second++) {
      SimulatedNetwork.Hold hold = cluster.getNetwork().holdMessages(isPositionRequest);
      shop.simulator.runFor(Duration.ofSeconds(1));
      hold.stopHolding();
      shop.simulator.schedule(Duration.ofSeconds(delaySeconds), hold::release);
    }

    assertThat(cluster.getNewestMap().getShards())
        .allMatch(shard -> cluster.findLeader(shard.id()).isPresent());
    assertThat(requests.entrySet())
        .filteredOn(entry -> isPositionRequest.test(entry.getElement()))
        .isNotEmpty()
        .allMatch(entry -> entry.getCount() <= 10);
  }
}
