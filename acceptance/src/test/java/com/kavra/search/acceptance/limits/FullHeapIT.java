package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Loads generated data into nodes with 256 MB heaps until they refuse it. {@code -Dlimits.seed} and
 * {@code -Dlimits.bulks} select another or a longer run.
 */
final class FullHeapIT {
  private static final long SEED = Long.getLong("limits.seed", 1);
  private static final int BULK_COUNT = Integer.getInteger("limits.bulks", 40);
  private static final int MAX_SHARD_COUNT = 48;
  private static final String SNAPSHOT_PATH = "/_snapshot/main/full";
  private static final String RESTORE_PATH = SNAPSHOT_PATH + "/_restore?wait_for_completion=true";

  private final Random random = new Random(new SplittableRandom(SEED).nextLong());
  private final List<RecordedIndex> indices = new ArrayList<>();
  private TestCluster cluster;
  private RestClient client;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    int nodeCount = SEED % 2 == 0 ? 3 : 1;
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            nodeCount,
            new LocalClusterSettings(
                TestCluster.findBasePort(nodeCount),
                "256m",
                List.of(),
                Map.of("path.repo", directory.resolve("repositories").toString())));
    client = cluster.getClient(0);
    int indexCount = DocumentShape.drawSize(random, MAX_SHARD_COUNT);
    for (int number = 0; number < indexCount; number++) {
      int shardCount = random.nextInt(1, 1 + Math.min(16, MAX_SHARD_COUNT / indexCount));
      client
          .put("/data-" + number, DocumentShape.createIndexDefinition(shardCount, nodeCount - 1))
          .requireSuccess();
      indices.add(new RecordedIndex("data-" + number, cluster.getClient(number % nodeCount)));
    }
    client
        .put(
            "/_snapshot/main",
            "{\"type\":\"fs\",\"settings\":{\"location\":\"main\",\"max_snapshot_bytes_per_sec\":\"1gb\"}}")
        .requireSuccess();
    cluster.waitUntilGreen();
  }

  @AfterEach
  void stopCluster() {
    try (var _ = cluster) {
      assertNodesRun();
    }
  }

  @Test
  void acknowledgedDocumentsSurviveAFullHeapAndWritesResume() throws IOException {
    loadMixedDocuments();
    loadUntilColumnsAreFull();
    indices.forEach(RecordedIndex::assertDocumentsReadable);

    killAndRestartNodes();
    indices.forEach(RecordedIndex::assertDocumentsReadable);

    client.put(SNAPSHOT_PATH + "?wait_for_completion=true", "{}").requireSuccess();
    RestResponse secondCopy =
        client.post(RESTORE_PATH, "{\"rename_pattern\":\"data\",\"rename_replacement\":\"copy\"}");
    assertThat(secondCopy.body()).contains("needs a heap of at least");

    indices.forEach(index -> client.delete("/" + index.getName()).requireSuccess());
    // Nodes close the deleted replicas in the background.
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () -> assertThat(client.post(RESTORE_PATH, "{}")).matches(RestResponse::isSuccess));
    waitUntilAllCopiesServe();
    indices.forEach(RecordedIndex::assertDocumentsReadable);

    loadUntilColumnsAreFull();
    indices.forEach(index -> index.deleteDocuments(random));
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () ->
                assertThat(drawIndex(random).addDocuments(DocumentShape.LISTING, random))
                    .isEmpty());
    indices.forEach(RecordedIndex::assertDocumentsReadable);
    cluster.waitUntilGreen();
  }

  private void loadMixedDocuments() {
    int clientCount = random.nextInt(1, 5);
    try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
      random
          .longs(BULK_COUNT)
          .mapToObj(
              seed ->
                  CompletableFuture.runAsync(() -> sendRandomRequest(new Random(seed)), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    client.post("/_kavra/indexing/resume", "").requireSuccess();
  }

  private void sendRandomRequest(Random requestRandom) {
    RecordedIndex index = drawIndex(requestRandom);
    switch (requestRandom.nextInt(50)) {
      case 0 ->
          client
              .post("/_kavra/indexing/" + (requestRandom.nextBoolean() ? "pause" : "resume"), "")
              .requireSuccess();
      case 1, 2, 3, 4 ->
          assertThat(
                  client.put(
                      "/" + index.getName() + "/_mapping",
                      DocumentShape.generateMappingChange(requestRandom)))
              .matches(response -> response.isSuccess() || response.status() == 429);
      case 5, 6, 7 -> index.updateLargestDocuments();
      default ->
          index.addDocuments(
              DocumentShape.values()[requestRandom.nextInt(DocumentShape.values().length)],
              requestRandom);
    }
  }

  /** Loads until the refusals have outlasted the flushes, which shrink sparse columns. */
  private void loadUntilColumnsAreFull() {
    await()
        .pollInterval(Duration.ofMillis(10))
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofMinutes(3))
        .untilAsserted(
            () ->
                assertThat(drawIndex(random).addDocuments(DocumentShape.NUMBER_ARRAY, random))
                    .anyMatch(
                        reason ->
                            reason.contains(
                                "columns on a node of the shard have reached their limit")));
  }

  private void killAndRestartNodes() throws IOException {
    assertNodesRun();
    cluster.killAll();
    cluster.getLocalCluster().startNodes(cluster.getLocalCluster().getNodes());
    waitUntilAllCopiesServe();
  }

  /** Waits for no relocation, and for health that is green, or yellow from a column limit alone. */
  private void waitUntilAllCopiesServe() {
    await()
        .atMost(Duration.ofSeconds(100))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              indices.forEach(
                  index -> client.get("/" + index.getName() + "/_count").requireSuccess());
              JsonNode health = client.get("/_cluster/health").requireSuccess();
              assertThat(health.path("status").asString()).isIn("green", "yellow");
              assertThat(
                      List.of(
                          "relocating_shards", "initializing_shards", "number_of_pending_tasks"))
                  .allSatisfy(name -> assertThat(health.get(name).asInt()).as(name).isZero());
              assertThat(health.path("active_shards_percent_as_number").asDouble()).isEqualTo(100);
              if (health.path("status").asString().equals("yellow")) {
                assertColumnLimitIsOnlyProblem();
              }
            });
  }

  private void assertColumnLimitIsOnlyProblem() {
    JsonNode problems = client.get("/_kavra/stats").requireSuccess().findPath("problems");
    assertThat(problems.valueStream().map(JsonNode::asString))
        .filteredOn(problem -> !problem.startsWith("Cluster health is yellow"))
        .isNotEmpty()
        .allMatch(problem -> problem.contains("has reached its column limit"));
  }

  private void assertNodesRun() {
    for (LocalNode node : cluster.getLocalCluster().getNodes()) {
      assertThat(node.isRunning())
          .as("-Dlimits.seed=%d: %s runs; see %s", SEED, node.getName(), node.getLogFile())
          .isTrue();
    }
  }

  private RecordedIndex drawIndex(Random generator) {
    return indices.get(generator.nextInt(indices.size()));
  }
}
