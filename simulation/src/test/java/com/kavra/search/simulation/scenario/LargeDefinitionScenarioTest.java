package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import org.junit.jupiter.api.Test;

/** Index definitions near the 16 MiB of a log entry, through the controller. */
final class LargeDefinitionScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT.withDiskBytes(512 << 20));
  private final NodeClient client = NodeClient.connectToController(cluster);

  @Test
  void schemaThatFitsNoLogEntryIsRefused() {
    assertThatThrownBy(() -> createIndex("first", 15_000_000))
        .hasMessageContaining("at most 14680064 bytes");

    assertThat(cluster.getNewestMap().getIndices().size()).isZero();
  }

  private void createIndex(String name, int sizeBytes) {
    client.createIndex(name, "{}", "{'_meta': {'padding': '%s'}}".formatted("x".repeat(sizeBytes)));
  }
}
