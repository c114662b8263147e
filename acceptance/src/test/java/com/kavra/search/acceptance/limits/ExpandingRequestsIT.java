package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Small requests that expand to much memory or CPU time. Each is answered or refused with a 4xx,
 * while another client is served.
 */
@Tag("long")
class ExpandingRequestsIT {
  private static LimitedCluster cluster;
  private static RestClient client;

  private ConcurrentProbe probe;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster = new LimitedCluster(directory);
    client = cluster.getClient();
    for (int batch = 0; batch < 10; batch++) {
      indexDocuments(
          "shop",
          1000,
          batch + "-#",
          "{'price': #, 'title': '" + "the red lamp ".repeat(80) + "'}");
    }
    indexDocuments("values", 1, "1", "{'number': [" + joinCopies(100_000, ",", "#") + "]}");
    ConcurrentProbe.warmUp(client, 20_000);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startProbe(TestInfo test) {
    probe = new ConcurrentProbe(test.getDisplayName(), client);
  }

  @AfterEach
  void checkCluster() {
    probe.close();
    cluster.assertRecovered();
    client.delete("/scratch?ignore_unavailable=true").requireSuccess();
  }

  @Test
  void manyUpdatesOfOneLargeDocument() {
    indexDocuments("scratch", 1, "1", "{'tag': 'a', 'text': '" + "word ".repeat(200_000) + "'}");

    int appliedCount =
        sendBulk(joinLinePairs(1000, "{'update': {'_id': '1'}}", "{'doc': {'tag': 't#'}}"));

    assertThat(getDocument("1").get("_version").asInt()).isEqualTo(1 + appliedCount);
  }

  @Test
  void oneUpdateOfManyLargeDocuments() {
    for (int batch = 0; batch < 100; batch++) {
      indexDocuments(
          "scratch",
          30,
          batch + "-#",
          "{'tag': 'a', 'text': '" + "longerword ".repeat(9000) + "'}");
    }
    String updates =
        IntStream.range(0, 100)
            .mapToObj(
                batch ->
                    joinLinePairs(
                        30, "{'update': {'_id': '" + batch + "-#'}}", "{'doc': {'tag': 'b'}}"))
            .collect(Collectors.joining());

    assertThat(sendBulk(updates)).isEqualTo(countMatches("{'term': {'tag': 'b'}}"));
  }

  @Test
  void largeTextInManySubFields() {
    String subFields = joinCopies(30, ",", "'s#': {'type': 'text'}");
    client
        .put(
            "/scratch",
            formatJson(
                "{'mappings': {'properties': {'text': {'type': 'text', 'fields': {%s}}}}}",
                subFields))
        .requireSuccess();

    int appliedCount =
        sendBulk(
            joinLinePairs(1, "{'index': {}}", "{'text': '" + "a b c d ".repeat(1_750_000) + "'}"));

    assertThat(countMatches("{'match_all': {}}")).isEqualTo(appliedCount);
  }

  @Test
  void newNumericFieldOnManyDocumentsWhileIndexingIsPaused() {
    indexDocuments("scratch", 1, "first", "{'rank': 0}");
    for (int batch = 0; batch < 50; batch++) {
      indexDocuments(
          "scratch", 5000, batch + "-#", "{'title': '" + joinCopies(60, " ", "word#") + "'}");
    }
    client.post("/_kavra/indexing/pause", "").requireSuccess();
    int appliedCount = 0;
    for (int batch = 0; batch < 50; batch++) {
      appliedCount +=
          sendBulk(
              joinLinePairs(
                  5000, "{'update': {'_id': '" + batch + "-#'}}", "{'doc': {'rank': 1}}"));
    }
    client.post("/_kavra/indexing/resume", "").requireSuccess();

    assertThat(countMatches("{'term': {'rank': 1}}")).isEqualTo(appliedCount);
  }

  @Test
  void longAndDeepFieldNames() {
    String nested =
        ("{'" + "n".repeat(49_000) + "':").repeat(10)
            + "{"
            + joinCopies(20_000, ",", "'k#': 1")
            + "}".repeat(11);

    assertRefused(client.put("/shop/_doc/nested", formatJson("%s", nested)));
    assertRefused(client.put("/shop/_doc/dotted", formatJson("{'%sa': 1}", "a.".repeat(20_000))));
  }

  @Test
  void updatesThatGrowADocument() {
    client.put("/scratch", formatJson("{'mappings': {'dynamic': false}}")).requireSuccess();
    indexDocuments("scratch", 1, "1", "{}");
    int appliedCount = 0;
    for (int field = 0; field < 6; field++) {
      appliedCount +=
          sendBulk(
              joinLinePairs(
                  1,
                  "{'update': {'_id': '1'}}",
                  "{'doc': {'f" + field + "': '" + "x".repeat(5_000_000) + "'}}"));
    }

    assertThat(getDocument("1").get("_source").size()).isEqualTo(appliedCount).isLessThan(4);
  }

  @Test
  void bulkWithAnOversizedResponse() {
    indexDocuments("scratch", 1, "first", "{}");
    String alias = "a".repeat(255);
    client.put("/scratch/_alias/" + alias, "").requireSuccess();

    int appliedCount = sendBulk(alias, joinLinePairs(100_000, "{'index': {}}", "{}"));

    assertThat(countMatches("{'match_all': {}}")).isEqualTo(1 + appliedCount);
  }

  @Test
  void storedNumberWithAHugeExponent() {
    client.put("/scratch", formatJson("{'mappings': {'dynamic': false}}")).requireSuccess();
    indexDocuments("scratch", 1, "1", "{'number': 1e99999999999}");

    for (String parameter : List.of("pretty", "filter_path=hits.hits._source")) {
      assertThat(client.get("/scratch/_search?" + parameter).body())
          .contains("1e99999999999")
          .doesNotContain("error");
    }
  }

  @Test
  void concurrentMultiSearchesForManyHits() {
    cluster
        .postConcurrently(20, "/shop/_msearch", joinLinePairs(16, "{}", "{'size': 10000}"))
        .forEach(ExpandingRequestsIT::assertAnsweredOrRefused);
  }

  @Test
  void highlightingOfManyHitsWithLongTags() {
    String search =
        formatJson(
            """
            {'size': 10000, 'query': {'match': {'title': 'the red lamp'}}, 'highlight': {'pre_tags': ['%1$s'],
              'post_tags': ['%1$s'], 'number_of_fragments': 0, 'fields': {'title': {}}}}""",
            "t".repeat(256));

    cluster
        .postConcurrently(3, "/shop/_search", search)
        .forEach(ExpandingRequestsIT::assertRefused);
  }

  @Test
  void manyBucketsWithLargeContent() {
    String metric = "'stats': {'field': 'price'}";
    for (String children :
        List.of(
            joinCopies(250, ",", "'s#': {" + metric + "}"),
            "'" + "n".repeat(40_000) + "': {" + metric + "}",
            "'s': {'meta': {'text': '" + "m".repeat(100_000) + "'}, " + metric + "}")) {
      String search =
          formatJson(
              """
              {'size': 0, 'aggs': {'h': {'aggs': {%s}, 'histogram': {'field': 'price', 'interval': 1,
                'extended_bounds': {'min': 0, 'max': 65000}}}}}""",
              children);
      assertRefused(client.post("/shop/_search", search));
    }
  }

  @Test
  void emptyHistogramsWithManyMetricsUnderManyBuckets() {
    String ranges = joinCopies(250, ",", "{'from': 10000#}");
    String search =
        formatJson(
            """
            {'size': 0, 'aggs': {'outer': {'range': {'field': 'price', 'ranges': [%1$s]},
              'aggs': {'inner': {'range': {'field': 'price', 'ranges': [%1$s]},
                'aggs': {'h': {'histogram': {'field': 'price', 'interval': 1}, 'aggs': {%2$s}}}}}}}}""",
            ranges, joinCopies(250, ",", "'s#': {'stats': {'field': 'price'}}"));

    RestResponse response = client.post("/shop/_search", search);

    assertRefused(response);
    assertThat(response.status()).isEqualTo(413);
  }

  @Test
  void phrasesThatRepeatACommonWord() {
    for (int slop : new int[] {0, 5000}) {
      String search =
          formatJson(
              "{'timeout': '1s', 'query': {'match_phrase': {'title': {'query': '%s', 'slop': %d}}}}",
              "the ".repeat(1000), slop);

      for (RestResponse response : cluster.postConcurrently(3, "/shop/_search", search)) {
        assertThat(response.body()).containsAnyOf("\"hits\":[]", "timeout of 1000 ms");
      }
    }
  }

  @Test
  void nestedAggregationOfOneDocumentWithManyValues() {
    String search =
        formatJson(
            "{'timeout': '2s', 'size': 0, 'aggs': {'t': {'terms': {'field': 'number'}, 'aggs': {'s': {'sum': {'field': 'number'}}}}}}");

    for (RestResponse response : cluster.postConcurrently(3, "/values/_search", search)) {
      assertThat(response.body()).containsAnyOf("4.99995E9", "timeout of 2000 ms");
    }
  }

  @Test
  void collapseOnAKeywordWithManyValues() {
    client
        .put("/scratch", formatJson("{'mappings': {'properties': {'tag': {'type': 'keyword'}}}}"))
        .requireSuccess();
    indexDocuments("scratch", 2, "#", "{'tag': ['z', 'a', 'm']}");

    JsonNode response =
        client
            .post("/scratch/_search", formatJson("{'collapse': {'field': 'tag'}}"))
            .requireSuccess();

    assertThat(response.at("/hits/hits").size()).isEqualTo(1);
    assertThat(response.at("/hits/hits/0/fields/tag/0").asString()).isEqualTo("a");
  }

  @Test
  void longFuzzyTerms() {
    String terms = joinCopies(10, " ", "#" + "abcdefghijklmnopqrstuvwxy".repeat(10));

    client
        .post(
            "/shop/_search",
            formatJson("{'query': {'match': {'title': {'query': '%s', 'fuzziness': 2}}}}", terms))
        .requireSuccess();
  }

  @Test
  void clientsThatNeverRead() throws IOException {
    URI address = URI.create(client.baseUrl());
    try (Closer sockets = Closer.create()) {
      for (int i = 0; i < 30; i++) {
        Socket socket = sockets.register(new Socket(address.getHost(), address.getPort()));
        socket
            .getOutputStream()
            .write(
                "GET /shop/_search?size=10000 HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
        await()
            .pollInterval(Duration.ofMillis(10))
            .until(() -> socket.getInputStream().available() > 0);
        client.put("/probe/_doc/2", "{}").requireSuccess();
      }

      await().until(() -> client.get("/shop/_search?size=10000").status() == 200);
    }
  }

  /** Repeats the request while the node is busy. */
  private static void indexDocuments(String index, int count, String id, String source) {
    String body = joinLinePairs(count, "{'index': {'_id': '" + id + "'}}", source);
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(1))
        .until(() -> isWriteApplied(client.post("/" + index + "/_bulk", body)));
  }

  /** Returns false if {@code response} or an item has status 429, and fails on any other error. */
  private static boolean isWriteApplied(RestResponse response) {
    JsonNode body = response.parseJson();
    Set<String> statuses = new HashSet<>(body.findValuesAsString("status"));
    statuses.add(String.valueOf(response.status()));
    assertThat(statuses)
        .as("statuses of a write whose first error is %s", body.findValue("error"))
        .allMatch(status -> status.matches("2..|429"));
    return !statuses.contains("429");
  }

  private static int sendBulk(String body) {
    return sendBulk("scratch", body);
  }

  /** Returns the number of writes that were applied. The others must have been refused. */
  private static int sendBulk(String index, String body) {
    RestResponse response = client.post("/" + index + "/_bulk?timeout=100s", body);
    assertAnsweredOrRefused(response);
    List<String> statuses = response.parseJson().findValuesAsString("status");
    assertThat(Set.copyOf(statuses)).allMatch(status -> status.matches("[24].."));
    return (int) statuses.stream().filter(status -> status.startsWith("2")).count();
  }

  private static int countMatches(String query) {
    return client
        .post("/scratch/_count", formatJson("{'query': %s}", query))
        .requireSuccess()
        .get("count")
        .asInt();
  }

  private static JsonNode getDocument(String id) {
    return client.get("/scratch/_doc/" + id).requireSuccess();
  }

  private static void assertAnsweredOrRefused(RestResponse response) {
    if (response.status() != 200) {
      assertRefused(response);
    }
  }

  private static void assertRefused(RestResponse response) {
    assertThat(response.status()).isBetween(400, 499);
    assertThat(response.body()).containsPattern("(limit|at most|more than)[^\"]*\\d");
  }
}
