package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each of three voters has another version of one document. */
final class DisputedReplicaScenarioTest {
  @Test
  void laggingReplicaIsQuarantinedInsteadOfOverwritten() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 1);
    Simulator simulator = cluster.getSimulator();
    Workload workload = new Workload(cluster);
    SimulatedNode client = cluster.getNodes().getFirst();
    SimulatedNode laggingNode = cluster.getNodes().getLast();
    simulator.waitFor(workload.indexDocument(client, "id-0"));
    cluster.waitUntilSettled();
    for (int i = 0; i < 2; i++) {
      ShardEngine engine =
          cluster.getNodes().get(i).getReplicas().getFirst().getStateMachine().getEngine();
      DocumentState state = engine.getDocumentState(Scenario.PARTITION, "id-0");
      engine.putDocumentState(
          Scenario.PARTITION,
          new DocumentState(
              "id-0", state.version() + i + 1, state.sequenceNumber(), state.source(), 0),
          FeatureVersion.LATEST);
    }
    simulator.waitFor(client.getClusterNode().getComparisonAdmin().requestComparisons());
    simulator.runFor(Duration.ofSeconds(5));
    laggingNode.crash();
    for (int i = 0; i < 300; i++) {
      simulator.waitFor(workload.indexDocument(client, "id-1"));
    }

    laggingNode.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(laggingNode.getDataDirectory().resolve("quarantined-replicas/shard-0/log")).exists();
  }
}
