package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Evaluates config/alerts.yml on four nodes that serve every request, under searches, writes and a
 * load balancer's probes. It needs {@code prometheus} on the path.
 */
@Tag("long")
final class FalseAlertsIT {
  private static final int NODE_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Longer than the detection of an outage, and than the {@code for} of its alerts. */
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(20);

  /** These depend on the speed and the free disk space of the test machine. */
  private static final Set<String> IGNORED_ALERTS =
      Set.of("KavraSearchesSlow", "KavraWritesSlow", "KavraDiskLow");

  private ProxiedCluster cluster;
  private PrometheusServer prometheus;
  private RestClient client;

  @BeforeEach
  void startProcesses(@TempDir Path directory) throws IOException {
    cluster = new ProxiedCluster(directory, NODE_COUNT, /* dedicatedNodeCount= */ 0, List.of());
    cluster.start();
    client = cluster.getClients().getLast();
    client.put("/listings", "{\"settings\":{\"number_of_shards\":4}}").requireSuccess();
    Documents.writeRange(client, "listings", 0, 100);
    prometheus = new PrometheusServer(directory, cluster.getNodes());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> prometheus.fetchScrapedNodeCount() == NODE_COUNT);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    cluster.close();
    prometheus.close();
  }

  @Test
  void healthyAndDrainingClustersRaiseNoAlert() {
    expectOnlyAlerts();

    client.post("/_kavra/nodes/node-0/drain", "").requireSuccess();
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .until(
            () -> {
              sendRequests();
              return cluster.getClients().getFirst().get("/_ready").body().contains("drained");
            });

    expectOnlyAlerts();
  }

  @Test
  void partlyCutClusterRaisesNoAlertOfAnOutage() {
    cluster.cutLink(0, 1);
    expectOnlyAlerts("KavraNodeDown", "KavraCopiesMissing");

    cluster.cutLink(0, 2);
    cluster.cutLink(0, 3);
    expectOnlyAlerts("KavraNodeDown", "KavraCopiesMissing");
    assertThat(prometheus.fetchActiveAlertNames()).contains("KavraNodeDown", "KavraCopiesMissing");
  }

  /** Requires that no other alert has ever fired, and that the condition of none stays true. */
  private void expectOnlyAlerts(String... allowedNames) {
    await()
        .during(OBSERVATION_DURATION)
        .atMost(TIMEOUT)
        .pollInSameThread()
        .untilAsserted(
            () -> {
              sendRequests();
              assertThat(removeIgnoredAlerts(prometheus.fetchActiveAlertNames()))
                  .isSubsetOf(allowedNames);
            });
    assertThat(removeIgnoredAlerts(prometheus.fetchFiredAlertNames())).isSubsetOf(allowedNames);
  }

  private void sendRequests() {
    cluster.getClients().forEach(nodeClient -> nodeClient.get("/_ready"));
    client.post("/listings/_search", "{}").requireSuccess();
    Documents.writeRange(client, "listings", 0, 10);
  }

  private static List<String> removeIgnoredAlerts(List<String> names) {
    return names.stream().filter(name -> !IGNORED_ALERTS.contains(name)).toList();
  }
}
