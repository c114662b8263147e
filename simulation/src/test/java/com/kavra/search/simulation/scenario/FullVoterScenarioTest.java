package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of two voters, one of which has almost no disk space, gains a third. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3})
final class FullVoterScenarioTest {
  /** Under a quarter of the reserve. */
  private static final long FREE_BYTES = 3000;

  private final long seed;

  FullVoterScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void emptiedNodeRejoins() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 3);
    List<SimulatedNode> voters = scenario.getVoters();
    keepDiskAlmostFull(scenario, voters.getFirst());

    scenario.restartWithEmptyDisk(voters.get(1));

    assertThatNodeVotesAndWritesSucceed(scenario, voters.get(1));
  }

  @Test
  void thirdCopyIsAdded() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 3);
    scenario.updateSettings("{\"index.number_of_replicas\": 1}");
    scenario.runSeconds(5);
    scenario.cluster.waitUntilSettled();
    List<SimulatedNode> voters = scenario.getVoters();
    SimulatedNode joiner =
        scenario.cluster.getNodes().stream()
            .filter(node -> !voters.contains(node))
            .findFirst()
            .orElseThrow();
    keepDiskAlmostFull(scenario, voters.getFirst());

    scenario.updateSettings("{\"index.number_of_replicas\": 2}");

    assertThatNodeVotesAndWritesSucceed(scenario, joiner);
  }

  private static void keepDiskAlmostFull(SingleShardScenario scenario, SimulatedNode node) {
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.fromHost().equals(node.getName())) {
                node.getMachine().fillDisk(FREE_BYTES);
              }
            });
    scenario.runSeconds(5);
  }

  private static void assertThatNodeVotesAndWritesSucceed(
      SingleShardScenario scenario, SimulatedNode node) {
    scenario.runSeconds(15);
    assertThat(scenario.getShard().getVoters()).hasSize(3).contains(node.getId());
    assertThat(scenario.cluster.getNewestMap().getMetadataGroup().voters()).contains(node.getId());
    scenario.writeDocuments(3);
  }
}
