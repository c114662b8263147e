package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.kavra.search.cluster.Health;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A second fault follows the loss of one of three voters' disks. */
final class RepeatedDiskLossScenarioTest {
  /** Covers the end of a voter change, in which the Raft log has the old and the new voter. */
  private static final int FINAL_STEPS_MILLIS = 15;

  private record Repair(SingleShardScenario scenario, SimulatedNode emptiedNode) {}

  @Test
  void shardSurvivesASecondLossDuringTheRepair() {
    int repairMillis = measureRepairMillis();
    for (int remainingMillis = 1; remainingMillis <= FINAL_STEPS_MILLIS; remainingMillis++) {
      assertWriteSucceedsAfterSecondLoss(Duration.ofMillis(repairMillis - remainingMillis));
    }
  }

  @Test
  void shardSurvivesASecondLossAfterTheRepair() {
    assertWriteSucceedsAfterSecondLoss(Duration.ofMillis(measureRepairMillis()).plusSeconds(1));
  }

  @Test
  void shardIsRedAndRefusesWritesWhileASecondVoterIsDownDuringTheRepair() {
    SingleShardScenario scenario = new SingleShardScenario(1, 7);
    List<SimulatedNode> voters = scenario.getVoters();
    scenario.restartWithEmptyDisk(voters.getFirst());
    scenario.simulator.waitUntil(() -> scenario.getShard().membership().isChanging());
    // The superseded voter has then left the Raft log, whose majority the new node completes.
    // The new node does not count for acknowledgements until several round trips later.
    List<SimulatedNode> intactVoters = voters.subList(1, voters.size());
    scenario.simulator.waitUntil(
        () ->
            scenario.cluster.getNodes().stream()
                .filter(node -> !intactVoters.contains(node))
                .flatMap(node -> node.getReplicas().stream())
                .anyMatch(replica -> replica.getGroup().hasCaughtUp()));

    voters.get(1).crash();
    scenario.runSeconds(10);

    WriteOutcome outcome =
        scenario.simulator.waitFor(scenario.workload.indexDocument(voters.getLast(), "id-1"));
    assertThat(NodeClient.getStatuses(List.of(outcome))).containsExactly(503);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.RED);

    voters.get(1).ensureRunning();
    scenario.cluster.waitUntilSettled();
    scenario.writeDocuments(1);
    scenario.checkSettledState();
  }

  /** Returns when the shard's voter change has started. Every call gives the same state. */
  private static Repair startRepair() {
    SingleShardScenario scenario = new SingleShardScenario(1, 3);
    SimulatedNode node = scenario.getVoters().getFirst();
    scenario.writeDocuments(1);
    scenario.restartWithEmptyDisk(node);
    scenario.simulator.waitUntil(() -> scenario.getShard().membership().isChanging());
    return new Repair(scenario, node);
  }

  private static int measureRepairMillis() {
    SingleShardScenario scenario = startRepair().scenario();
    int elapsedMillis = 0;
    while (scenario.getShard().membership().isChanging()) {
      scenario.simulator.runFor(Duration.ofMillis(1));
      elapsedMillis++;
    }
    return elapsedMillis;
  }

  private static void assertWriteSucceedsAfterSecondLoss(Duration delay) {
    Repair repair = startRepair();
    SingleShardScenario scenario = repair.scenario();
    scenario.simulator.runFor(delay);

    scenario.restartWithEmptyDisk(repair.emptiedNode());
    scenario.runSeconds(120);

    assertThatCode(() -> scenario.writeDocuments(1))
        .as("a write after a second disk loss with delay=%s", delay)
        .doesNotThrowAnyException();
  }
}
