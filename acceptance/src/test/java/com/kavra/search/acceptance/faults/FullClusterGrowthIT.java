package com.kavra.search.acceptance.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.faults.workload.ClientLoops;
import com.kavra.search.acceptance.faults.workload.RecordedWorkload;
import com.kavra.search.acceptance.faults.workload.VoterLimit;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Six nodes in three zones, at 70% of their column limit, grow to twelve, lose one and shrink back,
 * while clients update, search and add documents.
 */
@Tag("long")
final class FullClusterGrowthIT {
  private static final String INDEX = "listings";
  private static final int HEAP_MEBIBYTES = 256;
  private static final long COLUMN_LIMIT_BYTES = (HEAP_MEBIBYTES / 2 - 72L) << 20;

  /** With 1,000 integers each, half of them take about 60% of the limit. */
  private static final int LARGE_DOCUMENT_COUNT = 11_200;

  private static final int LOADED_PERCENT = 70;

  private static final int ZONE_COUNT = 3;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(6);
  private static final Pattern COLUMN_BYTES =
      Pattern.compile("kavra_memory_used_bytes\\{[^}]*engines/columns\"[^}]*} (\\S+)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final int basePort = TestCluster.findBasePort(12);
  private final Queue<String> refusals = new ConcurrentLinkedQueue<>();
  private final AtomicInteger addedCount = new AtomicInteger();
  private TestCluster cluster;

  @Test
  void growsLosesANodeAndShrinksWithoutRefusingDocuments() throws IOException {
    configureNodes(0, 6);
    try (TestCluster started =
        TestCluster.start(
            directory,
            6,
            new LocalClusterSettings(basePort, HEAP_MEBIBYTES + "m", List.of(), Map.of()))) {
      cluster = started;
      var workload =
          new RecordedWorkload(
              List.of(cluster.getClient(0), cluster.getClient(1)), INDEX, 1, VoterLimit.DEFAULT);
      workload.createIndex("{}");
      loadColumns();
      ClientLoops inserter = new ClientLoops();
      try {
        workload.startClients();
        inserter.startLoop(Duration.ofMillis(500), this::addDocuments);
        resizeCluster();
        workload.stop();
        workload.recordFinalState();
      } finally {
        workload.stop();
        inserter.stop();
        CheckedRound.logEvent(workload.getHistory().summarize());
        CheckedRound.logEvent(
            "%d documents added, %d refused".formatted(addedCount.get(), refusals.size()));
        CheckedRound.assertNoViolation(workload.getHistory(), directory);
      }
      assertThat(refusals).noneMatch(reason -> reason.contains("columns on a node"));
      assertThat(addedCount).hasPositiveValue();
    }
  }

  private void resizeCluster() throws IOException {
    List<LocalNode> addedNodes = configureNodes(6, 12);
    cluster.getLocalCluster().startNodes(addedNodes);
    waitUntilSettled(12);
    assertThat(addedNodes).allMatch(node -> measureColumnPercent(node) > 0);

    addedNodes.getLast().kill();
    waitUntilSettled(11);

    String names = addedNodes.subList(0, 5).stream().map(LocalNode::getName).collect(joining(","));
    cluster.getClient(0).post("/_kavra/nodes/" + names + "/drain", "").requireSuccess();
    waitUntilSettled(6);
  }

  private List<LocalNode> configureNodes(int firstIndex, int endIndex) throws IOException {
    List<LocalNode> nodes =
        IntStream.range(firstIndex, endIndex)
            .mapToObj(
                index ->
                    cluster == null
                        ? new LocalNode(index, directory.resolve("node-" + index), basePort + index)
                        : cluster.getNode(index))
            .toList();
    for (LocalNode node : nodes) {
      Files.createDirectories(node.directory());
      Files.write(
          node.getConfigFile(),
          Stream.concat(
                  node.getIdentityProperties().entrySet().stream().map(Object::toString),
                  Stream.of(
                      "node.zone=zone-" + node.index() % ZONE_COUNT, "cluster.repair_delay=15s"))
              .toList());
    }
    return nodes;
  }

  /** Documents without a key, which no recorded read returns. */
  private void loadColumns() {
    for (int count = 0; count < LARGE_DOCUMENT_COUNT; count += 100) {
      loadDocuments("{\"stock\":[" + "7,".repeat(999) + "7]}", 100);
    }
    // Arrays grow in large steps, so small documents add the rest. The metric lags by a second.
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(STEP_TIMEOUT)
        .until(
            () -> {
              loadDocuments("{\"price\":1,\"stock\":1,\"write_id\":1}", 3_000);
              return measureColumnPercent(cluster.getNode(0)) >= LOADED_PERCENT;
            });
    waitUntilSettled(6);
  }

  private void loadDocuments(String source, int count) {
    String bulk = ("{\"index\":{}}\n" + source + "\n").repeat(count);
    JsonNode response = cluster.getClient(0).post("/" + INDEX + "/_bulk", bulk).requireSuccess();
    assertThat(response.path("errors").asBoolean()).as("errors of the load").isFalse();
  }

  private void addDocuments() {
    RestResponse response =
        cluster
            .getClient(2)
            .post("/" + INDEX + "/_bulk?timeout=5s", "{\"index\":{}}\n{\"stock\":1}\n".repeat(20));
    if (!response.isSuccess()) {
      refusals.add(response.toString());
      return;
    }
    for (JsonNode item : response.parseJson().get("items")) {
      if (item.at("/index/status").asInt() == 201) {
        addedCount.incrementAndGet();
      } else {
        refusals.add(item.at("/index/error/reason").asString());
      }
    }
  }

  /**
   * Waits until {@code nodeCount} nodes hold all copies, each shard up to date in three zones.
   * Health may be yellow, because a coordinator on cores that twelve nodes share counts as slow.
   */
  private void waitUntilSettled(int nodeCount) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    await(nodeCount + " nodes")
        .pollInSameThread()
        .pollInterval(Duration.ofSeconds(1))
        .atMost(STEP_TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status = cluster.getClient(0).get("/_kavra/cluster").parseJson();
              assertThat(status.path("rebalancing").asBoolean(true)).as("%s", status).isFalse();
              assertThat(status.path("nodes"))
                  .as("%s", status)
                  .filteredOn(node -> node.path("reachable").asBoolean())
                  .filteredOn(node -> !node.path("drained").asBoolean())
                  .hasSize(nodeCount);
              assertThat(status.at("/indices/0/shards"))
                  .as("%s", status)
                  .allMatch(shard -> countZones(shard.path("active_replicas")) == ZONE_COUNT);
            });
    CheckedRound.logEvent(
        "%d nodes settled after %s, with columns at %s%% of the limit"
            .formatted(
                nodeCount,
                stopwatch,
                cluster.getLocalCluster().getNodes().stream()
                    .filter(LocalNode::isRunning)
                    .map(FullClusterGrowthIT::measureColumnPercent)
                    .toList()));
  }

  private static long countZones(JsonNode nodeNames) {
    return nodeNames
        .valueStream()
        .map(name -> Integer.parseInt(name.asString().substring("node-".length())) % ZONE_COUNT)
        .distinct()
        .count();
  }

  private static long measureColumnPercent(LocalNode node) {
    Matcher matcher = COLUMN_BYTES.matcher(node.getClient().get("/metrics").body());
    assertThat(matcher.find()).as("%s reports %s", node.getName(), COLUMN_BYTES).isTrue();
    return Math.round(100 * Double.parseDouble(matcher.group(1)) / COLUMN_LIMIT_BYTES);
  }
}
