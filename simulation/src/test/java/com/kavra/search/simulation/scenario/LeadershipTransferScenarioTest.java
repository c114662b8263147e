package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.health.NodeHealth;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes accept a leadership. */
final class LeadershipTransferScenarioTest {
  private SimulatedCluster cluster;
  private SimulatedNode leader;
  private List<SimulatedNode> followers;

  @Test
  void coldAndStoppingNodesRefuseALeadership() {
    startCluster();
    getHealth(followers.getFirst()).beginWarmUp();
    getHealth(followers.getLast()).beginStop();
    runSeconds(1);
    assertThat(followers).noneMatch(this::tryTransferTo);

    getHealth(followers.getFirst()).finishWarmUp(Duration.ZERO, () -> false);
    runSeconds(1);
    assertThat(tryTransferTo(followers.getFirst())).isTrue();
  }

  @ParameterizedTest(name = "follower {0} is cold")
  @ValueSource(ints = {0, 1})
  void stoppingLeaderPrefersAHealthyNode(int coldIndex) {
    startCluster();
    getHealth(followers.get(coldIndex)).beginWarmUp();
    runSeconds(1);

    getHealth(leader).beginStop();
    runSeconds(1);

    assertThat(cluster.findController()).contains(followers.get(1 - coldIndex));
  }

  @Test
  void stoppingLeaderHandsOverIfEveryNodeIsCold() {
    startCluster();
    followers.forEach(follower -> getHealth(follower).beginWarmUp());
    runSeconds(1);

    getHealth(leader).beginStop();
    runSeconds(1);

    assertThat(cluster.findController().orElseThrow()).isIn(followers);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void writeDuringATransferWaitsForNoTick(long seed) {
    SingleShardScenario scenario = new SingleShardScenario(seed, 3);
    SimulatedNode oldLeader = scenario.getLeader();
    scenario.runSeconds(1);

    getHealth(oldLeader).beginStop();
    scenario.simulator.runFor(Duration.ofMillis(1));
    var write = scenario.workload.indexDocument(oldLeader, "id-0");
    scenario.simulator.runFor(Duration.ofMillis(60));

    assertThat(write).isCompletedWithValueMatching(WriteOutcome.Success.class::isInstance);
    assertThat(scenario.getLeader()).isNotEqualTo(oldLeader);
  }

  private void startCluster() {
    cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    runSeconds(2);
    leader = cluster.findController().orElseThrow();
    followers = cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  /** Uses the metadata group, whose leadership the controller does not balance. */
  private boolean tryTransferTo(SimulatedNode target) {
    var _ =
        cluster
            .findController()
            .orElseThrow()
            .getClusterNode()
            .findGroup(MetadataReplica.GROUP_ID)
            .transferLeadership(target.getId());
    runSeconds(1);
    return cluster.findController().orElseThrow().equals(target);
  }

  private void runSeconds(int seconds) {
    cluster.getSimulator().runFor(Duration.ofSeconds(seconds));
  }

  private static NodeHealth getHealth(SimulatedNode node) {
    return node.getClusterNode().getHealth();
  }
}
