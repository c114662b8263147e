package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One voter reaches its column limit while a fourth node is empty. */
final class ColumnLimitPlacementTest {
  private final SingleShardScenario scenario = new SingleShardScenario(1, 4);

  @Test
  @ExpectedToFail(value = "the planner ignores memory", withExceptions = AssertionError.class)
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
}
