package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica receives no entries because its disk is full, but needs no checkpoint yet. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 8})
final class FullReplicaScenarioTest {
  private final SingleShardScenario scenario;

  FullReplicaScenarioTest(long seed) {
    scenario = new SingleShardScenario(seed, 5);
  }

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

  private boolean hasEveryEntry(SimulatedNode node) {
    ShardId shardId = scenario.getShard().id();
    return node.findReplica(shardId)
        .getGroup()
        .getLastLogPosition()
        .equals(scenario.getLeader().findReplica(shardId).getGroup().getLastLogPosition());
  }

  private void checkSubstitution(SimulatedNode fullNode) {
    List<NodeId> hosts = scenario.getShard().getServingReplicas();
    for (int second = 0; second < 60; second++) {
      fullNode.getMachine().fillDisk(/* freeBytes= */ 3 << 10);
      // The node may free space just before a write. It then gets the entry, and need not leave.
      if (second >= 3 && second < 10 && hasEveryEntry(fullNode)) {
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
