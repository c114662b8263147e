package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.DocumentIds;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Searches that span several shards, through every node of one cluster. */
final class SearchCoordinationIT {
  private static final int NODE_COUNT = 4;
  private static final String RED_QUERY = "{\"query\":{\"match\":{\"title\":\"red\"}}}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void scoresATinyIndexExactlyAfterEveryWrite() {
    createIndex("tiny");
    for (int count = 1; count <= 12; count++) {
      indexDocuments("tiny", count - 1, count, id -> id % 3 == 0 ? "red shoe" : "blue shoe");
      double score = search(count % NODE_COUNT, "tiny", RED_QUERY).at("/hits/max_score").asDouble();

      assertThat(score).isCloseTo(computeScore(count, (count + 2) / 3), within(1e-6));
    }
  }

  @Test
  void cachedCountsEndWithAWriteOnEveryNode() {
    createIndex("stable");
    indexDocuments("stable", 0, 2000, id -> id % 10 == 0 ? "red shoe" : "blue shoe");
    JsonNode initialHits = search(0, "stable", RED_QUERY).path("hits").path("hits");
    assertThat(initialHits.at("/0/_score").asDouble())
        .isCloseTo(computeScore(2000, 200), within(1e-6));
    await()
        .until(
            () ->
                IntStream.range(0, NODE_COUNT).allMatch(node -> usesCachedCounts(node, "stable")));

    indexDocuments("stable", 2000, 2010, _ -> "blue shoe");
    assertEqualHitsOnAllNodes("stable", computeScore(2010, 200));

    indexDocuments("stable", 2010, 2500, _ -> "red shoe");
    assertEqualHitsOnAllNodes("stable", computeScore(2500, 690));
  }

  @Test
  void scoresTermsOfALargeVocabularyExactly() {
    createIndex("vocabulary");
    // 200,000 terms of 250 bytes, each in three documents.
    String padding = "x".repeat(244);
    IntFunction<String> title =
        id ->
            IntStream.range(0, 1000)
                .mapToObj(i -> (id / 3 * 1000 + i) + padding)
                .collect(Collectors.joining(" ", id < 30 ? "red " : "blue ", ""));
    for (int id = 0; id < 600; id += 10) {
      indexDocuments("vocabulary", id, id + 10, title);
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> usesCachedCounts(0, "vocabulary"));

    JsonNode response = search(0, "vocabulary", RED_QUERY.replace("red", 1234 + padding));

    assertThat(
            response.at("/hits/max_score").asDouble()
                / search(0, "vocabulary", RED_QUERY).at("/hits/max_score").asDouble())
        .isCloseTo(computeScore(600, 3) / computeScore(600, 30), within(1e-5));
  }

  @Test
  void countsExactlyUpToTheLimitWhenOneShardHasAllHits() {
    createIndex("skewed");
    JsonNode owners = findIndex("skewed").at("/generations/0/shards_by_slot");
    int slotCount = owners.size();
    IntFunction<String> title =
        id -> {
          int slot = DocumentIds.computeSlot(DocumentIds.computeHash("" + id), slotCount);
          return owners.get(slot).equals(owners.get(0)) ? "red" : "blue";
        };
    indexDocuments("skewed", 0, 3000, title);
    long redCount = IntStream.range(0, 3000).mapToObj(title).filter("red"::equals).count();

    for (long limit : new long[] {redCount - 1, redCount, redCount + 1}) {
      String body = "{\"track_total_hits\":" + limit + "," + RED_QUERY.substring(1);
      JsonNode total = search(1, "skewed", body).at("/hits/total");
      assertThat(total.path("value").asLong()).isEqualTo(Math.min(limit, redCount));
      assertThat(total.path("relation").asString()).isEqualTo(limit < redCount ? "gte" : "eq");
    }
  }

  @Test
  void returnsTheWholePageWhenOneShardHasAllBestHits() {
    createIndex("lopsided");
    JsonNode owners = findIndex("lopsided").at("/generations/0/shards_by_slot");
    IntPredicate isRed =
        id ->
            owners
                .get(DocumentIds.computeSlot(DocumentIds.computeHash("" + id), owners.size()))
                .equals(owners.get(0));
    indexDocuments("lopsided", 0, 1200, id -> isRed.test(id) ? "red" : "blue");

    for (int i = 0; i < 3 * NODE_COUNT; i++) {
      int from = i / NODE_COUNT == 1 ? 30 : 0;
      String body =
          "{\"from\":%d,\"size\":40,\"sort\":[\"price\"],".formatted(from) + RED_QUERY.substring(1);
      assertThat(
              search(i % NODE_COUNT, "lopsided", body)
                  .at("/hits/hits")
                  .valueStream()
                  .map(hit -> hit.at("/_source/price").asInt()))
          .isEqualTo(IntStream.range(0, 1200).filter(isRed).skip(from).limit(40).boxed().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aggregatesMoreTermsThanFitInMemoryExactly(int shardCount) {
    String index = "sellers-" + shardCount;
    RestClient client = cluster.getClient(0);
    client
        .put(
            "/" + index,
            """
            {"settings": {"number_of_shards": %d, "number_of_replicas": 0},
             "mappings": {"properties": {"seller": {"type": "keyword"}}}}"""
                .formatted(shardCount))
        .requireSuccess();
    // 1.1 million sellers occur once, and those from 500,000 to 500,002 in 100 more documents.
    for (int firstId = 0; firstId < 1100; firstId += 100) {
      StringBuilder body = new StringBuilder();
      for (int id = firstId; id < firstId + 100; id++) {
        IntStream sellers =
            IntStream.concat(
                IntStream.range(id * 1000, id * 1000 + 1000),
                IntStream.of(500_000 + id / 100).limit(id < 300 ? 1 : 0));
        body.append("{\"index\":{}}\n{\"seller\":%s}\n".formatted(sellers.boxed().toList()));
      }
      client.post("/" + index + "/_bulk", body.toString()).requireSuccess();
    }

    // An empty index returns all its buckets at once, and must still serve the further passes.
    createIndex(index + "-empty");
    JsonNode facet =
        search(
                1,
                shardCount == 1 ? index : index + "*",
                """
            {"size": 0, "aggs": {"top": {"terms": {"field": "seller", "size": 5}}}}""")
            .at("/aggregations/top");

    assertThat(
            facet
                .path("buckets")
                .valueStream()
                .map(
                    bucket ->
                        bucket.path("key").asString() + ":" + bucket.path("doc_count").asInt()))
        .containsExactly("500000:101", "500001:101", "500002:101", "0:1", "1:1");
    assertThat(facet.path("sum_other_doc_count").asInt()).isEqualTo(1_100_000 - 5);
  }

  @Test
  void mergesSeveralIndicesInSortOrder() {
    createIndex("part-a");
    createIndex("part-b");
    indexDocuments("part-a", 0, 30, _ -> "red");
    indexDocuments("part-b", 30, 60, _ -> "red");

    JsonNode response = search(2, "part-*", "{\"from\":25,\"sort\":[\"price\"]}");

    List<String> hits = new ArrayList<>();
    for (JsonNode hit : response.at("/hits/hits")) {
      hits.add(hit.path("_index").asString() + "/" + hit.at("/_source/price").asInt());
    }
    assertThat(hits)
        .isEqualTo(
            IntStream.range(25, 35)
                .mapToObj(id -> (id < 30 ? "part-a/" : "part-b/") + id)
                .toList());
  }

  @Test
  void answersThroughTheOtherNodesWhileEachNodeIsPaused() throws Exception {
    createIndex("paused");
    indexDocuments("paused", 0, 200, _ -> "red");
    for (int targetNode = 0; targetNode < NODE_COUNT; targetNode++) {
      cluster.sendSignal(targetNode, "STOP");
      try {
        for (int i = 0; i < 12; i++) {
          int node = (targetNode + 1 + i % (NODE_COUNT - 1)) % NODE_COUNT;
          // The timeout is shorter than an election, which a search must not wait for.
          JsonNode response =
              search(node, "paused", "{\"timeout\":\"900ms\"," + RED_QUERY.substring(1));
          assertThat(response.at("/hits/total/value").asInt()).isEqualTo(200);
          assertThat(get(node, "/paused/_doc/" + i).at("/_source/price").asInt()).isEqualTo(i);
        }
      } finally {
        cluster.sendSignal(targetNode, "CONT");
      }
      cluster.waitUntilGreen();
    }
  }

  @Test
  void reportsPausedIndexingOnEveryNode() {
    RestClient client = cluster.getClient(0);
    for (boolean paused : new boolean[] {true, false}) {
      client.post("/_kavra/indexing/" + (paused ? "pause" : "resume"), "").requireSuccess();
      for (int node = 0; node < NODE_COUNT; node++) {
        assertThat(get(node, "/_kavra/stats").at("/indexing/paused").asBoolean()).isEqualTo(paused);
      }
      assertThat(client.get("/metrics").body())
          .contains("kavra_indexing_paused " + (paused ? "1.0" : "0.0"))
          .contains("kavra_search_duration_seconds_bucket{class=\"simple\",le=\"+Inf\"}");
    }
  }

  private static void assertEqualHitsOnAllNodes(String index, double expectedScore) {
    List<JsonNode> results =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node -> search(node, index, RED_QUERY).path("hits"))
            .toList();
    assertThat(results).containsOnly(results.getFirst());
    assertThat(results.getFirst().path("max_score").asDouble())
        .isCloseTo(expectedScore, within(1e-6));
    assertThat(results.getFirst().path("hits"))
        .hasSize(10)
        .allSatisfy(
            hit ->
                assertThat(hit.path("_score").asDouble()).isCloseTo(expectedScore, within(1e-6)));
  }

  /** Returns BM25 for a term that occurs once in a field of the mean length. */
  private static double computeScore(int documentCount, int documentFrequency) {
    return Math.log(1 + (documentCount - documentFrequency + 0.5) / (documentFrequency + 0.5))
        / 2.2;
  }

  /** Returns whether a search through {@code node} needs no round to collect statistics. */
  private static boolean usesCachedCounts(int node, String index) {
    String counter = "/search/exact_statistics_rounds";
    long countBefore = get(node, "/_kavra/stats").at(counter).asLong();
    search(node, index, RED_QUERY);
    return get(node, "/_kavra/stats").at(counter).asLong() == countBefore;
  }

  private static void createIndex(String name) {
    String body =
        """
        {"settings": {"number_of_shards": 6},
         "mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "long"}}}}""";
    cluster.getClient(0).put("/" + name, body).requireSuccess();
  }

  private static JsonNode findIndex(String name) {
    return get(0, "/_kavra/cluster")
        .path("indices")
        .valueStream()
        .filter(index -> index.path("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static void indexDocuments(
      String index, int firstId, int endId, IntFunction<String> title) {
    StringBuilder body = new StringBuilder();
    for (int id = firstId; id < endId; id++) {
      body.append("{\"index\":{\"_id\":\"%d\"}}\n".formatted(id));
      body.append("{\"title\":\"%s\",\"price\":%d}\n".formatted(title.apply(id), id));
    }
    JsonNode response =
        cluster.getClient(3).post("/" + index + "/_bulk", body.toString()).requireSuccess();
    assertThat(response.path("errors").asBoolean()).isFalse();
  }

  private static JsonNode search(int node, String index, String body) {
    return cluster.getClient(node).post("/" + index + "/_search", body).requireSuccess();
  }

  private static JsonNode get(int node, String path) {
    return cluster.getClient(node).get(path).requireSuccess();
  }
}
