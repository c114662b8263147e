package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.model.NodeId;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica receives no entries because its disk is full, but needs no checkpoint yet. */
final class FullReplicaScenarioTest {
  private final SingleShardScenario scenario = new SingleShardScenario(/* seed= */ 1, 5);

  @Test
  void substituteReplacesAVoterUntilItHasSpace() {
    checkSubstitution(scenario.getVoters().getFirst());
  }

  @Test
  void substituteReplacesASearchReplicaUntilItHasSpace() {
    scenario.updateSettings("{\"number_of_replicas\": 3, \"max_voters\": 3}");
    scenario.simulator.waitUntil(() -> scenario.getShard().getServingReplicas().size() == 4);

    checkSubstitution(scenario.getNodes(scenario.getShard().plannedSearchReplicas()).getFirst());
  }

  private void checkSubstitution(SimulatedNode fullNode) {
    List<NodeId> hosts = scenario.getShard().getServingReplicas();
    for (int second = 0; second < 60; second++) {
      fullNode.getMachine().fillDisk(/* freeBytes= */ 3 << 10);
      if (second == 3) {
        scenario.writeDocuments(1);
      }
      scenario.runSeconds(1);
      assertThat(scenario.getShard().getServingReplicas())
          .containsAll(hosts.stream().filter(host -> !host.equals(fullNode.getId())).toList());
    }
    assertThat(scenario.getShard().getServingReplicas())
        .hasSameSizeAs(hosts)
        .doesNotContain(fullNode.getId());

    fullNode.getMachine().freeDisk();
    scenario.runSeconds(30);
    assertThat(scenario.getShard().getServingReplicas()).isEqualTo(hosts);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
    scenario.checkSettledState();
  }
}
