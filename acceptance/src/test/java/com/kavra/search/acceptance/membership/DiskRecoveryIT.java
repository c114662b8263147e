package com.kavra.search.acceptance.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.faults.inject.DataDirectories;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node process returns with an emptied, rolled-back or corrupt disk, with no operator step (I11).
 */
final class DiskRecoveryIT {
  private static final int NODE_COUNT = 3;
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(60);

  private int documentCount;

  @Test
  void everyNodeInTurnLosesItsDiskAndNoDocumentIsLost(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(
            directory.resolve("cluster"), NODE_COUNT, Map.of("cluster.rebalance_delay", "200ms"))) {
      addDocuments(cluster.getClient(0));
      cluster.waitUntilGreen();

      LocalNode emptied = cluster.getNode(0);
      emptied.kill();
      DurableFiles.deleteRecursively(emptied.getDataDirectory());
      assertRejoinsAsNewMember(cluster, emptied);

      LocalNode rolledBack = cluster.getNode(1);
      rolledBack.kill();
      DataDirectories.copy(rolledBack.getDataDirectory(), directory.resolve("backup"));
      cluster.getLocalCluster().startNodes(List.of(rolledBack));
      cluster.waitUntilGreen();
      addDocuments(rolledBack.getClient());
      rolledBack.kill();
      DurableFiles.deleteRecursively(rolledBack.getDataDirectory());
      Files.move(directory.resolve("backup"), rolledBack.getDataDirectory());
      assertRejoinsAsNewMember(cluster, rolledBack);

      LocalNode corrupt = cluster.getNode(2);
      corrupt.stop();
      damageCheckpoints(corrupt.getDataDirectory());
      List<String> memberIds = fetchMemberIds(cluster.getClient(0), corrupt);
      cluster.getLocalCluster().startNodes(List.of(corrupt));
      cluster.waitUntilGreen();
      assertThat(fetchMemberIds(cluster.getClient(0), corrupt)).isEqualTo(memberIds);
      assertHasAllDocuments(corrupt);
    }
  }

  private void assertRejoinsAsNewMember(TestCluster cluster, LocalNode node) throws IOException {
    RestClient otherClient = cluster.getClient((node.index() + 1) % NODE_COUNT);
    List<String> oldIds = fetchMemberIds(otherClient, node);
    addDocuments(otherClient);

    cluster.getLocalCluster().startNodes(List.of(node));
    await()
        .atMost(REPLACEMENT_TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(fetchMemberIds(otherClient, node))
                    .hasSize(1)
                    .doesNotContainAnyElementsOf(oldIds));
    cluster.waitUntilGreen();

    assertHasAllDocuments(node);
  }

  private void assertHasAllDocuments(LocalNode node) {
    assertThat(node.getClient().get("/listings/_count").requireSuccess().path("count").asInt())
        .isEqualTo(documentCount);
  }

  private void addDocuments(RestClient client) {
    for (int i = 0; i < 10; i++) {
      client
          .put("/listings/_create/" + documentCount++, "{\"title\":\"red shoe\"}")
          .requireSuccess();
    }
  }

  private static List<String> fetchMemberIds(RestClient client, LocalNode node) {
    return client
        .get("/_kavra/cluster")
        .requireSuccess()
        .path("nodes")
        .valueStream()
        .filter(member -> member.path("name").asString().equals(node.getName()))
        .map(member -> member.path("id").asString())
        .toList();
  }

  private static void damageCheckpoints(Path dataDirectory) throws IOException {
    for (Path path : listTree(dataDirectory)) {
      if (path.toString().contains("/checkpoints/") && Files.isRegularFile(path)) {
        byte[] content = Files.readAllBytes(path);
        content[content.length / 2] ^= 1;
        Files.write(path, content);
      }
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
