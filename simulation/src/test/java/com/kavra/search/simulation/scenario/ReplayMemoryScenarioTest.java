package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard shrinks to one document, and then gets a search replica. A document takes one byte. */
final class ReplayMemoryScenarioTest {
  /** Their entries exceed one apply run, so the replica publishes a state with most of them. */
  private static final int DELETED_DOCUMENT_COUNT = 400;

  private static final String ID_PREFIX = "x".repeat(400);

  @Test
  void newReplicaOfATruncatedLogNeedsOnlyTheCurrentColumns() {
    assertThat(measurePeakColumnBytes(SimulationSettings.DEFAULT.replication())).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a new replica replays a complete log, and so adds the deleted documents again",
      withExceptions = AssertionError.class)
  void newReplicaOfACompleteLogNeedsOnlyTheCurrentColumns() {
    assertThat(measurePeakColumnBytes(ReplicationSettings.DEFAULT)).isEqualTo(1);
  }

  /** Returns the most column memory that the new replica's node uses before the replica serves. */
  private static long measurePeakColumnBytes(ReplicationSettings replication) {
    SingleShardScenario scenario = new SingleShardScenario(1, 4, replication);
    SimulatedNode leader = scenario.getLeader();
    var ids = IntStream.range(0, DELETED_DOCUMENT_COUNT).mapToObj(it -> ID_PREFIX + it).toList();
    ids.forEach(id -> scenario.simulator.waitFor(scenario.workload.indexDocument(leader, id)));
    ids.forEach(id -> scenario.simulator.waitFor(scenario.workload.deleteDocument(leader, id)));
    SimulatedNode host =
        Iterables.find(scenario.cluster.getNodes(), node -> node.getReplicas().isEmpty());
    LongSummaryStatistics columnBytes = new LongSummaryStatistics();

    scenario.updateSettings("{\"number_of_replicas\": 3, \"max_voters\": 3}");
    scenario.simulator.waitUntil(
        () -> {
          columnBytes.accept(
              host.getClusterNode().getShardService().getEngineFactory().getLimitedColumnBytes());
          return scenario.getShard().getServingReplicas().contains(host.getId());
        });

    return columnBytes.getMax();
  }
}
