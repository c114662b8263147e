package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.faults.CheckedRound;
import com.kavra.search.acceptance.upgrade.MixedCluster.Release;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Rolls a cluster of the previous release to this build, back, and forward again, and finalizes it,
 * while clients write and search, partitions move and snapshots are taken.
 */
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class RollingUpgradeIT {
  private static final int NODE_COUNT = Integer.getInteger("kavra.upgrade.nodes", 3);
  private static final String FINALIZE = "/_kavra/upgrade/finalize";
  private static final FeatureVersion PREVIOUS_VERSION = FeatureVersion.MIN_ROLLING;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private MixedCluster cluster;
  private RestClient client;
  private List<String> expectedOutcomes;
  private Map<String, String> expectedAnswers;

  private int snapshotCount;

  @Test
  void clientsNoticeNoStepAndThePreviousReleaseIsRefusedAfterwards(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (var mixedCluster = new MixedCluster(directory, NODE_COUNT)) {
      cluster = mixedCluster;
      client = cluster.getClients().getFirst();
      for (LocalNode node : cluster.getNodes()) {
        cluster.launchNode(node, Release.PREVIOUS);
      }
      cluster.waitUntilGreen();

      client
          .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\"backups\"}}")
          .requireSuccess();

      expectedOutcomes = FixedRequests.sendWrites(client);
      expectedAnswers = FixedRequests.sendSearches(client);

      CheckedRound.run(
          cluster.getClients(),
          1,
          directory,
          () -> {
            try (var _ = new BalancedClient(cluster.getClients())) {
              for (Release release : List.of(Release.CURRENT, Release.PREVIOUS, Release.CURRENT)) {
                rollNodes(release);
              }
            }
            finalizeDuringACrash();
          });

      assertThat(FixedRequests.sendWrites(client)).isEqualTo(expectedOutcomes);
      assertLastSnapshotRestores();
      assertPreviousReleaseCannotJoin();
      assertPreviousReleaseCannotStart();
    }
  }

  @Test
  void bootstrapOnAnEmptiedDiskJoinsThePreviousReleaseAndCanBeRolledBack(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (var mixedCluster = new MixedCluster(directory, 3)) {
      for (LocalNode node : mixedCluster.getNodes()) {
        mixedCluster.launchNode(node, Release.PREVIOUS);
      }
      mixedCluster.waitUntilGreen();
      LocalNode emptied = mixedCluster.getNodes().getLast();
      emptied.getClient().put("/kept/_doc/1", "{}").requireSuccess();
      mixedCluster.waitUntilGreen();
      emptied.kill();
      DurableFiles.deleteRecursively(emptied.getDataDirectory());

      for (Release release : List.of(Release.CURRENT, Release.PREVIOUS)) {
        Process process = mixedCluster.launchNode(emptied, release, /* bootstrap= */ true);
        await(release + " serves the document")
            .atMost(Duration.ofMinutes(1))
            .failFast(release + " exited", () -> !process.isAlive())
            .ignoreExceptions()
            .until(() -> emptied.getClient().get("/kept/_doc/1").status() == 200);
        emptied.kill();
      }
    }
  }

  private void rollNodes(Release release) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      String snapshotPath = "/_snapshot/backups/step-" + snapshotCount++;
      client.put(snapshotPath, "{\"indices\":\"balanced,faults-1\"}").requireSuccess();

      node.stop();
      cluster.launchNode(node, release);
      cluster.waitUntilGreen();

      assertThat(FixedRequests.sendWrites(node.getClient())).isEqualTo(expectedOutcomes);
      for (RestClient coordinator : cluster.getClients()) {
        assertThat(
                Maps.difference(expectedAnswers, FixedRequests.sendSearches(coordinator))
                    .entriesDiffering())
            .isEmpty();
      }
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(client.get(snapshotPath).body()).contains("\"SUCCESS\""));
      if (release == Release.CURRENT && node.index() == 0) {
        assertFinalizationIsRefused();
      }
    }
  }

  private void assertFinalizationIsRefused() {
    RestResponse refusal = client.post(FINALIZE, "");
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.body())
        .contains("[node-1] runs release " + PREVIOUS_VERSION.getRelease())
        .doesNotContain("node-0");
    assertThat(fetchUpgrade().get("feature_version").asInt())
        .isEqualTo(PREVIOUS_VERSION.getNumber());
    assertThat(fetchUpgrade().get("min_release").asString())
        .isEqualTo(PREVIOUS_VERSION.getRelease());
    assertThat(client.get("/_cat/nodes?h=name,release").body())
        .contains(
            "node-0 " + FeatureVersion.LATEST.getRelease(),
            "node-1 " + PREVIOUS_VERSION.getRelease());
    assertThat(client.get("/metrics").body()).contains("kavra_cluster_upgrade_finalized 0.0");
  }

  /**
   * Kills the controller as soon as a node has stored the first step. Nobody repeats the request.
   */
  private void finalizeDuringACrash() throws IOException {
    assertThat(fetchUpgrade().get("next_step").asString()).contains(FINALIZE);
    String controllerName =
        client.get("/_kavra/cluster").requireSuccess().get("controller").asString();
    LocalNode controller =
        cluster.getNodes().stream()
            .filter(node -> node.getName().equals(controllerName))
            .findFirst()
            .orElseThrow();
    var _ = CompletableFuture.runAsync(() -> controller.getClient().post(FINALIZE, ""));
    Path membership = controller.getDataDirectory().resolve("member/membership");
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(TIMEOUT)
        .until(
            () ->
                ByteBuffer.wrap(Files.readAllBytes(membership)).getInt()
                    == FeatureVersion.LATEST.getNumber());
    controller.kill();
    cluster.launchNode(controller, Release.CURRENT);
    cluster.waitUntilGreen();
    await().atMost(TIMEOUT).until(() -> fetchUpgrade().get("finalized").asBoolean());
  }

  private void assertLastSnapshotRestores() {
    client
        .post(
            "/_snapshot/backups/step-%d/_restore?wait_for_completion=true"
                .formatted(snapshotCount - 1),
            "{\"indices\":\"balanced\",\"rename_pattern\":\".+\",\"rename_replacement\":\"copy\"}")
        .requireSuccess();
    assertThat(Documents.countBelow(client, "copy", 10)).isEqualTo(10);
    assertThat(fetchUpgrade().get("pending_indices")).isEmpty();
  }

  private void assertPreviousReleaseCannotJoin() throws IOException {
    LocalNode joiner = cluster.defineNode(NODE_COUNT);
    cluster.launchNode(joiner, Release.PREVIOUS);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(joiner.getLogFile())
                    .content()
                    .contains(
                        "the peer uses feature versions %1$d to %1$d"
                            .formatted(FeatureVersion.LATEST.getNumber())));
    joiner.kill();
    assertThat(fetchUpgrade().get("nodes")).hasSize(NODE_COUNT);
  }

  private void assertPreviousReleaseCannotStart() throws IOException {
    LocalNode node = cluster.getNodes().getLast();
    node.stop();
    Map<Path, HashCode> hashes = MixedCluster.hashFiles(node);
    assertThat(cluster.launchNode(node, Release.PREVIOUS).onExit()).succeedsWithin(TIMEOUT);
    assertThat(node.getLogFile())
        .content()
        .contains("has format version " + FeatureVersion.LATEST.getNumber());
    assertThat(MixedCluster.hashFiles(node)).isEqualTo(hashes);
  }

  private JsonNode fetchUpgrade() {
    return client.get("/_kavra/upgrade").requireSuccess();
  }
}
