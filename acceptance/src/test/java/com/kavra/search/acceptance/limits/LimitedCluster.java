package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Three nodes with small heaps, and the checks that must hold after any request. */
final class LimitedCluster implements AutoCloseable {
  private static final int NODE_COUNT = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(20);

  private final TestCluster cluster;

  LimitedCluster(Path directory) throws IOException {
    var settings =
        new LocalClusterSettings(
            TestCluster.findBasePort(NODE_COUNT),
            System.getProperty("limits.heap", "400m"),
            List.of(),
            Map.of());
    cluster = TestCluster.start(directory, NODE_COUNT, settings);
    getClient().put("/probe/_doc/1", "{\"title\": \"lamp\"}").requireSuccess();
    cluster.waitUntilGreen();
  }

  RestClient getClient() {
    return cluster.getClient(0);
  }

  /** Sends {@code copyCount} copies of a request to one node at once. */
  List<RestResponse> postConcurrently(int copyCount, String path, String body) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return IntStream.range(0, copyCount)
          .mapToObj(_ -> CompletableFuture.supplyAsync(() -> getClient().post(path, body), threads))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  /** Checks that every node runs, and waits until none holds memory or works for a request. */
  void assertRecovered() {
    for (LocalNode node : cluster.getLocalCluster().getNodes()) {
      assertThat(node.isRunning())
          .as("%s runs; see %s", node.getName(), node.getLogFile())
          .isTrue();
      await()
          .pollDelay(Duration.ZERO)
          .atMost(RECOVERY_TIMEOUT)
          .untilAsserted(() -> assertBudgetsEmpty(node.getClient()));
      assertThat(linesOf(node.getLogFile()))
          .filteredOn(line -> line.contains("without checking its deadline"))
          .isEmpty();
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  private static void assertBudgetsEmpty(RestClient client) {
    JsonNode statistics = client.get("/_kavra/stats").requireSuccess();
    assertThat(statistics.requiredAt("/requests/memory_bytes").asLong())
        .as("request memory, of which this request holds 4096 bytes")
        .isEqualTo(4096);
    assertThat(statistics.requiredAt("/writes/pending_bytes").asLong()).isZero();
    assertThat(statistics.requiredAt("/search/open_sub_requests").asLong()).isZero();
  }
}
