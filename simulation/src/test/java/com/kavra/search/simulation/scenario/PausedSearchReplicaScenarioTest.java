package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.Health;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.MemoryEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search replica pauses for its column memory, and then most documents are deleted. */
final class PausedSearchReplicaScenarioTest {
  private static final int MAX_DOCUMENT_COUNT = 4;

  private final SingleShardScenario scenario = new SingleShardScenario(1, 4);
  private MemoryEngine engine;

  @BeforeEach
  void overrunColumnLimitAndDeleteDocuments() {
    scenario.updateSettings("{\"number_of_replicas\": 3, \"max_voters\": 3}");
    scenario.cluster.waitUntilSettled();
    SimulatedNode host =
        scenario.getNodes(scenario.getShard().membership().searchReplicas().serving()).getFirst();
    engine =
        (MemoryEngine) host.findReplica(scenario.getShard().id()).getStateMachine().getEngine();
    engine.setMaxDocumentCount(MAX_DOCUMENT_COUNT);
    scenario.writeDocuments(MAX_DOCUMENT_COUNT + 1);
    scenario.simulator.waitUntil(engine::isColumnLimitOverrun);

    for (int i = 0; i < MAX_DOCUMENT_COUNT; i++) {
      scenario.simulator.waitFor(scenario.workload.deleteDocument(scenario.getLeader(), "id-" + i));
    }
  }

  @Test
  void replicaResumesAfterDeletes() {
    assertGreenAfterRepairDelay();
  }

  @Test
  void replicaResumesOnceItsNodeHasMemory() {
    engine.setMaxDocumentCount(Long.MAX_VALUE);

    assertGreenAfterRepairDelay();
  }

  private void assertGreenAfterRepairDelay() {
    scenario.simulator.runFor(SingleShardScenario.REPAIR_DELAY.multipliedBy(15));
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
  }
}
