package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.DocumentIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Freshness, durability and refusal on six node processes and indices of two shards. */
final class ReplicatedClusterIT {
  private static final int NODE_COUNT = 6;
  private static final String INDEX_DEFINITION =
      """
      {"settings": {"number_of_shards": 2},
       "mappings": {"properties": {"title": {"type": "text"}, "counter": {"type": "long"}}}}
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void restoreCluster() throws IOException {
    startAllNodes();
    cluster.getClient(0).delete("/listings").requireSuccess();
  }

  @BeforeEach
  void createIndex() {
    cluster.getClient(0).put("/listings", INDEX_DEFINITION).requireSuccess();
    cluster.waitUntilGreen();
    assertThat(fetchShards()).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void writeThroughOneNodeIsSeenAtOnceThroughEveryOther() {
    for (int value = 1; value <= 10 * NODE_COUNT; value++) {
      String id = "listing-" + value % 7;
      String source = "{\"title\":\"word%d\",\"counter\":%d}".formatted(value, value);
      cluster.getClient(value % NODE_COUNT).put("/listings/_doc/" + id, source).requireSuccess();

      for (RestClient reader : getClients()) {
        JsonNode hits =
            reader
                .post(
                    "/listings/_search",
                    "{\"query\":{\"match\":{\"title\":\"word%d\"}}}".formatted(value))
                .requireSuccess()
                .at("/hits/hits");
        assertThat(hits)
            .singleElement()
            .satisfies(hit -> assertThat(hit.get("_id").asString()).isEqualTo(id));
        assertThat(
                reader.get("/listings/_doc/" + id).requireSuccess().at("/_source/counter").asInt())
            .isEqualTo(value);
        assertThat(reader.get("/listings/_count").requireSuccess().get("count").asInt())
            .isEqualTo(Math.min(value, 7));
      }
    }
  }

  @Test
  void killingEachNodeInTurnUnderLoadLosesNoAcknowledgedWrite() throws IOException {
    CounterWorkload workload = new CounterWorkload("listings", getClients(), 8);
    try (workload) {
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        workload.waitForAcknowledgements(100);
        cluster.getNode(nodeIndex).kill();
        workload.waitForAcknowledgements(100);
        startAllNodes();
      }
    }

    getClients().forEach(workload::assertStoredDocumentsMatch);
  }

  @Test
  void killingAllNodesUnderLoadLosesNoAcknowledgedWrite() throws IOException {
    CounterWorkload workload = new CounterWorkload("listings", getClients(), 8);
    try (workload) {
      workload.waitForAcknowledgements(1000);
      cluster.killAll();
    }
    startAllNodes();

    getClients().forEach(workload::assertStoredDocumentsMatch);
  }

  @Test
  void shardWithoutMajorityRefusesWritesAndFailsSearchesRetryably() throws IOException {
    JsonNode shard = fetchShards().get(0);
    String id = findIdOnShard(shard.get("id").asInt());
    cluster.getClient(0).put("/listings/_doc/" + id, "{\"counter\":0}").requireSuccess();
    List<LocalNode> replicas =
        shard.get("replicas").valueStream().map(name -> findNode(name.asString())).toList();
    LocalNode leader = findNode(shard.get("leader").asString());
    replicas.stream().filter(node -> !node.equals(leader)).forEach(LocalNode::kill);

    // The first write can reach the log before the leader notices; the second cannot.
    int firstStatus =
        leader.getClient().put("/listings/_doc/" + id + "?timeout=4s", "{\"counter\":1}").status();
    int secondStatus =
        leader.getClient().put("/listings/_doc/" + id + "?timeout=1s", "{\"counter\":2}").status();
    int searchStatus = leader.getClient().post("/listings/_search?timeout=2s", "{}").status();
    startAllNodes();

    assertThat(firstStatus).isIn(500, 503);
    assertThat(secondStatus).isEqualTo(503);
    assertThat(searchStatus).isEqualTo(503);
    int storedValue =
        leader
            .getClient()
            .get("/listings/_doc/" + id)
            .requireSuccess()
            .at("/_source/counter")
            .asInt();
    assertThat(storedValue).isIn(firstStatus == 500 ? List.of(0, 1) : List.of(0));
  }

  private static void startAllNodes() throws IOException {
    cluster.getLocalCluster().start(NODE_COUNT);
    cluster.waitUntilGreen();
  }

  private static List<RestClient> getClients() {
    return IntStream.range(0, NODE_COUNT).mapToObj(cluster::getClient).toList();
  }

  private static LocalNode findNode(String name) {
    return cluster.getLocalCluster().getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static JsonNode fetchIndex() {
    return cluster.getClient(0).get("/_kavra/cluster").requireSuccess().at("/indices/0");
  }

  private static JsonNode fetchShards() {
    return fetchIndex().get("shards");
  }

  private static String findIdOnShard(int shardId) {
    JsonNode shardsBySlot = fetchIndex().at("/generations/0/shards_by_slot");
    return IntStream.range(0, 1000)
        .mapToObj(Integer::toString)
        .filter(
            id ->
                shardsBySlot
                        .get(
                            DocumentIds.computeSlot(
                                DocumentIds.computeHash(id), shardsBySlot.size()))
                        .asInt()
                    == shardId)
        .findFirst()
        .orElseThrow();
  }
}
