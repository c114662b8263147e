package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Rolls a cluster of release 0.3.0 or 0.4.0 to this build, back, and forward again, and finalizes
 * it, while clients write and search, partitions move and snapshots are taken.
 */
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class RollingUpgradeIT {
  private static final int NODE_COUNT = Integer.getInteger("kavra.upgrade.nodes", 3);
  private static final String FINALIZE = "/_kavra/upgrade/finalize";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private MixedCluster cluster;
  private RestClient client;
  private List<String> expectedOutcomes;
  private Map<String, String> expectedAnswers;
  private Release previousRelease;

  /** The newest version that {@link #previousRelease} supports. */
  private FeatureVersion previousVersion;

  private FeatureVersion initialVersion;
  private int snapshotCount;

  @Test
  void clientsNoticeNoStepAndThePreviousReleaseIsRefusedAfterwards(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    runUpgrade(directory, Release.PREVIOUS, Release.PREVIOUS);
  }

  @Test
  @EnabledIfSystemProperty(named = MixedCluster.OLDER_RELEASE_PROPERTY, matches = ".+")
  void olderReleaseRollsDirectly(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    runUpgrade(directory, Release.OLDER, Release.OLDER);
  }

  @Test
  @Tag("long")
  @EnabledIfSystemProperty(named = MixedCluster.OLDER_RELEASE_PROPERTY, matches = ".+")
  void previousReleaseRollsAlthoughItWasNeverFinalized(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    runUpgrade(directory, Release.OLDER, Release.PREVIOUS);
  }

  /**
   * The cluster is created by {@code initialRelease}, and rolled back to {@code rollbackRelease}.
   */
  private void runUpgrade(Path directory, Release initialRelease, Release rollbackRelease)
      throws IOException {
    previousRelease = rollbackRelease;
    try (var mixedCluster = new MixedCluster(directory, NODE_COUNT)) {
      cluster = mixedCluster;
      client = cluster.getClients().getFirst();
      for (LocalNode node : cluster.getNodes()) {
        cluster.launchNode(node, initialRelease);
      }
      cluster.waitUntilGreen();
      if (initialRelease != previousRelease) {
        for (LocalNode node : cluster.getNodes()) {
          node.stop();
          cluster.launchNode(node, previousRelease);
          cluster.waitUntilGreen();
        }
      }
      client
          .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\"backups\"}}")
          .requireSuccess();
      previousVersion = fetchVersion("max_feature_version");
      initialVersion = fetchVersion("feature_version");
      expectedOutcomes = FixedRequests.sendWrites(client);
      expectedAnswers = FixedRequests.sendSearches(client);

      CheckedRound.run(
          cluster.getClients(),
          1,
          directory,
          () -> {
            try (var balancedClient = new BalancedClient(cluster)) {
              for (Release release : List.of(Release.CURRENT, previousRelease, Release.CURRENT)) {
                rollNodes(release, balancedClient);
              }
            }
            finalizeDuringACrash();
          });

      assertThat(expectedOutcomes.getLast())
          .isEqualTo(initialVersion == FeatureVersion.V3 ? "400" : "200");
      assertThat(FixedRequests.writeInferredNumber(client, "19.99")).isEqualTo(200);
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

  private void rollNodes(Release release, BalancedClient balancedClient) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      String snapshotPath = "/_snapshot/backups/step-" + snapshotCount++;
      client.put(snapshotPath, "{\"indices\":\"balanced,faults-1\"}").requireSuccess();
      balancedClient.setExcludedClient(
          release == Release.CURRENT && previousVersion == FeatureVersion.V3
              ? node.getClient()
              : null);
      node.stop();
      cluster.launchNode(node, release);
      cluster.waitUntilGreen();
      balancedClient.setExcludedClient(null);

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
        .contains("[node-1] runs release " + previousVersion.getRelease())
        .doesNotContain("node-0");
    assertThat(fetchUpgrade().get("feature_version").asInt()).isEqualTo(initialVersion.getNumber());
    assertThat(fetchUpgrade().get("min_release").asString()).isEqualTo(initialVersion.getRelease());
    assertThat(client.get("/_cat/nodes?h=name,release").body())
        .contains(
            "node-0 " + FeatureVersion.LATEST.getRelease(),
            "node-1 " + previousVersion.getRelease());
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
    cluster.launchNode(joiner, previousRelease);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(joiner.getLogFile())
                    .content()
                    .contains(
                        previousVersion == FeatureVersion.V3
                            ? "protocol version is 5, expected 3"
                            : "the peer uses feature versions 5 to 5"));
    joiner.kill();
    assertThat(fetchUpgrade().get("nodes")).hasSize(NODE_COUNT);
  }

  private void assertPreviousReleaseCannotStart() throws IOException {
    LocalNode node = cluster.getNodes().getLast();
    node.stop();
    Map<Path, HashCode> hashes = hashFiles(node.getDataDirectory());
    assertThat(cluster.launchNode(node, previousRelease).onExit()).succeedsWithin(TIMEOUT);
    assertThat(node.getLogFile())
        .content()
        .contains("has format version " + FeatureVersion.LATEST.getNumber());
    assertThat(hashFiles(node.getDataDirectory())).isEqualTo(hashes);
  }

  private FeatureVersion fetchVersion(String memberName) {
    return client.get("/_kavra/upgrade").status() == 200
        ? FeatureVersion.fromNumber(fetchUpgrade().get(memberName).asInt())
        : FeatureVersion.IMPLICIT;
  }

  private JsonNode fetchUpgrade() {
    return client.get("/_kavra/upgrade").requireSuccess();
  }

  private static Map<Path, HashCode> hashFiles(Path directory) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    for (Path path : MoreFiles.fileTraverser().breadthFirst(directory)) {
      if (Files.isRegularFile(path)) {
        hashes.put(path, MoreFiles.asByteSource(path).hash(Hashing.crc32c()));
      }
    }
    return hashes;
  }
}
