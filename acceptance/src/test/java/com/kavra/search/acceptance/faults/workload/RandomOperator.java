package com.kavra.search.acceptance.faults.workload;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Starts moves, aborts some, rolls over and adds fields. Any of these may fail during a fault.
 * Confined to one thread.
 */
final class RandomOperator {
  static final int SLOT_COUNT = 12;

  private final List<RestClient> clients;
  private final String indexName;
  private final RandomGenerator random;
  private final VoterLimit voterLimit;
  private int moveCount;
  private int abortCount;
  private int rolloverCount;
  private int addedFieldCount;
  private int replicaCountChangeCount;

  RandomOperator(
      List<RestClient> clients, String indexName, RandomGenerator random, VoterLimit voterLimit) {
    this.voterLimit = voterLimit;
    this.clients = clients;
    this.indexName = indexName;
    this.random = random;
  }

  void runStep() {
    RestClient client = chooseElement(clients);
    try {
      switch (random.nextInt(24)) {
        case 0, 1 ->
            rolloverCount += countSuccess(client.post("/_kavra/" + indexName + "/rollover", ""));
        case 2 -> addField(client);
        case 23 -> changeReplicaCount(client);
        default -> startMove(client);
      }
    } catch (UncheckedIOException _) {
      // The node is down or paused; the next step chooses again.
    }
  }

  /** Returns the number of operations that the cluster accepted. */
  String summarize() {
    return "%d moves, %d aborts, %d rollovers, %d mapping changes, %d replica count changes"
        .formatted(moveCount, abortCount, rolloverCount, addedFieldCount, replicaCountChangeCount);
  }

  /** Adds or removes copies. One node is spare, so that the copies fit during a drain. */
  private void changeReplicaCount(RestClient client) {
    String settings = voterLimit.createSettings(random.nextInt(2, Math.max(3, clients.size() - 1)));
    replicaCountChangeCount += countSuccess(client.put("/" + indexName + "/_settings", settings));
  }

  private void addField(RestClient client) {
    String mapping =
        "{\"properties\":{\"added_%d\":{\"type\":\"long\"}}}".formatted(addedFieldCount);
    addedFieldCount += countSuccess(client.put("/" + indexName + "/_mapping", mapping));
  }

  private void startMove(RestClient client) {
    for (JsonNode index : client.get("/_kavra/cluster").parseJson().path("indices")) {
      if (!index.path("name").asString().equals(indexName)) {
        continue;
      }
      String body =
          "{\"generation\":%s,\"slot\":%d,\"target_shard\":%s}"
              .formatted(
                  chooseElement(index.get("generations").valueStream().toList()).get("number"),
                  random.nextInt(SLOT_COUNT),
                  chooseElement(index.get("shards").valueStream().toList()).get("id"));
      RestResponse response = client.post("/_kavra/" + indexName + "/move", body);
      moveCount += countSuccess(response);
      if (response.isSuccess() && random.nextInt(5) == 0) {
        abortCount +=
            countSuccess(client.delete("/_kavra/moves/" + response.parseJson().get("id")));
      }
    }
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static int countSuccess(RestResponse response) {
    return response.isSuccess() ? 1 : 0;
  }
}
