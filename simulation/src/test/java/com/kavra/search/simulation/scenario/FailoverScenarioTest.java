package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a write waits, in simulated time, when its shard's leader cannot be reached. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
final class FailoverScenarioTest {
  private static final Duration MAX_WRITE_LATENCY = Duration.ofMillis(950);

  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final SimulatedNode leader;

  FailoverScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
    leader = scenario.getLeader(scenario.source);
  }

  @Test
  void leaderIsKilled() {
    leader.crash();
    assertOtherNodesWritePromptly();
  }

  @Test
  void leaderIsPaused() {
    leader.getProcess().pause();
    assertOtherNodesWritePromptly();
  }

  @Test
  void writesThatWaitedForAnElectionAreSpreadOut() {
    SimulatedNode coordinator = scenario.getFollower(scenario.source);
    scenario.indexDocument(coordinator, scenario.getExistingId());
    leader.getProcess().pause();
    List<CompletableFuture<WriteOutcome>> writes = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      writes.add(scenario.workload.indexDocument(coordinator, scenario.getExistingId()));
      scenario.simulator.runFor(Duration.ofMillis(2));
    }

    scenario.simulator.waitFor(writes.getFirst());
    scenario.simulator.runFor(Duration.ofMillis(30));
    assertThat(writes.getLast()).isNotDone();
    scenario.simulator.runFor(Duration.ofMillis(200));
    assertThat(writes)
        .allSatisfy(
            write -> assertThat(write.getNow(null)).isInstanceOf(WriteOutcome.Success.class));
  }

  @Test
  void writesAreRelayedAndHealthIsNotRedWhileLinksToTheLeaderAreCut() {
    cluster.getNodes().stream()
        .filter(node -> node.findReplica(scenario.source) == null)
        .limit(2)
        .forEach(node -> cluster.getNetwork().cutBothWays(node.getName(), leader.getName()));

    assertOtherNodesWritePromptly();
    scenario.simulator.runFor(Duration.ofSeconds(10));

    assertThat(scenario.getLeader(scenario.source)).isSameAs(leader);
    assertThat(scenario.simulator.waitFor(scenario.getAdmin().fetchStatus()).health())
        .isNotEqualTo(Health.RED);
    cluster.getNetwork().heal();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    scenario.holdMessages("shard.write.relayed");
    assertOtherNodesWritePromptly();
    scenario.assertInvariantsAndNoClientError();
  }

  private void assertOtherNodesWritePromptly() {
    var writes =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .map(node -> scenario.workload.indexDocument(node, scenario.getExistingId()))
            .toList();
    scenario.simulator.runFor(MAX_WRITE_LATENCY);
    assertThat(writes)
        .allSatisfy(
            write -> assertThat(write.getNow(null)).isInstanceOf(WriteOutcome.Success.class));
  }
}
