package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The controller commits updates of the cluster map that fit no log entry. */
final class LargeMapScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT.withDiskBytes(512 << 20));

  @Test
  void largeChangeIsCommittedAndRecovered() {
    cluster.waitUntilSettled();
    NodeClient survivor = NodeClient.connectOutsideMetadataGroup(cluster);
    RepositoryInfo repository =
        new RepositoryInfo(
            "large",
            new TreeMap<>(Map.of("location", "x".repeat(ReplicatedGroup.MAX_COMMAND_BYTES))));

    assertThat(
            survivor.awaitStatus(
                NodeClient.connectToController(cluster).getAdmin().putRepository(repository)))
        .isEqualTo(200);

    // The survivor has no metadata log, so its controller appends the whole map.
    cluster.getNodes().stream()
        .filter(node -> node != survivor.node())
        .forEach(SimulatedNode::crash);
    survivor.runRecovery();

    assertThat(survivor.awaitStatus(survivor.getAdmin().deleteRepository("large"))).isEqualTo(200);
  }
}
