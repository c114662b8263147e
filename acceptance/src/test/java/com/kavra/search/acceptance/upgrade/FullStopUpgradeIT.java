package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.HashCode;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.upgrade.MixedCluster.Release;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Upgrades killed clusters below feature version 5, which cannot be rolled to this build. */
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
@EnabledIfSystemProperty(named = PreviousRelease.OLDER_PROPERTY, matches = ".+")
final class FullStopUpgradeIT {
  private static final String INDEX = "listings";
  private static final int BATCH_SIZE = 200;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private MixedCluster cluster;
  private RestClient client;
  private int documentCount;

  @BeforeEach
  void startOlderRelease(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster = new MixedCluster(directory, 3);
    client = cluster.getClients().getFirst();
    launchNodes(cluster.getNodes(), Release.OLDER);
    cluster.waitUntilGreen();
    client.put("/" + INDEX, "{\"settings\":{\"number_of_shards\":2}}").requireSuccess();
    writeBatch();
    cluster.waitUntilGreen();
  }

  @AfterEach
  void stopNodes() {
    cluster.close();
  }

  @Test
  void olderReleaseMovesToVersion5ByItself() throws IOException {
    LocalNode lastNode = cluster.getNodes().getLast();
    lastNode.kill();
    writeBatch();
    assertNodeExitsWithoutChanges(lastNode);
    LocalNode emptyNode = cluster.defineNode(3);
    assertThat(cluster.launchNode(emptyNode, Release.CURRENT).onExit()).succeedsWithin(TIMEOUT);
    assertThat(emptyNode.getDataDirectory()).doesNotExist();

    cluster.getNodes().forEach(LocalNode::kill);
    launchNodes(cluster.getNodes(), Release.CURRENT);

    assertClusterReachesVersion5();
    client.post("/_kavra/upgrade/finalize", "").requireSuccess();
    writeBatch();
  }

  @Test
  void unfinalizedPreviousReleaseServesWithoutAMemberUntilThatRunsThisBuild() throws IOException {
    cluster.getNodes().forEach(LocalNode::kill);
    launchNodes(cluster.getNodes(), Release.PREVIOUS);
    cluster.waitUntilGreen();
    writeBatch();
    int initialVersion = fetchUpgrade().get("feature_version").asInt();
    assertThat(initialVersion).isLessThan(5);
    LocalNode lastNode = cluster.getNodes().getLast();
    lastNode.kill();
    assertNodeExitsWithoutChanges(lastNode);

    cluster.getNodes().forEach(LocalNode::kill);
    launchNodes(cluster.getNodes().subList(0, 2), Release.CURRENT);
    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> assertDocumentsKept(client));
    writeBatch();
    cluster.launchNode(lastNode, Release.PREVIOUS);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(lastNode.getLogFile())
                    .content()
                    .contains("the peer uses feature versions 6 to 6"));
    writeBatch();
    JsonNode status = fetchUpgrade();
    assertThat(status.get("feature_version").asInt()).isEqualTo(initialVersion);
    assertThat(status.get("rollback_possible").asBoolean()).isFalse();
    assertThat(status.get("next_step").asString()).contains(lastNode.getName());

    lastNode.kill();
    cluster.launchNode(lastNode, Release.CURRENT);
    assertClusterReachesVersion5();
  }

  /** No disk of a release before 0.5.0 can be proven current, so the voters wait for the third. */
  @Test
  void recoveryKeepsEveryWriteIfAMemberOfTheOlderReleaseNeverReturns() throws IOException {
    cluster.getNodes().get(1).kill();
    writeBatch();
    cluster.getNodes().forEach(LocalNode::kill);

    launchNodes(cluster.getNodes().subList(0, 2), Release.CURRENT);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.getNodes().subList(0, 2))
                    .allSatisfy(
                        node ->
                            assertThat(node.getLogFile())
                                .content()
                                .contains("withholds its vote")));
    String code =
        client.get("/_kavra/recovery").requireSuccess().get("confirmation_code").asString();
    client.withTimeout(TIMEOUT).post("/_kavra/recovery?confirm=" + code, "").requireSuccess();

    await().atMost(TIMEOUT).until(() -> fetchUpgrade().get("feature_version").asInt() == 5);
    cluster.getClients().subList(0, 2).forEach(this::assertDocumentsKept);
    writeBatch();
  }

  private void assertNodeExitsWithoutChanges(LocalNode node) throws IOException {
    Map<Path, HashCode> hashes = MixedCluster.hashFiles(node);

    assertThat(cluster.launchNode(node, Release.CURRENT).onExit())
        .succeedsWithin(TIMEOUT)
        .matches(process -> process.exitValue() != 0);

    assertThat(node.getLogFile()).content().contains("run an earlier release");
    assertThat(MixedCluster.hashFiles(node)).isEqualTo(hashes);
  }

  private void assertClusterReachesVersion5() {
    cluster.waitUntilGreen();
    await().atMost(TIMEOUT).until(() -> fetchUpgrade().get("feature_version").asInt() == 5);
    assertThat(fetchUpgrade().get("finalized").asBoolean()).isFalse();
    cluster.getClients().forEach(this::assertDocumentsKept);
    writeBatch();
  }

  private void launchNodes(List<LocalNode> nodes, Release release) throws IOException {
    for (LocalNode node : nodes) {
      cluster.launchNode(node, release);
    }
  }

  private void writeBatch() {
    Documents.writeRange(client, INDEX, documentCount, documentCount + BATCH_SIZE);
    documentCount += BATCH_SIZE;
    assertDocumentsKept(client);
  }

  private void assertDocumentsKept(RestClient coordinator) {
    assertThat(Documents.countBelow(coordinator, INDEX, Integer.MAX_VALUE))
        .isEqualTo(documentCount);
  }

  private JsonNode fetchUpgrade() {
    return client.get("/_kavra/upgrade").requireSuccess();
  }
}
