package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Bad input gets a quick 4xx that names the cause, and changes nothing. */
class BadInputIT {
  private static ApiTarget target;
  private static RestClient client;
  private static List<JsonNode> initialState;

  @BeforeAll
  static void createIndex(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
    client = target.client().withTimeout(Duration.ofSeconds(15));
    String definition =
        """
        {"settings": {"mapping.total_fields.limit": 12}, "mappings": {"properties": {
          "title": {"type": "text"}, "brand": {"type": "keyword"}, "stock": {"type": "integer"},
          "price": {"type": "float"}, "added": {"type": "date"}, "sold": {"type": "boolean"},
          "size": {"dynamic": "strict", "properties": {"width": {"type": "long"}}}}}}""";
    client.put("/shop", definition).requireSuccess();
    client.put("/shop/_doc/1", "{\"title\": \"lamp\", \"stock\": 1}").requireSuccess();
    initialState = readState();
  }

  @AfterEach
  void checkThatNothingChanged() {
    assertThat(readState()).isEqualTo(initialState);
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @ParameterizedTest(name = "{0} {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT /shop/_doc/1 | {'title': 'a' | 400 | end-of-input
          PUT /shop/_doc/1 | {'title': 'a'} {} | 400 | after
          PUT /shop/_doc/1 | ['a'] | 400 | object
          PUT /shop/_doc/1 | {'stock': 1, 'stock': 2} | 400 | stock
          PUT /shop/_doc/1 | {'new': 1, 'stock': 'many'} | 400 | many
          PUT /shop/_doc/1 | {'stock': 3000000000} | 400 | 3000000000
          PUT /shop/_doc/1 | {'price': 1e99} | 400 | price
          PUT /shop/_doc/1 | {'added': '2026-02-30'} | 400 | 2026-02-30
          PUT /shop/_doc/1 | {'sold': 'yes'} | 400 | yes
          PUT /shop/_doc/1 | {'brand': {'name': 'a'}} | 400 | brand
          PUT /shop/_doc/1 | {'size': 3} | 400 | size
          PUT /shop/_doc/1 | {'size': {'depth': 3}} | 400 | depth
          PUT /shop/_doc/1 | {'_id': '2'} | 400 | _id
          PUT /shop/_doc/1 | {'a': 1, 'b': 1, 'c': 1, 'd': 1, 'e': 1} | 400 | 12
          PUT /shop/_doc/1 | `` | 400 | body is required
          PUT /shop/_doc/1?pipeline=a | {} | 400 | pipeline
          POST /_unknown | {} | 400 | no handler found for uri [/_unknown]
          PUT /_unknown/_doc/1 | {} | 400 | no handler found
          POST /shop/_delete_by_query?wait_for_completion=maybe | {} | 400 | true or false, got
          POST /shop/_search?expand_wildcards=some | {} | 400 | expand_wildcards
          PUT /shop/_doc/1?refresh=soon | {} | 400 | soon
          PUT /shop/_doc/1?if_seq_no=0 | {} | 400 | if_primary_term
          PUT /shop/_doc/1?if_seq_no=99&if_primary_term=1 | {} | 409 | 99
          PUT /shop/_create/1 | {} | 409 | exists
          PUT /other/_doc/1 | {'title': | 400 | end-of-input
          PUT /Other/_doc/1 | {} | 400 | Other
          POST /shop/_update/1 | {'doc': {'stock': 'many'}} | 400 | many
          POST /shop/_update/1 | {'script': 'ctx.op = 1'} | 400 | script
          POST /shop/_update/2 | {'doc': {'stock': 2}} | 404 | missing
          POST /shop/_bulk | {'delete': {'_id': '1'}} | 400 | newline
          POST /shop/_bulk | {'delete': {'_id': '1'}}¶{'erase': {}}¶ | 400 | line [2]
          POST /shop/_bulk | {'delete': {'_id': '1'}}¶{'index': {}}¶ | 400 | line [2]
          POST /shop/_search | {'query': {'term': {'stock': 'many'}}} | 400 | many
          POST /shop/_search | {'query': {'range': {'added': {'gte': 'soon'}}}} | 400 | soon
          POST /shop/_search | {'query': {'prefix': {'stock': '1'}}} | 400 | stock
          POST /shop/_search | {'query': {'match': {'title': {'query': 'a', 'analyzer': 'z9'}}}} | 400 | z9
          POST /shop/_search | {'sort': 'title'} | 400 | title
          POST /shop/_search | {'sort': {'_script': {'type': 'number'}}} | 400 | _script
          POST /shop/_search | {'sort': 'colour'} | 400 | colour
          POST /shop/_search | {'sort': 'stock', 'search_after': ['many']} | 400 | many
          POST /shop/_search | {'aggs': {'a': {'avg': {'field': 'brand'}}}} | 400 | brand
          POST /shop/_search | {'aggs': {'a': {'histogram': {'field': 'stock', 'interval': 1e-9, 'extended_bounds': {'min': 0, 'max': 9}}}}} | 400 | buckets
          POST /shop/_search?size=ten | {} | 400 | ten
          POST /shop/_search?scroll=soon | {} | 400 | scroll
          POST /shop/_count | {'size': 1} | 400 | size
          POST /absent/_search | {} | 404 | absent
          POST /_mget | {'ids': ['1']} | 400 | index is missing
          PUT /shop | {} | 400 | already exists
          PUT /..%2Fother | {} | 400 | ../other
          PUT /other | {'settings': {'number_of_replicas': -1}} | 400 | number_of_replicas
          PUT /other | {'mappings': {'properties': {'a': {'type': 'geo_shape'}}}} | 400 | geo_shape
          PUT /other | {'mappings': {'properties': {'a': {'type': 'text', 'analyzer': 'z9'}}}} | 400 | z9
          PUT /shop/_mapping | {'properties': {'b': {'type': 'long'}, 'stock': {'type': 'text'}}} | 400 | stock
          PUT /shop/_settings | {'partitions_per_generation': 8} | 400 | partitions_per_generation
          POST /_aliases | {'actions': [{'add': {'index': 'shop', 'alias': 'a'}}, {'add': {'index': 'absent', 'alias': 'b'}}]} | 404 | absent
          DELETE /shop,absent | `` | 404 | absent
          """)
  void errorNamesTheCause(String request, String body, int status, String cause) {
    assertRejected(
        request, body.replace('\'', '"').replace('¶', '\n').getBytes(UTF_8), status, cause);
  }

  static Stream<Arguments> listGeneratedInputs() {
    String nested = "{\"a\":".repeat(10_000) + 1 + "}".repeat(10_000);
    String longArray = "[" + "1,".repeat(20_000_000) + "1]";
    String write = "PUT /shop/_doc/1";
    return Stream.of(
        Arguments.of(write, nested.getBytes(UTF_8), 400, "depth"),
        Arguments.of(
            "POST /shop/_update/1", ("{\"doc\":" + nested + "}").getBytes(UTF_8), 400, "depth"),
        Arguments.of(
            write, ("{\"brand\":\"" + "x".repeat(40_000) + "\"}").getBytes(UTF_8), 400, "brand"),
        Arguments.of(
            write, ("{\"stock\":" + "9".repeat(100_000) + "}").getBytes(UTF_8), 400, "length"),
        Arguments.of(
            write, "{\"title\":\"café\"}".getBytes(StandardCharsets.ISO_8859_1), 400, "UTF-8"),
        Arguments.of(write, "{\"unread\":null,\"title\":\"a\"}".getBytes(UTF_16LE), 400, ""),
        Arguments.of(write, ("{\"stock\":" + longArray + "}").getBytes(UTF_8), 400, "300000"),
        Arguments.of(
            "POST /shop/_mget", ("{\"ids\":" + longArray + "}").getBytes(UTF_8), 400, "300000"),
        Arguments.of(write, new byte[101 << 20], 413, "limit"),
        Arguments.of("PUT /shop/_doc/" + "x".repeat(513), "{}".getBytes(UTF_8), 400, "512"),
        Arguments.of("POST /shop/_search", new byte[5 << 20], 413, "search body"),
        Arguments.of(
            "POST /shop/_bulk",
            "{\"delete\":{\"_id\":\"1\"}}\n".repeat(200_001).getBytes(UTF_8),
            413,
            "200000"));
  }

  @ParameterizedTest(name = "{index}: {3}")
  @MethodSource("listGeneratedInputs")
  void inputPastALimitOrInAnotherEncodingIsRejected(
      String request, byte[] body, int status, String cause) {
    assertRejected(request, body, status, cause);
  }

  @Test
  void responseSizeIsBounded() {
    client.put("/shop/_doc/large", "{\"title\":\"" + " ".repeat(4 << 20) + "\"}").requireSuccess();
    String ids = "{\"ids\":" + Collections.nCopies(1000, "\"large\"") + "}";

    assertThat(client.post("/shop/_mget", ids).status()).isEqualTo(413);
    assertThat(
            client
                .post("/shop/_msearch", "{}\n{}\n".repeat(500))
                .requireSuccess()
                .findValuesAsString("status"))
        .hasSize(500)
        .startsWith("200")
        .endsWith("413");
    client.delete("/shop/_doc/large").requireSuccess();
  }

  @Test
  void badBulkItemFailsAlone() {
    String body =
        """
        {"index": {"_id": "2"}}
        {"title": "chair"}
        {"index": {"_id": "3"}}
        {"title":
        {"update": {"_id": "1"}}
        {"doc": {"stock": "many"}}
        {"update": {"_id": "1"}}
        {"doc": {"stock": 5}, "script": "a"}
        {"delete": {}}
        {"delete": {"_id": "2"}}
        """;

    JsonNode response = client.post("/shop/_bulk", body).requireSuccess();

    assertThat(response.get("errors").asBoolean()).isTrue();
    assertThat(response.findValuesAsString("status"))
        .containsExactly("201", "400", "400", "400", "400", "200");
  }

  private static void assertRejected(String request, byte[] body, int status, String cause) {
    String[] methodAndPath = request.split(" ", 2);
    RestResponse response =
        client.send(methodAndPath[0], methodAndPath[1], BodyPublishers.ofByteArray(body));

    assertThat(response.status()).as(response.body()).isEqualTo(status);
    assertThat(response.parseJson().at("/error/reason").asString()).contains(cause);
  }

  /** Returns every index definition and every document with its version. */
  private static List<JsonNode> readState() {
    return List.of(
        client.get("/_all").requireSuccess(),
        client.get("/_search?version=true").requireSuccess().get("hits"));
  }
}
