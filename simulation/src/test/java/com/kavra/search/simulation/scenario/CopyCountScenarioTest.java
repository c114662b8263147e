package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.kavra.search.cluster.Health;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The failures that five copies of a shard on five nodes survive. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class CopyCountScenarioTest {
  private final SingleShardScenario scenario;
  private final SimulatedCluster cluster;

  CopyCountScenarioTest(long seed) {
    scenario = new SingleShardScenario(seed, 5);
    cluster = scenario.cluster;
  }

  @Test
  void fiveCopiesSurviveTheLossOfAnyTwoNodesAndTheirDisks() {
    checkLossOfEachPair();
  }

  @Test
  void fiveCopiesSurviveTheLossOfAnyTwoOfSixNodesAndTheirDisks() {
    cluster.addNode();
    cluster.waitUntilSettled();

    checkLossOfEachPair();
  }

  @Test
  void twoOfFiveCopiesAcknowledgeNoWrite() {
    scenario.updateSettings("{\"number_of_replicas\": 4}");
    cluster.waitUntilSettled();
    SimulatedNode leader = scenario.getLeader();
    cluster.isolateNodes(List.of(leader, scenario.getVoters().getFirst()));

    assertThat(scenario.simulator.waitFor(scenario.workload.indexDocument(leader, "id-0")))
        .isNotInstanceOf(WriteOutcome.Success.class);
  }

  @Test
  void searchReplicaReplacesALostVoterAlthoughEveryNodeHasACopy() {
    scenario.updateSettings("{\"number_of_replicas\": 4, \"max_voters\": 3}");
    cluster.waitUntilSettled();
    SimulatedNode lost = scenario.getVoters().getFirst();

    lost.crash();
    scenario.runSeconds(40);

    assertThat(scenario.getVoters()).hasSize(3).doesNotContain(lost);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);
    lost.ensureRunning();
    scenario.checkSettledState();
  }

  private void checkLossOfEachPair() {
    scenario.updateSettings("{\"number_of_replicas\": 4}");
    cluster.waitUntilSettled();

    for (Set<SimulatedNode> pair : Sets.combinations(new LinkedHashSet<>(cluster.getNodes()), 2)) {
      pair.forEach(SimulatedNode::crash);
      scenario.writeDocuments(1);
      pair.forEach(scenario::restartWithEmptyDisk);
      cluster.waitUntilSettled();
    }

    scenario.checkSettledState();
  }
}
