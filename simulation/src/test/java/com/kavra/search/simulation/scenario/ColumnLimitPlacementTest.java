package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.MemoryEngine;
import org.junit.jupiter.api.Test;

/** One voter reaches its column limit while a fourth node is empty. */
final class ColumnLimitPlacementTest {
  private final SingleShardScenario scenario = new SingleShardScenario(1, 4);

  @Test
  void copyLeavesANodeAtItsColumnLimit() {
    SimulatedNode host = scenario.getVoters().getFirst();
    MemoryEngine engine =
        (MemoryEngine) host.findReplica(scenario.getShard().id()).getStateMachine().getEngine();
    scenario.writeDocuments(5);
    engine.setMaxDocumentCount(4);
    scenario.simulator.waitUntil(engine::isColumnLimitOverrun);

    scenario.runSeconds(300);

    assertThat(scenario.getShard().getVoters()).doesNotContain(host.getId());
  }

  @Test
  void copyReturnsOnlyWhenTheNodeHasMemoryForIt() {
    SimulatedNode host = scenario.getVoters().getFirst();
    MemoryEngine engine =
        (MemoryEngine) host.findReplica(scenario.getShard().id()).getStateMachine().getEngine();
    scenario.writeDocuments(5);
    long changeNumber = scenario.getShard().membership().changeNumber();
    engine.setMaxDocumentCount(4);
    scenario.runSeconds(300);
    assertThat(scenario.getShard().membership().changeNumber()).isEqualTo(changeNumber + 1);

    engine.setMaxDocumentCount(100);
    scenario.runSeconds(30);

    assertThat(scenario.getShard().getVoters()).hasSize(3).contains(host.getId());
  }
}
