package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.node.MissingCopies;
import com.kavra.search.simulation.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** What keeps a node that has started from being ready. */
final class MissingCopiesTest {
  @Test
  void nodeWithANewDiskLacksCopiesUntilItVotesAgain() {
    SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 3);
    SimulatedNode node = scenario.getVoters().getLast();
    assertThat(MissingCopies.isAnyCopyMissing(node.getClusterNode())).isFalse();

    scenario.restartWithEmptyDisk(node);
    scenario.simulator.waitUntil(() -> node.getClusterNode().hasJoined());
    assertThat(MissingCopies.isAnyCopyMissing(node.getClusterNode())).isTrue();
    scenario.simulator.waitUntil(() -> !MissingCopies.isAnyCopyMissing(node.getClusterNode()));

    assertThat(scenario.getShard().getVoters()).contains(node.getId());
  }
}
