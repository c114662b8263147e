package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Applies generated writes and faults to one index, and compares it with a freshly loaded one. */
final class IndexHistory {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String INDEX = "history";
  private static final String FRESH_INDEX = "history-fresh";
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": %d}, "mappings": {"properties": {
        "title": {"type": "text"}, "popularity": {"type": "rank_feature"}}}}""";
  private static final List<String> SEARCHES =
      List.of(
          """
          {"query": {"multi_match": {"query": "word1 word7 word40", "fields": ["title", "note*"]}}}""",
          """
          {"query": {"match": {"title": {"query": "wrod3 camrea", "fuzziness": 1}}}}""",
          """
          {"query": {"rank_feature": {"field": "popularity"}}}""",
          """
          {"query": {"more_like_this": {"fields": ["title"], "like": "word2 word30 word50",
            "min_term_freq": 1, "boost_terms": 1}}}""",
          """
          {"size": 0, "suggest": {"spelling": {"text": "camrea", "term": {"field": "title"}}}}""");

  /** What can happen between two searches. */
  enum Event {
    LOAD,
    NEW_FIELD,
    UPDATE_IN_PLACE,
    EDIT,
    CORRECT_TYPOS,
    DELETE,
    MOVE,
    ROLLOVER,
    RETIREMENT,
    EDIT_DURING_PAUSE,
    EDIT_DURING_ISOLATION,
    EDIT_DURING_LINK_CUT,
    RESTART
  }

  private record Answer(String search, List<String> results) {}

  private final ProxiedCluster cluster;
  private final RestClient client;
  private final int nodeCount;

  /** What the nodes have answered during the last cut, after its last write. */
  private final List<Answer> answersDuringCut = new ArrayList<>();

  private final SplittableRandom random;
  private final Map<String, ObjectNode> documents = new TreeMap<>();
  private int nextId;

  IndexHistory(ProxiedCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    client = cluster.getClients().getFirst();
    nodeCount = cluster.getNodes().size();
    this.random = random;
    client.put("/" + INDEX, DEFINITION.formatted(3)).requireSuccess();
    loadDocuments(2000);
    updateDocuments(3, () -> createObject().put("title", "camrea"));
  }

  void applyEvent(Event event) throws IOException {
    switch (event) {
      case LOAD -> loadDocuments(random.nextInt(1, 150));
      case NEW_FIELD -> {
        String field = "note" + random.nextInt(1000);
        updateDocuments(10, () -> createObject().put(field, generateText()));
      }
      case UPDATE_IN_PLACE ->
          updateDocuments(300, () -> createObject().put("popularity", random.nextInt(1, 100_000)));
      case EDIT -> editTitles();
      case CORRECT_TYPOS -> {
        List<String> ids = new ArrayList<>(documents.keySet());
        ids.removeIf(id -> !documents.get(id).path("title").asString().equals("camrea"));
        ids.forEach(id -> documents.get(id).put("title", "camera"));
        indexDocuments(INDEX, ids);
      }
      case DELETE -> {
        String id = selectId();
        documents.remove(id);
        client.delete("/" + INDEX + "/_doc/" + id).requireSuccess();
      }
      case MOVE -> {
        SplittableRandom moveRandom = random.split();
        await()
            .atMost(TIMEOUT)
            .until(() -> TestCluster.tryStartRandomMove(client, INDEX, moveRandom));
      }
      case ROLLOVER -> rollOver();
      case RETIREMENT -> {
        // The generation between the two has no document.
        rollOver();
        int emptyNumber = listGenerationNumbers().getLast();
        rollOver();
        await().atMost(TIMEOUT).until(() -> !listGenerationNumbers().contains(emptyNumber));
      }
      case EDIT_DURING_PAUSE -> {
        cluster.sendSignal(cluster.getNodes().getLast(), "STOP");
        try {
          editTitles();
        } finally {
          cluster.sendSignal(cluster.getNodes().getLast(), "CONT");
        }
        waitUntilRecovered();
      }
      case EDIT_DURING_ISOLATION -> {
        int nodeIndex = random.nextInt(1, nodeCount);
        cluster.isolateNode(nodeIndex);
        editAndSearchDuringCut(nodeIndex, /* isIsolated= */ true);
      }
      case EDIT_DURING_LINK_CUT -> {
        int nodeIndex = random.nextInt(1, nodeCount);
        cluster.cutLink(nodeIndex, 0);
        editAndSearchDuringCut(nodeIndex, /* isIsolated= */ false);
      }
      case RESTART -> {
        cluster.restartAllNodes();
        waitUntilRecovered();
      }
    }
  }

  /** Searches three times through each node, since the third search uses cached counts. */
  void assertEqualsFreshIndex(String description) {
    client.put("/" + FRESH_INDEX, DEFINITION.formatted(1)).requireSuccess();
    indexDocuments(FRESH_INDEX, List.copyOf(documents.keySet()));
    for (String search : SEARCHES) {
      List<String> expected = listResults(client, FRESH_INDEX, search);
      assertThat(expected).as(search).isNotEmpty();
      assertThat(answersDuringCut)
          .as("%s, during the cut, search %s", description, search)
          .filteredOn(answer -> answer.search().equals(search))
          .allSatisfy(answer -> assertThat(answer.results()).isEqualTo(expected));
      for (int i = 0; i < 3 * nodeCount; i++) {
        assertThat(listResults(cluster.getClients().get(i % nodeCount), INDEX, search))
            .as("%s, search %s", description, search)
            .isEqualTo(expected);
      }
    }
    answersDuringCut.clear();
    client.delete("/" + FRESH_INDEX).requireSuccess();
  }

  /** The cut node has cached counts from before the writes. Only an isolated one may refuse. */
  private void editAndSearchDuringCut(int cutNodeIndex, boolean isIsolated) {
    editTitles();
    loadDocuments(20);
    for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
      boolean mayRefuse = isIsolated && nodeIndex == cutNodeIndex;
      for (String search : SEARCHES) {
        RestResponse response =
            cluster
                .getClients()
                .get(nodeIndex)
                .post("/" + INDEX + "/_search" + (mayRefuse ? "?timeout=1s" : ""), search);
        if (!(mayRefuse && RestResponse.isRetryable(response.status()))) {
          answersDuringCut.add(new Answer(search, listResults(response.requireSuccess())));
        }
      }
    }
    cluster.reconnectNode(cutNodeIndex);
    waitUntilRecovered();
  }

  private void waitUntilRecovered() {
    ClusterProbe probe = new ClusterProbe(cluster.getClients());
    probe.waitUntilRecovered();
    probe.waitUntilMovesEnd();
  }

  private static List<String> listResults(RestClient client, String index, String search) {
    return listResults(client.post("/" + index + "/_search", search).requireSuccess());
  }

  private static List<String> listResults(JsonNode response) {
    List<String> results = new ArrayList<>();
    response.at("/hits/hits").forEach(hit -> results.add(hit.get("_id") + " " + hit.get("_score")));
    response.at("/suggest/spelling").forEach(entry -> results.add(entry.toString()));
    return results;
  }

  private void rollOver() {
    await()
        .atMost(TIMEOUT)
        .until(() -> client.post("/_kavra/" + INDEX + "/rollover", "").isSuccess());
  }

  private List<Integer> listGenerationNumbers() {
    return client
        .get("/_kavra/cluster")
        .requireSuccess()
        .path("indices")
        .valueStream()
        .filter(index -> index.path("name").asString().equals(INDEX))
        .flatMap(index -> index.path("generations").valueStream())
        .map(generation -> generation.get("number").asInt())
        .sorted()
        .toList();
  }

  private void loadDocuments(int count) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ids.add(Integer.toString(nextId++));
      ObjectNode document = createObject().put("popularity", random.nextInt(1, 10));
      documents.put(ids.getLast(), i % 10 == 9 ? document : document.put("title", generateText()));
    }
    indexDocuments(INDEX, ids);
  }

  private void editTitles() {
    updateDocuments(5, () -> createObject().put("title", generateText()));
  }

  private void updateDocuments(int count, Supplier<ObjectNode> changes) {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < count; i++) {
      String id = selectId();
      ObjectNode change = changes.get();
      documents.get(id).setAll(change);
      body.append("{\"update\":{\"_id\":\"%s\"}}\n{\"doc\":%s}\n".formatted(id, change));
    }
    sendBulk(INDEX, body.toString());
  }

  private void indexDocuments(String index, List<String> ids) {
    sendBulk(
        index,
        ids.stream()
            .map(id -> "{\"index\":{\"_id\":\"%s\"}}\n%s\n".formatted(id, documents.get(id)))
            .collect(Collectors.joining()));
  }

  private void sendBulk(String index, String body) {
    JsonNode response = client.post("/" + index + "/_bulk", body).requireSuccess();
    assertThat(response.path("errors").asBoolean()).isFalse();
  }

  private String selectId() {
    return List.copyOf(documents.keySet()).get(random.nextInt(documents.size()));
  }

  private String generateText() {
    return random
        .ints(random.nextInt(1, 6), 1, 100)
        .mapToObj(bound -> bound == 1 ? "camera" : "word" + random.nextInt(bound))
        .collect(Collectors.joining(" "));
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
