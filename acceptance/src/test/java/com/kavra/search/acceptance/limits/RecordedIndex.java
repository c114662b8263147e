package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * Writes to one index, and records what the cluster acknowledged. Thread-safe: one request runs at
 * a time.
 */
final class RecordedIndex {
  private static final int MAX_BULK_BYTES = 1 << 20;
  private static final int MAX_BATCH_COUNT = 5_000;

  private record StoredDocument(long revision, int sourceBytes) {}

  /** One action of a bulk. A null {@code result} stands for a deletion. */
  private record Action(String id, String lines, StoredDocument result) {}

  private final String name;
  private final RestClient client;
  private final Map<String, StoredDocument> documentsById = new LinkedHashMap<>();
  private long nextRevision;

  RecordedIndex(String name, RestClient client) {
    this.name = name;
    this.client = client;
  }

  String getName() {
    return name;
  }

  /** Sends one bulk of new documents, and returns the reasons of the refusals. */
  synchronized Set<String> addDocuments(DocumentShape shape, Random random) {
    List<Action> actions = new ArrayList<>();
    for (int bulkBytes = 0; bulkBytes < MAX_BULK_BYTES && actions.size() < MAX_BATCH_COUNT; ) {
      long revision = nextRevision++;
      String lines =
          "{\"index\":{\"_id\":\"%1$d\"}}\n{\"revision\":%1$d,%2$s}\n"
              .formatted(revision, shape.generateMembers(random));
      actions.add(
          new Action(Long.toString(revision), lines, new StoredDocument(revision, lines.length())));
      bulkBytes += lines.length();
    }
    return sendBulk(actions);
  }

  /** Makes the shards index their largest documents again, with one short bulk. */
  synchronized void updateLargestDocuments() {
    long revision = nextRevision++;
    sendBulk(
        documentsById.entrySet().stream()
            .sorted(Comparator.comparingInt(entry -> -entry.getValue().sourceBytes))
            .limit(12)
            .map(
                entry ->
                    new Action(
                        entry.getKey(),
                        "{\"update\":{\"_id\":\"%s\"}}\n{\"doc\":{\"revision\":%2$d,\"label\":\"%2$d\"}}\n"
                            .formatted(entry.getKey(), revision),
                        new StoredDocument(revision, entry.getValue().sourceBytes)))
            .toList());
  }

  /** Deletes about half of the documents. A full write buffer may delay that. */
  synchronized void deleteDocuments(Random random) {
    List<Action> actions =
        documentsById.keySet().stream()
            .filter(_ -> random.nextBoolean())
            .map(id -> new Action(id, "{\"delete\":{\"_id\":\"%s\"}}\n".formatted(id), null))
            .toList();
    for (List<Action> bulk : Lists.partition(actions, MAX_BATCH_COUNT)) {
      await()
          .pollDelay(Duration.ZERO)
          .pollInSameThread()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(sendBulk(bulk)).isEmpty());
    }
  }

  /** Checks that the index has exactly the acknowledged documents, each in its last revision. */
  synchronized void assertDocumentsReadable() {
    assertThat(client.get("/" + name + "/_count").requireSuccess().get("count").asInt())
        .as(name)
        .isEqualTo(documentsById.size());
    List<String> ids = new ArrayList<>();
    int batchBytes = 0;
    for (Map.Entry<String, StoredDocument> entry : documentsById.entrySet()) {
      ids.add(entry.getKey());
      batchBytes += entry.getValue().sourceBytes;
      if (batchBytes >= MAX_BULK_BYTES || ids.size() == MAX_BATCH_COUNT) {
        assertRevisions(ids);
        ids.clear();
        batchBytes = 0;
      }
    }
    if (!ids.isEmpty()) {
      assertRevisions(ids);
    }
  }

  private void assertRevisions(List<String> ids) {
    JsonNode documents =
        client
            .post(
                "/" + name + "/_mget?_source_includes=revision",
                "{\"ids\":[\"" + String.join("\",\"", ids) + "\"]}")
            .requireSuccess()
            .get("docs");
    for (int i = 0; i < ids.size(); i++) {
      assertThat(documents.get(i).at("/_source/revision").asLong(-1))
          .as("%s", documents.get(i))
          .isEqualTo(documentsById.get(ids.get(i)).revision);
    }
  }

  private Set<String> sendBulk(List<Action> actions) {
    if (actions.isEmpty()) {
      return Set.of();
    }
    RestResponse response =
        client.post(
            "/" + name + "/_bulk?timeout=100s",
            actions.stream().map(Action::lines).collect(Collectors.joining()));
    if (!response.isSuccess()) {
      return Set.of(requireRefusal(response.parseJson()));
    }
    Set<String> refusals = new HashSet<>();
    JsonNode items = response.parseJson().get("items");
    for (int i = 0; i < actions.size(); i++) {
      Action action = actions.get(i);
      JsonNode item = items.get(i).iterator().next();
      if (item.has("error")) {
        refusals.add(requireRefusal(item));
      } else {
        documentsById.compute(action.id, (_, _) -> action.result);
      }
    }
    return refusals;
  }

  private static String requireRefusal(JsonNode failure) {
    assertThat(failure.get("status").asInt()).as("%s", failure).isIn(413, 429);
    return failure.at("/error/reason").asString();
  }
}
