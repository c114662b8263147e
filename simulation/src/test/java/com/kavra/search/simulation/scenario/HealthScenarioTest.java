package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cluster's health says about a replica whose node answers but whose log is behind. */
final class HealthScenarioTest {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(15);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void laggingReplicaIsNotReportedHealthy(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode leader = scenario.getLeader(scenario.source);
    SimulatedNode follower = scenario.getFollower(scenario.source);
    assertThat(fetchSourceStatus(scenario).activeReplicas()).contains(follower.getId());

    scenario
        .cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().startsWith("raft.")
                    && message.toHost().equals(follower.getMachine().getHost()));
    scenario.indexDocument(leader, scenario.getExistingId());
    scenario.simulator.runFor(REPORT_DELAY);

    ClusterStatus.ShardStatus status = fetchSourceStatus(scenario);
    assertThat(leader.getMap().getNodes()).allMatch(node -> node.reachable());
    assertThat(status.activeReplicas()).hasSize(2).doesNotContain(follower.getId());
    assertThat(status.health()).isEqualTo(Health.YELLOW);
  }

  private static ClusterStatus.ShardStatus fetchSourceStatus(Scenario scenario) {
    return scenario.simulator.waitFor(scenario.getAdmin().fetchStatus()).shards().stream()
        .filter(shard -> shard.id().equals(scenario.source))
        .findFirst()
        .orElseThrow();
  }
}
