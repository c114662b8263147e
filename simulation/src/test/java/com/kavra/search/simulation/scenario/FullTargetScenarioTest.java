package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move to a shard with a replica whose disk is too small for the partition. */
final class FullTargetScenarioTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void partitionKeepsItsCopiesUntilThatReplicaIsReplaced(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode follower = scenario.getFollower(scenario.target);
    follower.getMachine().fillDisk(0);
    scenario.simulator.runFor(Duration.ofSeconds(2));

    scenario.startMove(scenario.target);
    // The node frees its reserved space when it stores the map.
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.typeName().equals("files.list")
                  && message.fromHost().equals(follower.getName())) {
                follower.getMachine().fillDisk(0);
              }
            });
    scenario.simulator.runFor(Duration.ofSeconds(20));
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
    assertThat(
            scenario
                .simulator
                .waitFor(scenario.getAdmin().fetchStatus())
                .moves()
                .getFirst()
                .status()
                .failure())
        .contains("lacks the space");

    scenario.cluster.addNode();
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(follower.getName())));
    scenario.waitUntilMovesEnd();
  }
}
