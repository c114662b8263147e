package com.kavra.search.acceptance.faults.inject;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.testing.DiskCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Scripted file faults on three node processes with one shard. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class DiskFaultIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private ProxiedCluster cluster;
  private LocalNode leader;
  private LocalNode follower;
  private LocalNode otherFollower;
  private int documentCount;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    cluster =
        new ProxiedCluster(
            directory, 3, /* dedicatedNodeCount= */ 0, List.of("cluster.rebalance_delay=200ms"));
    cluster.start();
    otherFollower = cluster.getNodes().getFirst();
    addDocuments();
    waitForHealth("green");
    String leaderName = fetchLeaderName();
    List<LocalNode> nodes =
        cluster.getNodes().stream()
            .sorted(Comparator.comparing(node -> !node.getName().equals(leaderName)))
            .toList();
    leader = nodes.get(0);
    follower = nodes.get(1);
    otherFollower = nodes.get(2);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void newReplicaAvoidsTheLeadersDamagedCheckpointAndTheLeaderRecovers() throws IOException {
    // More than the log keeps, so that the new replica needs a checkpoint.
    String document = "{\"padding\":\"%s\"}".formatted(".".repeat(1 << 20));
    for (int i = 0; i < 80; i++) {
      leader.getClient().put("/listings/_doc/0", document).requireSuccess();
    }
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                listShardFiles(leader, "log").stream()
                    .noneMatch(file -> file.toString().endsWith("00001.log")));
    DataDirectories.corruptRandomFile(
        getShardDirectory(leader).resolve("checkpoints"), new SplittableRandom(1));
    cluster.kill(List.of(follower));
    DataDirectories.delete(follower.getDataDirectory());

    cluster.startStoppedNodes();

    assertEveryNodeRecovers();
    assertThat(leader.getLogFile()).content().contains("Restoring the checkpoint");
  }

  @Test
  void followerWhoseLastEntryIsDamagedCatchesUpUnderTheSameLeader() throws IOException {
    addDocuments();
    Path segment = listShardFiles(follower, "log").getFirst();
    byte[] marker = "lastentry".getBytes(UTF_8);
    leader.getClient().put("/listings/_doc/0", "{\"title\":\"lastentry\"}").requireSuccess();
    assertHasAllDocuments(follower);
    waitForHealth("green");
    cluster.kill(List.of(follower));
    byte[] content = Files.readAllBytes(segment);
    content[Bytes.indexOf(content, marker)] ^= 1;
    Files.write(segment, content);

    cluster.startStoppedNodes();

    assertEveryNodeRecovers();
    assertThat(fetchLeaderName()).isEqualTo(leader.getName());
  }

  @Test
  void leaderWithAHungDiskHandsOver() throws IOException {
    cluster.sendDiskCommand(leader, DiskCommand.BLOCK_WRITES, "");
    addDocuments();

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> !fetchLeaderName().equals(leader.getName()));
    addDocuments();
    waitForHealth("yellow");

    cluster.sendDiskCommand(leader, DiskCommand.RESUME_WRITES, "");
    assertEveryNodeRecovers();
  }

  private void assertEveryNodeRecovers() {
    addDocuments();
    new ClusterProbe(cluster.getClients()).waitUntilRecovered();
    for (LocalNode node : cluster.getNodes()) {
      assertHasAllDocuments(node);
      assertThat(node.getLogFile()).content().doesNotContain("Giving up the identity");
    }
  }

  private void assertHasAllDocuments(LocalNode node) {
    assertThat(node.getClient().get("/listings/_count").requireSuccess().path("count").asInt())
        .isEqualTo(documentCount);
  }

  private void addDocuments() {
    for (int i = 0; i < 10; i++) {
      otherFollower
          .getClient()
          .put("/listings/_create/" + documentCount++, "{\"title\":\"red shoe\"}")
          .requireSuccess();
    }
  }

  private void waitForHealth(String expected) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(fetchStatus().path("health").asString()).isEqualTo(expected));
  }

  private String fetchLeaderName() {
    return fetchStatus().requiredAt("/indices/0/shards/0/leader").asString();
  }

  private JsonNode fetchStatus() {
    return otherFollower.getClient().get("/_kavra/cluster").requireSuccess();
  }

  private static Path getShardDirectory(LocalNode node) {
    return node.getDataDirectory().resolve("member/groups/shard-0");
  }

  private static List<Path> listShardFiles(LocalNode node, String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(getShardDirectory(node).resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
