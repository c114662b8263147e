package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Migrates a killed cluster of the release in {@code previous.release} that used Ratis. */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class RatisUpgradeIT {
  private static final int BATCH_SIZE = 5000;

  /** Writes more than the 32 MiB of log that a replica retains, so that Ratis purges segments. */
  private static final int PADDING_MEBIBYTES = 60;

  private final AtomicInteger acknowledgedCount = new AtomicInteger();

  @Test
  void keepsEveryAcknowledgedWriteWithPurgedLogsAndALaggingNode(@TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(3);
    try {
      PreviousRelease.runClusterCommand(
          "start",
          directory,
          "--base-port=" + basePort,
          "--heap=512m",
          "--set=replication.log=ratis");
      writeAndKill(LocalCluster.find(directory).orElseThrow());
    } finally {
      PreviousRelease.runClusterCommand("stop", directory);
    }
    for (LocalNode node : LocalCluster.find(directory).orElseThrow().getNodes()) {
      Files.writeString(
          node.getConfigFile(),
          Files.readString(node.getConfigFile()).replace("replication.log=ratis", ""));
    }

    try (TestCluster cluster = TestCluster.start(directory, 3, Map.of(), basePort)) {
      cluster.waitUntilGreen();
      int expectedCount = acknowledgedCount.get();
      for (LocalNode node : cluster.getLocalCluster().getNodes()) {
        assertThat(Documents.countBelow(node.getClient(), "listings", expectedCount))
            .isEqualTo(expectedCount);
        assertThat(listRatisSegments(node)).isEmpty();
      }
      cluster.getNode(0).kill();
      writeBatch(cluster.getClient(2));
      assertThat(Documents.countBelow(cluster.getClient(2), "listings", Integer.MAX_VALUE))
          .isEqualTo(expectedCount + BATCH_SIZE);
    }
  }

  private void writeAndKill(LocalCluster cluster) {
    RestClient client = cluster.getNode(0).getClient();
    client
        .put(
            "/listings",
            "{\"mappings\":{\"properties\":{\"padding\":{\"type\":\"keyword\",\"ignore_above\":1}}}}")
        .requireSuccess();
    writeBatch(client);
    for (int i = 0; i < 2 * PADDING_MEBIBYTES; i++) {
      client
          .put("/listings/_doc/padding", "{\"padding\":\"%s\"}".formatted("x".repeat(1 << 19)))
          .requireSuccess();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                listRatisSegments(cluster.getNode(0)).stream()
                    .noneMatch(file -> file.matches(".*/shard-.*/log_0-.*")));
    cluster.getNode(2).kill();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (true) {
                writeBatch(client);
              }
            },
            Thread::startVirtualThread);
    await().atMost(Duration.ofMinutes(1)).until(() -> acknowledgedCount.get() > 5 * BATCH_SIZE);
    cluster.getNodes().forEach(LocalNode::kill);
    await().until(writer::isDone);
    assertThat(listRatisSegments(cluster.getNode(0))).isNotEmpty();
  }

  private void writeBatch(RestClient client) {
    int firstId = acknowledgedCount.get();
    Documents.writeRange(client, "listings", firstId, firstId + BATCH_SIZE);
    acknowledgedCount.addAndGet(BATCH_SIZE);
  }

  private static List<String> listRatisSegments(LocalNode node) {
    try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
      return files.map(Path::toString).filter(file -> file.contains("/current/log_")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
