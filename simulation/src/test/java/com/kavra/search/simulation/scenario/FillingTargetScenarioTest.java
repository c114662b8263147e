package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The target of a move loses its disk reserve after the import. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class FillingTargetScenarioTest {
  private final Scenario scenario;
  private final Simulator simulator;

  FillingTargetScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulator = scenario.simulator;
  }

  @Test
  void sourceDoesNotDelayWritesForATargetThatRefusesChanges() {
    fillTargetDisksBefore("ApplyChanges").release();
    SimulatedNode leader = scenario.getLeader(scenario.source);

    for (int i = 0; i < 150; i++) {
      var write = scenario.workload.indexDocument(leader, scenario.getExistingId());
      simulator.runFor(Duration.ofMillis(200));
      assertThat(write)
          .as("write %d", i)
          .isCompletedWithValueMatching(WriteOutcome.Success.class::isInstance);
    }

    assertThat(scenario.getPhase(scenario.target)).isEqualTo(PartitionPhase.IMPORTING);
    ClusterStatus status = simulator.waitFor(scenario.getAdmin().fetchStatus());
    assertThat(status.moves().getFirst().status().failure()).contains("disk space");
  }

  @Test
  void newLeaderOfAFencedSourceCompletesTheMove() {
    fillTargetDisksBefore("Activate").stopHolding();

    scenario.crashAndRestart(scenario.getLeader(scenario.source));

    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
  }

  private Hold fillTargetDisksBefore(String command) {
    Hold commands = scenario.holdMessages(command);
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(commands);
    scenario.cluster.getNodes().stream()
        .filter(node -> node.findReplica(scenario.target) != null)
        .forEach(node -> node.getMachine().fillDisk(12 << 10));
    simulator.runFor(Duration.ofSeconds(3));
    return commands;
  }
}
