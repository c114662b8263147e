package com.kavra.search.acceptance.faults.inject;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Cuts the power of a single node after each kind of change, so that no peer can repair a loss. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class PowerLossIT {
  private ProxiedCluster cluster;
  private RestClient client;
  private int documentCount;

  @BeforeEach
  void startNode(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    // Only the data directory loses its unsynced state.
    cluster =
        new ProxiedCluster(
            directory,
            1,
            /* dedicatedNodeCount= */ 0,
            List.of("path.repo=" + directory.resolve("node-0/data/backups")));
    cluster.start();
    client = cluster.getClients().getFirst();
  }

  @AfterEach
  void stopNode() throws IOException {
    cluster.close();
  }

  @Test
  void everyAcknowledgedChangeSurvives() throws IOException {
    client
        .put(
            "/listings",
            """
        {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "partitions_per_generation": 4}}
        """)
        .requireSuccess();
    addDocuments();
    cutPowerAndCountDocuments();

    client
        .post("/_kavra/listings/move", "{\"generation\": 0, \"slot\": 0, \"target_shard\": 1}")
        .requireSuccess();
    new ClusterProbe(cluster.getClients()).waitUntilMovesEnd();
    addDocuments();
    cutPowerAndCountDocuments();

    client
        .put("/_snapshot/main", "{\"type\": \"fs\", \"settings\": {\"location\": \"main\"}}")
        .requireSuccess();
    client.put("/_snapshot/main/first?wait_for_completion=true", "{}").requireSuccess();
    cutPowerAndCountDocuments();

    client.delete("/listings").requireSuccess();
    client.post("/_snapshot/main/first/_restore?wait_for_completion=true", "{}").requireSuccess();
    addDocuments();
    cutPowerAndCountDocuments();

    // More than the log keeps, so it adds and discards segments.
    String document = "{\"padding\":\"%s\"}".formatted(".".repeat(1 << 20));
    for (int i = 0; i < 100; i++) {
      client.put("/listings/_doc/0", document).requireSuccess();
    }
    addDocuments();
    cutPowerAndCountDocuments();
  }

  private void addDocuments() {
    for (int i = 0; i < 20; i++) {
      client
          .put("/listings/_create/" + documentCount++, "{\"title\":\"red shoe\"}")
          .requireSuccess();
    }
  }

  private void cutPowerAndCountDocuments() throws IOException {
    cluster.cutPower(cluster.getNodes());
    cluster.startStoppedNodes();
    new ClusterProbe(cluster.getClients()).waitUntilRecovered();
    assertThat(client.get("/listings/_count").requireSuccess().path("count").asInt())
        .isEqualTo(documentCount);
  }
}
