package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.storage.GeneratedWrites;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Upgrades a three-node cluster that the release unpacked in {@code previous.release} has written.
 */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class UpgradeIT {
  private static final int DOCUMENT_COUNT = 100_000;
  private static final int LARGE_DOCUMENT_COUNT = 400;

  @ParameterizedTest(name = "killed during a move: {0}")
  @ValueSource(booleans = {false, true})
  void upgradedClusterKeepsItsDataAndCanBeBackedUpAndGrown(
      boolean isKilled, @TempDir Path directory) throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    int basePort = TestCluster.findBasePort(3);
    JsonNode definition;
    try {
      PreviousRelease.runClusterCommand(
          "start", clusterDirectory, "--base-port", "" + basePort, "--heap", "1g");
      LocalCluster previous = LocalCluster.find(clusterDirectory).orElseThrow();
      RestClient client = previous.getNode(0).getClient();
      definition = fillIndex(client);
      if (isKilled) {
        int owner =
            client
                .get("/_kavra/cluster")
                .requireSuccess()
                .at("/indices/0/generations/0/shards_by_slot/0")
                .asInt();
        client
            .post(
                "/_kavra/listings/move",
                "{\"generation\":0,\"slot\":0,\"target_shard\":%d}".formatted(1 - owner))
            .requireSuccess();
        previous.getNodes().forEach(LocalNode::kill);
      }
    } finally {
      PreviousRelease.runClusterCommand("stop", clusterDirectory);
    }
    for (LocalNode node : LocalCluster.find(clusterDirectory).orElseThrow().getNodes()) {
      Files.writeString(
          node.getConfigFile(),
          "\npath.repo=" + directory.resolve("backups"),
          StandardOpenOption.APPEND);
    }

    try (TestCluster cluster =
        TestCluster.start(
            clusterDirectory,
            3,
            Map.of("path.repo", directory.resolve("backups").toString()),
            basePort)) {
      RestClient client = cluster.getClient(1);
      assertThat(client.get("/listings").requireSuccess()).isEqualTo(definition);
      assertDocumentsKept(client, "live");
      client
          .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\".\"}}")
          .requireSuccess();
      client.put("/_snapshot/backups/first?wait_for_completion=true", "").requireSuccess();
      cluster.getLocalCluster().add(1);
      client
          .post(
              "/_snapshot/backups/first/_restore?wait_for_completion=true",
              "{\"rename_pattern\":\".+\",\"rename_replacement\":\"copy\",\"include_aliases\":false}")
          .requireSuccess();
      await()
          .atMost(Duration.ofMinutes(3))
          .until(
              () -> !client.get("/_kavra/cluster").requireSuccess().get("rebalancing").asBoolean());
      assertDocumentsKept(cluster.getClient(3), "copy");
      assertDocumentsKept(cluster.getClient(3), "live");
      Documents.writeRange(client, "live", 0, 100);
      assertThat(Documents.countBelow(client, "live", Integer.MAX_VALUE)).isEqualTo(DOCUMENT_COUNT);
    }
  }

  @Test
  void replicasWithDifferentCheckpointsDeferTheSameWrites(@TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(3);
    try {
      PreviousRelease.runClusterCommand(
          "start", directory, "--base-port", "" + basePort, "--heap", "1g");
      LocalCluster previous = LocalCluster.find(directory).orElseThrow();
      writeLargeDocuments(
          previous.getNode(0).getClient(),
          "index",
          "{\"title\":\"%s\",\"stock\":1}".formatted("word ".repeat(4_000)));
      Thread.sleep(Duration.ofSeconds(1));
      previous.getNode(2).kill();
      // The other replicas write a checkpoint after 10 idle seconds.
      Thread.sleep(Duration.ofSeconds(14));
    } finally {
      PreviousRelease.runClusterCommand("stop", directory);
    }

    try (TestCluster cluster = TestCluster.start(directory, 3, Map.of(), basePort)) {
      cluster.waitUntilGreen();
      writeLargeDocuments(
          cluster.getClient(0), "update", "{\"doc\":{\"stock\":2},\"detect_noop\":false}");

      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        JsonNode response =
            cluster
                .getClient(nodeIndex)
                .get("/listings/_search?version=true&_source=false&size=" + LARGE_DOCUMENT_COUNT)
                .requireSuccess();
        assertThat(response.findValues("_version"))
            .extracting(JsonNode::asInt)
            .hasSize(LARGE_DOCUMENT_COUNT)
            .containsOnly(2);
      }
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyReplicaKeepsTheOutcomesOfGeneratedWrites(long seed, @TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(3);
    GeneratedWrites writes;
    try {
      PreviousRelease.runClusterCommand(
          "start", directory, "--base-port", "" + basePort, "--heap", "256m");
      LocalCluster previous = LocalCluster.find(directory).orElseThrow();
      writes = GeneratedWrites.sendWrites(previous.getNode(0).getClient(), seed);
      previous.getNode(2).kill();
    } finally {
      PreviousRelease.runClusterCommand("stop", directory);
    }

    try (TestCluster cluster = TestCluster.start(directory, 3, Map.of(), basePort)) {
      cluster.waitUntilGreen();
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        writes.assertSameAnswers(cluster.getNode(nodeIndex));
      }
    }
  }

  private static void writeLargeDocuments(RestClient client, String action, String body) {
    String bulk =
        IntStream.range(0, LARGE_DOCUMENT_COUNT)
            .mapToObj(id -> "{\"%s\":{\"_id\":\"%d\"}}\n%s\n".formatted(action, id, body))
            .collect(Collectors.joining());
    assertThat(client.post("/listings/_bulk", bulk).requireSuccess().get("errors").asBoolean())
        .isFalse();
  }

  /** Returns the definition of the index. */
  private static JsonNode fillIndex(RestClient client) {
    client
        .put(
            "/listings",
            "{\"settings\":{\"number_of_shards\":2,\"partitions_per_generation\":8},\"aliases\":{\"live\":{}}}")
        .requireSuccess();
    for (int id = 0; id < DOCUMENT_COUNT; id += 10_000) {
      if (id == DOCUMENT_COUNT - 10_000) {
        client.post("/_kavra/listings/rollover", "").requireSuccess();
      }
      Documents.writeRange(client, "listings", id, id + 10_000);
    }
    client.delete("/listings/_doc/5").requireSuccess();
    client.post("/listings/_update/7", "{\"doc\":{\"price\":-1}}").requireSuccess();
    return client.get("/listings").requireSuccess();
  }

  private static void assertDocumentsKept(RestClient client, String index) {
    assertThat(Documents.countBelow(client, index, Integer.MAX_VALUE))
        .isEqualTo(DOCUMENT_COUNT - 1);
    assertThat(Documents.countBelow(client, index, 0)).isEqualTo(1);
    assertThat(client.get("/" + index + "/_doc/7").requireSuccess().get("_version").asInt())
        .isEqualTo(2);
  }
}
