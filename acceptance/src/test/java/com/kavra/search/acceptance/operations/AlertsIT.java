package com.kavra.search.acceptance.operations;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Causes the fault of each rule of config/alerts.yml, and sees Prometheus find its condition true.
 * It needs {@code prometheus} on the path, and fills the file system of {@code alerts.small.disk}.
 */
@Tag("long")
@EnabledIfSystemProperty(named = "alerts.small.disk", matches = ".+")
final class AlertsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long MAX_SMALL_DISK_BYTES = 10L << 30;
  private static final int OVERLOAD_CLIENT_COUNT = 400;

  private final Set<String> seenAlerts = new HashSet<>();
  private Path smallDisk;
  private Path repository;
  private TestCluster cluster;
  private RestClient client;
  private PrometheusServer prometheus;

  @BeforeEach
  void startProcesses(@TempDir Path directory) throws IOException {
    smallDisk =
        Files.createTempDirectory(
            Path.of(System.getProperty("alerts.small.disk")), "kavra-alerts-");
    assertThat(smallDisk.toFile().getTotalSpace())
        .as("size of alerts.small.disk")
        .isLessThan(MAX_SMALL_DISK_BYTES);
    repository = directory.resolve("repository");
    cluster =
        TestCluster.start(
            smallDisk.resolve("cluster"),
            3,
            Map.of("path.repo", repository.toString(), "scheduler.workers", "1"));
    client = cluster.getClient(2);
    Documents.writeRange(client, "listings", 0, 100);
    await()
        .until(
            () ->
                client
                    .get("/_kavra/cluster/stats")
                    .requireSuccess()
                    .findValuesAsString("health")
                    .stream()
                    .allMatch("green"::equals));
    prometheus = new PrometheusServer(directory, cluster.getLocalCluster().getNodes());
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> prometheus.fetchScrapedNodeCount() == 3);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    cluster.close();
    DurableFiles.deleteRecursively(smallDisk);
    prometheus.close();
  }

  @Test
  void eachFaultMakesTheConditionOfItsAlertTrue() throws Throwable {
    assertThat(prometheus.fetchActiveAlertNames()).isEmpty();
    expectAlerts(this::failRestore, "KavraSnapshotJobFailed", "KavraRequestsFailing");
    expectAlerts(
        this::loseMajority,
        "KavraNodeDown",
        "KavraNoController",
        "KavraShardUnavailable",
        "KavraWritesFailing",
        "KavraWritesSlow");
    expectAlerts(
        () -> cluster.getLocalCluster().startNodes(List.of(cluster.getNode(0))),
        "KavraCopiesMissing");
    cluster.getLocalCluster().start(3);
    expectAlerts(this::pauseLeaders, "KavraLeadersChanging");
    expectAlerts(this::pauseIndexing, "KavraIndexingBehind");
    expectAlerts(this::overloadSearches, "KavraSearchesSlow", "KavraSearchesRejected");
    expectAlerts(this::fillDisk, "KavraDiskLow");
    assertThat(seenAlerts).containsExactlyInAnyOrderElementsOf(prometheus.fetchAlertNames());
  }

  private void expectAlerts(Executable fault, String... names) throws Throwable {
    assertThat(prometheus.fetchActiveAlertNames()).doesNotContain(names);
    Stopwatch stopwatch = Stopwatch.createStarted();
    fault.execute();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(prometheus.fetchActiveAlertNames()).contains(names));
    System.out.println(List.of(names) + " after " + stopwatch);
    seenAlerts.addAll(List.of(names));
  }

  private void failRestore() throws IOException {
    client
        .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\".\"}}")
        .requireSuccess();
    client.put("/_snapshot/backups/one?wait_for_completion=true", "").requireSuccess();
    DurableFiles.deleteRecursively(repository.resolve("kavra-blobs"));
    client.post(
        "/_snapshot/backups/one/_restore?wait_for_completion=true",
        "{\"rename_pattern\":\".+\",\"rename_replacement\":\"copy\"}");
  }

  private void loseMajority() {
    cluster.getNode(0).kill();
    cluster.getNode(1).kill();
    client.put("/listings/_doc/1?timeout=3s", "{\"price\":1}");
  }

  private void pauseLeaders() throws IOException {
    for (int round = 0; round < 4; round++) {
      cluster.waitUntilGreen();
      String leader =
          client
              .get("/_kavra/cluster")
              .requireSuccess()
              .at("/indices/0/shards/0/leader")
              .asString();
      int nodeIndex = Integer.parseInt(leader.substring("node-".length()));
      cluster.sendSignal(nodeIndex, "STOP");
      sleepUninterruptibly(Duration.ofSeconds(4));
      cluster.sendSignal(nodeIndex, "CONT");
    }
  }

  private void pauseIndexing() {
    client.post("/_kavra/indexing/pause", "").requireSuccess();
    for (int id = 0; id < 150_000; id += 10_000) {
      Documents.writeRange(client, "listings", id, id + 10_000);
    }
  }

  private void overloadSearches() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < OVERLOAD_CLIENT_COUNT; i++) {
        String searches =
            "{}\n{\"size\":50,\"query\":{\"match\":{\"title\":\"oak %d\"}}}\n"
                .formatted(i)
                .repeat(16);
        clients.execute(
            () -> {
              while (stopwatch.elapsed().toSeconds() < 10) {
                client.post("/listings/_msearch", searches);
              }
            });
      }
    }
  }

  private void fillDisk() throws IOException {
    byte[] chunk = new byte[1 << 20];
    try (OutputStream output = Files.newOutputStream(smallDisk.resolve("filler"))) {
      while (smallDisk.toFile().getUsableSpace() > smallDisk.toFile().getTotalSpace() / 12) {
        output.write(chunk);
      }
    }
  }
}
