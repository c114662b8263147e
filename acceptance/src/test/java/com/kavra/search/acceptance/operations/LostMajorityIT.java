package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Recovers a shard and the metadata group from the last of three nodes. */
final class LostMajorityIT {
  @Test
  void lastNodeContinuesAndTheOldMajorityCannotServe(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      LocalNode survivor = cluster.getNode(2);
      RestClient client = survivor.getClient();
      fillIndexAndKillMajority(cluster);
      survivor.stop();
      cluster.getLocalCluster().launchNode(survivor, List.of());
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> client.get("/_ready").status() == 503);

      assertThat(runRecoverCommand(survivor, "wrong")).isEqualTo(1);
      assertThat(client.post("/_kavra/recovery?confirm=wrong", "").status()).isEqualTo(409);
      JsonNode plan = client.get("/_kavra/recovery").requireSuccess();
      assertThat(plan.findValuesAsString("group"))
          .containsExactly("the metadata group", "shard 0 of index [listings]");
      assertThat(runRecoverCommand(survivor, plan.get("confirmation_code").asString())).isZero();
      assertThat(Documents.countBelow(client, "listings", Integer.MAX_VALUE)).isEqualTo(1000);
      Documents.writeRange(client, "listings", 1000, 1100);

      List<LocalNode> oldMajority = List.of(cluster.getNode(0), cluster.getNode(1));
      for (LocalNode node : oldMajority) {
        cluster.getLocalCluster().launchNode(node, List.of());
      }
      for (LocalNode node : oldMajority) {
        int firstCount =
            await()
                .atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .ignoreExceptions()
                .until(
                    () -> Documents.countBelow(node.getClient(), "listings", Integer.MAX_VALUE),
                    _ -> true);
        assertThat(firstCount).isEqualTo(1100);
        assertThat(node.getLogFile()).content().contains("a recovery has expelled it");
      }
      waitUntilRecovered(cluster);
    }
  }

  @Test
  @Tag("long")
  void emptiedNodesReceiveTheIntactCopy(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      LocalNode survivor = cluster.getNode(2);
      fillIndexAndKillMajority(cluster);
      for (LocalNode node : List.of(cluster.getNode(0), cluster.getNode(1))) {
        DurableFiles.deleteRecursively(node.getDataDirectory());
        cluster.getLocalCluster().launchNode(node, List.of("--bootstrap"));
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(
                () ->
                    assertThat(node.getLogFile()).content().contains("rejoining as a new member"));
      }

      String code =
          survivor
              .getClient()
              .get("/_kavra/recovery")
              .requireSuccess()
              .get("confirmation_code")
              .asString();
      assertThat(runRecoverCommand(survivor, code)).isZero();
      waitUntilRecovered(cluster);
      survivor.kill();
      assertThat(Documents.countBelow(cluster.getClient(0), "listings", Integer.MAX_VALUE))
          .isEqualTo(1000);
    }
  }

  @Test
  void indexWithoutAMajorityBecomesDeletable(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings", "{\"settings\":{\"number_of_replicas\":0}}").requireSuccess();
      waitUntilRecovered(cluster);
      cluster.getNode(2).kill();

      String code =
          client.get("/_kavra/recovery").requireSuccess().get("confirmation_code").asString();
      assertThat(runRecoverCommand(cluster.getNode(0), code)).isZero();

      client.delete("/listings").requireSuccess();
    }
  }

  private static void fillIndexAndKillMajority(TestCluster cluster) {
    RestClient client = cluster.getClient(2);
    Documents.writeRange(client, "listings", 0, 1000);
    await()
        .until(
            () ->
                client.get("/_kavra/stats").requireSuccess().at("/replicas/0/documents").asInt()
                    == 1000);
    assertThat(client.get("/_kavra/recovery").requireSuccess().get("groups")).isEmpty();
    cluster.getNode(0).kill();
    cluster.getNode(1).kill();
  }

  private static void waitUntilRecovered(TestCluster cluster) {
    new ClusterProbe(
            cluster.getLocalCluster().getNodes().stream().map(LocalNode::getClient).toList())
        .waitUntilRecovered();
  }

  private static int runRecoverCommand(LocalNode node, String code) {
    return KavraCommand.createCommandLine()
        .execute("recover", "--url", node.getUrl(), "--confirm", code);
  }
}
