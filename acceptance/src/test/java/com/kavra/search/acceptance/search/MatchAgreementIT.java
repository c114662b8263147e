package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A query selects the same documents on every endpoint, through every node. */
final class MatchAgreementIT {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 60;
  private static final int QUERY_COUNT = 80;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void endpointsSelectTheSameDocuments() {
    SplittableRandom random = new SplittableRandom(Long.getLong("kavra.seed", 1));
    QueryGenerator generator = new QueryGenerator(random);
    List<String> sources =
        Stream.generate(generator::generateDocument).limit(DOCUMENT_COUNT).toList();
    createIndex("generated", sources);
    int selectiveQueryCount = 0;
    for (int i = 0; i < QUERY_COUNT; i++) {
      String query = generator.generateQuery();
      String body = "{\"query\": %s}".formatted(query);
      List<Integer> expectedIds =
          listIds(post(0, "/generated/_search", "{\"size\": 100, \"query\": %s}".formatted(query)));
      for (int node = 0; node < NODE_COUNT; node++) {
        for (String parameters : List.of("size=100", "size=100&sort=stock")) {
          assertThat(listIds(post(node, "/generated/_search?" + parameters, body)))
              .as("%s on node %d: %s", parameters, node, query)
              .isEqualTo(expectedIds);
        }
        assertThat(post(node, "/generated/_count", body).get("count").asInt())
            .as("_count on node %d: %s", node, query)
            .isEqualTo(expectedIds.size());
      }
      for (String sort : List.of("", "&sort=stock", "&sort=_score")) {
        assertThat(scrollIds(random, "/generated/_search?scroll=1m&size=17" + sort, body))
            .as("scroll%s: %s", sort, query)
            .isEqualTo(expectedIds);
      }
      post(random.nextInt(NODE_COUNT), "/generated/_delete_by_query?scroll_size=17", body);
      List<Integer> remainingIds = listIds(post(0, "/generated/_search?size=100", "{}"));
      assertThat(IntStream.range(0, DOCUMENT_COUNT).filter(id -> !remainingIds.contains(id)))
          .as("_delete_by_query: %s", query)
          .containsExactlyElementsOf(expectedIds);
      if (!expectedIds.isEmpty()) {
        indexDocuments("generated", expectedIds.stream(), sources);
        selectiveQueryCount += remainingIds.isEmpty() ? 0 : 1;
      }
    }
    assertThat(selectiveQueryCount).isGreaterThan(QUERY_COUNT / 2);
  }

  @Test
  void innerMinScoreIsComparedWithTheBoostedScore() {
    createIndex(
        "boosted",
        IntStream.rangeClosed(1, 10)
            .mapToObj(
                stock -> "{\"stock\": %d, \"offers\": {\"stock\": %d}}".formatted(stock, stock))
            .toList());
    String inner =
        "{\"function_score\": {\"field_value_factor\": {\"field\": \"%s\"}, \"min_score\": 4}}";
    for (String outer :
        List.of(
            "\"function_score\": {\"weight\": 2, \"query\": " + inner.formatted("stock"),
            "\"nested\": {\"path\": \"offers\", \"query\": " + inner.formatted("offers.stock"),
            "\"nested\": {\"path\": \"offers\", \"score_mode\": \"none\", \"query\": "
                + inner.formatted("offers.stock"))) {
      assertThat(
              post(0, "/boosted/_count", "{\"query\": {%s, \"boost\": 0.5}}}".formatted(outer))
                  .get("count")
                  .asInt())
          .as(outer)
          .isEqualTo(3);
    }
  }

  @Test
  void deletesDoNotRaiseOtherScoresPastMinScore() {
    createIndex(
        "watches",
        IntStream.range(0, 60)
            .mapToObj(
                id ->
                    id < 40 ? "replica" : id < 50 ? "genuine watch and not a replica" : "oak table")
            .map("{\"title\": \"%s\"}"::formatted)
            .toList());
    String body =
        "{\"query\": {\"function_score\": {\"query\": {\"match\": {\"title\": \"replica\"}}, \"min_score\": 0.08}}}";
    assertThat(post(0, "/watches/_count", body).get("count").asInt()).isEqualTo(40);

    assertThat(post(0, "/watches/_delete_by_query?scroll_size=5", body).get("deleted").asInt())
        .isEqualTo(40);
  }

  @Test
  void deletesDoNotRaiseTheScoreOfTheSameIdInAnotherIndex() {
    List<String> words = List.of("red", "reed", "blue", "green", "sofa", "bed", "tv");
    SplittableRandom random = new SplittableRandom(2);
    for (String index : List.of("tied-a", "tied-b")) {
      createIndex(
          index,
          Stream.generate(
                  () ->
                      random
                          .ints(random.nextInt(1, 10), 0, words.size())
                          .mapToObj(words::get)
                          .collect(Collectors.joining(" ", "{\"title\": \"", "\"}")))
              .limit(100)
              .toList());
    }
    String match = "{\"match\": {\"title\": \"red tv\"}}";
    JsonNode hits =
        post(0, "/tied-*/_search?size=200", "{\"query\": %s}".formatted(match)).at("/hits/hits");
    String body =
        "{\"query\": {\"function_score\": {\"query\": %s, \"min_score\": %s}}}"
            .formatted(match, hits.get(hits.size() / 2).get("_score").asDouble() * 0.999);
    int matchCount = post(0, "/tied-*/_count", body).get("count").asInt();

    assertThat(post(0, "/tied-*/_delete_by_query?scroll_size=2", body).get("deleted").asInt())
        .isEqualTo(matchCount);
  }

  @Test
  void unquotedNumberKeepsItsText() {
    List<String> numbers = List.of("1.10", "1.1", "92001901755477000000", "1e3");
    createIndex("numbers", numbers.stream().map("{\"tag\": %s}"::formatted).toList());
    for (String number : numbers) {
      for (String type : List.of("term", "match")) {
        assertThat(
                listIds(
                    post(
                        0,
                        "/numbers/_search?size=5",
                        "{\"query\": {\"%s\": {\"tag\": %s}}}".formatted(type, number))))
            .as("%s %s", type, number)
            .containsExactly(numbers.indexOf(number));
      }
    }
  }

  @Test
  void unquotedDateOfAnAggregationHasTheFormatOfItsField() {
    createIndex("dates", List.of("{\"sold\": 1768471200}", "{}"));
    JsonNode results =
        post(
                0,
                "/dates/_search",
                """
                {"aggs": {
                  "included": {"terms": {"field": "sold", "include": [1768471200]}},
                  "first": {"min": {"field": "sold", "missing": 1768471100}},
                  "years": {"date_histogram": {"field": "sold", "calendar_interval": "year", "missing": 1768471100}}}}""")
            .get("aggregations");

    assertThat(results.at("/included/buckets/0/key").asLong(0)).isEqualTo(1768471200000L);
    assertThat(results.at("/first/value").asDouble()).isEqualTo(1768471100000.0);
    assertThat(results.at("/years/buckets/0/doc_count").asInt()).isEqualTo(2);
  }

  @Test
  void unpairedSurrogateIsRefusedOutsideDocuments() {
    createIndex("sofas", List.of("{\"tag\": \"sofa?\"}", "{\"tag\": \"sofa\\ud83d\"}"));
    post(0, "/sofas/_update/sofa%3F", "{\"doc\": {\"tag\": \"\\ud83d\"}, \"doc_as_upsert\": true}");
    String requests =
        """
        POST /sofas/_delete_by_query {"query": {"ids": {"values": ["sofa\\ud83d"]}}}
        POST /sofas/_delete_by_query {"query": {"prefix": {"tag": "sofa\\ud83d"}}}
        POST /sofas/_delete_by_query {"query": {"query_string": {"query": "_id:sofa\\\\ud83d"}}}
        POST /sofas/_search {"query": {"term": {"tag": "\\ude00sofa"}}}
        POST /sofas/_search?q=sofa%ED%A0%BD {}
        POST /sofas/_doc {"name\\ud83d": 1}
        POST /_aliases {"actions": [{"add": {"index": "sofas", "alias": "a\\ud83d"}}]}
        PUT /sofas/_mapping {"_meta": {"note": "\\ud83d"}}
        PUT /sofas%ED%A0%BD {}
        PUT /beds {"mappings": {"properties": {"tag": {"type": "keyword", "null_value": "\\ud83d"}}}}
        """;
    for (String request : requests.lines().toList()) {
      String[] parts = request.split(" ", 3);
      assertThat(
              cluster
                  .getClient(1)
                  .send(parts[0], parts[1], BodyPublishers.ofString(parts[2]))
                  .status())
          .as(request)
          .isEqualTo(400);
    }
    JsonNode bulk =
        post(
            1,
            "/_bulk",
            """
            {"index": {"_index": "shop-\\ud83d"}}
            {}
            {"delete": {"_index": "sofas", "_id": "sofa\\ud83d"}}
            {"index": {"_index": "sofas", "_id": "sofa\\ud83d\\ude00"}}
            {}
            """);

    assertThat(bulk.findValuesAsString("status")).containsExactly("400", "400", "201");
    assertThat(post(0, "/sofas/_count", "{}").get("count").asInt()).isEqualTo(4);
  }

  private static List<Integer> scrollIds(SplittableRandom random, String path, String body) {
    List<Integer> ids = new ArrayList<>();
    JsonNode page = post(random.nextInt(NODE_COUNT), path, body);
    while (!listIds(page).isEmpty() && ids.size() <= DOCUMENT_COUNT) {
      ids.addAll(listIds(page));
      page =
          post(
              random.nextInt(NODE_COUNT),
              "/_search/scroll",
              "{\"scroll_id\": %s}".formatted(page.get("_scroll_id")));
    }
    return ids.stream().sorted().toList();
  }

  private static void createIndex(String index, List<String> sources) {
    cluster.getClient(0).put("/" + index, QueryGenerator.INDEX_DEFINITION).requireSuccess();
    indexDocuments(index, IntStream.range(0, sources.size()).boxed(), sources);
  }

  private static void indexDocuments(String index, Stream<Integer> ids, List<String> sources) {
    String body =
        ids.map(id -> "{\"index\": {\"_id\": \"%d\"}}\n%s\n".formatted(id, sources.get(id)))
            .collect(Collectors.joining());
    JsonNode response = post(0, "/" + index + "/_bulk", body);
    assertThat(response.get("errors").asBoolean()).as("%s", response).isFalse();
  }

  private static List<Integer> listIds(JsonNode response) {
    return response
        .at("/hits/hits")
        .valueStream()
        .map(hit -> Integer.valueOf(hit.get("_id").asString()))
        .sorted()
        .toList();
  }

  private static JsonNode post(int node, String path, String body) {
    RestResponse response = cluster.getClient(node).post(path, body);
    assertThat(response.isSuccess()).as("%s %s: %s", path, body, response).isTrue();
    return response.parseJson();
  }
}
