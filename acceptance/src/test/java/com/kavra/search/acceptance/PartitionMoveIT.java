package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Manual moves and rollovers on node processes, while clients write and count. */
final class PartitionMoveIT {
  private static final int NODE_COUNT = 4;
  private static final int SLOT_COUNT = 2;
  private static final int STATIC_DOCUMENT_COUNT = 100;

  @Test
  void clientsSeeNoErrorAndNoWrongCountDuringMovesAndRollovers(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT)) {
      List<RestClient> clients =
          IntStream.range(0, NODE_COUNT).mapToObj(cluster::getClient).toList();
      RestClient client = clients.getFirst();
      createIndex(client);
      cluster.waitUntilGreen();

      CounterWorkload workload = new CounterWorkload("listings", clients, 8);
      try (workload) {
        for (int round = 0; round < 6; round++) {
          workload.waitForAcknowledgements(50);
          if (round % 3 == 0) {
            client.post("/_kavra/listings/rollover", "").requireSuccess();
          }
          moveWhileCounting(clients, round % SLOT_COUNT);
        }
      }

      assertThat(workload.getErrors()).isEmpty();
      client
          .post(
              "/_bulk",
              createBulk("{\"delete\":{\"_index\":\"listings\",\"_id\":\"static-%d\"}}\n"))
          .requireSuccess();
      clients.forEach(workload::assertStoredDocumentsMatch);
    }
  }

  @Test
  void moveDoesNotIndexAFieldThatWasMappedAfterItsDocument(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, 2, Map.of("replication.copy_mb_per_second", "1"))) {
      RestClient client = cluster.getClient(0);
      client
          .put(
              "/listings",
              """
              {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "partitions_per_generation": 1},
               "mappings": {"dynamic": false}}
              """)
          .requireSuccess();
      cluster.waitUntilGreen();
      client.put("/listings/_doc/copied", createRandomDocument(8_000_000)).requireSuccess();
      int target = 1 - getOwner(client);
      startThrottledMove(client, target);
      client.put("/listings/_doc/early", "{\"color\": \"red\"}").requireSuccess();
      client
          .put("/listings/_mapping", "{\"properties\": {\"color\": {\"type\": \"keyword\"}}}")
          .requireSuccess();
      client.put("/listings/_doc/late", "{\"color\": \"red\"}").requireSuccess();

      waitUntilMovesEnd(client);
      assertThat(countRedDocuments(client)).isOne();

      startThrottledMove(client, target);
      waitUntilMovesEnd(client);
      assertThat(getOwner(client)).isEqualTo(target);
      assertThat(countRedDocuments(client)).isOne();
    }
  }

  private static int getOwner(RestClient client) {
    return client
        .get("/_kavra/cluster")
        .requireSuccess()
        .at("/indices/0/generations/0/shards_by_slot/0")
        .asInt();
  }

  /** Returns once the copy has begun. */
  private static void startThrottledMove(RestClient client, int target) {
    client
        .post(
            "/_kavra/listings/move",
            "{\"generation\":0,\"slot\":0,\"target_shard\":%d}".formatted(target))
        .requireSuccess();
    await()
        .until(
            () ->
                client.get("/_kavra/moves").requireSuccess().at("/moves/0/copied_bytes").asLong(0)
                    > 0);
  }

  private static void waitUntilMovesEnd(RestClient client) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> client.get("/_kavra/moves").requireSuccess().get("moves").isEmpty());
  }

  private static int countRedDocuments(RestClient client) {
    return client.get("/listings/_count?q=color:red").requireSuccess().get("count").asInt();
  }

  /** A changed document must fit a log entry, so no update may grow it past the limit. */
  @Test
  void largestDocumentCanChangeDuringAMove(@TempDir Path directory) throws IOException {
    try (TestCluster cluster =
        TestCluster.start(directory, 2, Map.of("replication.copy_mb_per_second", "1"))) {
      RestClient client = cluster.getClient(0);
      client
          .put(
              "/listings",
              """
          {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "partitions_per_generation": 1},
           "mappings": {"dynamic": false}}
          """)
          .requireSuccess();
      cluster.waitUntilGreen();
      // The throttle makes the copy of this document take several seconds.
      client.put("/listings/_doc/copied", createRandomDocument(8_000_000)).requireSuccess();
      int source = getOwner(client);
      startThrottledMove(client, 1 - source);

      client.put("/listings/_doc/changed", createRandomDocument(15_000_000)).requireSuccess();

      String addition = "{\"doc\":{\"more\":%s}}".formatted(createRandomDocument(2_000_000));
      assertThat(client.post("/listings/_update/changed", addition).status()).isEqualTo(413);

      waitUntilMovesEnd(client);
      assertThat(getOwner(client)).isEqualTo(1 - source);
      assertThat(client.get("/listings/_count").requireSuccess().get("count").asInt()).isEqualTo(2);
    }
  }

  private static String createRandomDocument(int characterCount) {
    byte[] content = new byte[characterCount / 4 * 3];
    new Random(characterCount).nextBytes(content);
    return "{\"content\":\"" + Base64.getEncoder().encodeToString(content) + "\"}";
  }

  private static void createIndex(RestClient client) {
    client
        .put(
            "/listings",
            """
        {"settings": {"number_of_shards": 2, "partitions_per_generation": %d},
         "mappings": {"properties": {"title": {"type": "text"}, "counter": {"type": "long"}}}}
        """
                .formatted(SLOT_COUNT))
        .requireSuccess();
    client
        .post(
            "/_bulk",
            createBulk(
                "{\"index\":{\"_index\":\"listings\",\"_id\":\"static-%d\"}}\n{\"title\":\"static\"}\n"))
        .requireSuccess();
  }

  private static String createBulk(String itemTemplate) {
    return IntStream.range(0, STATIC_DOCUMENT_COUNT)
        .mapToObj(itemTemplate::formatted)
        .collect(Collectors.joining());
  }

  /** Moves the oldest partition of {@code slot} to another shard. */
  private static void moveWhileCounting(List<RestClient> clients, int slot) {
    RestClient client = clients.getFirst();
    String ownerPath = "/indices/0/generations/0/shards_by_slot/" + slot;
    int target =
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> tryStartMove(client, slot, ownerPath), OptionalInt::isPresent)
            .getAsInt();

    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              for (RestClient reader : clients) {
                JsonNode count =
                    reader
                        .post("/listings/_count", "{\"query\":{\"match\":{\"title\":\"static\"}}}")
                        .requireSuccess();
                assertThat(count.get("count").asInt()).isEqualTo(STATIC_DOCUMENT_COUNT);
              }
              return client.get("/_kavra/cluster").requireSuccess().at(ownerPath).asInt() == target;
            });
  }

  /** Returns the target, or nothing if the planner is moving the partition or has just moved it. */
  private static OptionalInt tryStartMove(RestClient client, int slot, String ownerPath) {
    JsonNode status = client.get("/_kavra/cluster").requireSuccess();
    int target =
        status
            .at("/indices/0/shards")
            .valueStream()
            .mapToInt(shard -> shard.get("id").asInt())
            .filter(id -> id != status.at(ownerPath).asInt())
            .findFirst()
            .orElseThrow();
    RestResponse response =
        client.post(
            "/_kavra/listings/move",
            "{\"generation\":0,\"slot\":%d,\"target_shard\":%d}".formatted(slot, target));
    assertThat(response.status()).as(response.body()).isIn(200, 400, 409);
    return response.isSuccess() ? OptionalInt.of(target) : OptionalInt.empty();
  }
}
