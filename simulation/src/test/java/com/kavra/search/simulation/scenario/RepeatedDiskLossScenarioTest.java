package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One node loses its disk twice, and the other two voters have no fault. */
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
