package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A fraction changes an inferred long to a double. JSON arguments use single quotes. */
final class WideningIT {
  private static TestCluster cluster;
  private static RestClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1);
    client = cluster.getClient(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void fractionAfterAnIntegerIsStoredSearchedAndAggregated() {
    indexDocuments("lamps", 0, "{'price':20}", "{'price':19}");
    assertThat(indexDocuments("lamps", 2, "{'price':19.5}")).containsExactly(201);
    postJson("/lamps/_update/1", "{'doc':{'price':19.25}}");

    JsonNode result =
        postJson(
            "/lamps/_search",
            "{'query':{'range':{'price':{'gt':19}}},'sort':'price','aggs':{'total':{'sum':{'field':'price'}}}}");
    assertThat(result.findValues("price"))
        .map(JsonNode::toString)
        .containsExactly("19.25", "19.5", "20");
    assertThat(result.at("/aggregations/total/value").asDouble()).isEqualTo(58.75);
    assertThat(client.get("/lamps/_mapping").requireSuccess().findValuesAsString("type"))
        .containsExactly("double");
  }

  @Test
  void updateWidensAFieldForTheFractionOfItsStoredDocument() {
    client.put("/rugs", "{\"mappings\": {\"dynamic\": false}}").requireSuccess();
    indexDocuments("rugs", 0, "{'price':5}", "{'price':19.9}");
    client.put("/rugs/_mapping", "{\"dynamic\": true}").requireSuccess();
    postJson("/rugs/_update/0", "{'doc':{'stock':1}}");
    postJson("/rugs/_update/1", "{'doc':{'stock':1}}");

    assertThat(
            postJson("/rugs/_search", "{'query':{'term':{'price':19.9}}}")
                .findValuesAsString("_id"))
        .containsExactly("1");
  }

  @Test
  void pageAfterAMissingValueContinuesAcrossTheChange() {
    indexDocuments("desks", 0, "{'rank':0,'price':1}", "{'rank':1}", "{'rank':2}");
    JsonNode after =
        postJson("/desks/_search", "{'size':2,'sort':['price','rank']}").at("/hits/hits/1/sort");
    indexDocuments("desks", 0, "{'rank':0,'price':0.5}");

    assertThat(
            postJson("/desks/_search", "{'sort':['price','rank'],'search_after':" + after + "}")
                .findValuesAsString("_id"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "nested"})
  void unsafeIntegerAndFractionExcludeEachOther(String name) {
    client
        .put(
            "/" + name,
            """
        {"mappings": {"properties": {"nested": {"type": "nested", "properties": {
          "offers": {"type": "nested", "include_in_root": true}}}}}}""")
        .requireSuccess();
    String source = "{'" + name + "':[{'offers':[{'code':3},{'code':%s}]}]}";
    String unsafe = source.formatted("-9007199254740993");
    indexDocuments(name, 0, source.formatted("1"));

    assertThat(
            indexDocuments(
                name, 1, unsafe, source.formatted("1.5"), source.formatted("2.5"), "{'size':1}"))
        .containsExactly(201, 400, 400, 201);
    indexDocuments(name, 1, source.formatted("2"));
    assertThat(indexDocuments(name, 2, source.formatted("1.5"))).containsExactly(201);
    assertThat(indexDocuments(name, 3, unsafe)).containsExactly(400);

    String range = "{'range':{'" + name + ".offers.code':{'gt':1,'lte':2}}}";
    String nested = "{'nested':{'path':'nested.offers','query':" + range + "}}";
    for (String query : name.equals("plain") ? List.of(range) : List.of(range, nested)) {
      assertThat(
              postJson("/" + name + "/_search", "{'query':" + query + "}")
                  .findValuesAsString("_id"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void truncatingLongIsCountedAndCanBeMadeToRefuseFractions() {
    String mapping = "{\"properties\": {\"price\": {\"type\": \"long\", \"coerce\": %s}}}";
    client.put("/sofas", "{\"mappings\": " + mapping.formatted(true) + "}").requireSuccess();
    indexDocuments("sofas", 0, "{'price':5.99,'size':1}", "{'price':6.0}", "{'price':1e-1}");
    client.put("/sofas/_mapping", mapping.formatted(false)).requireSuccess();

    assertThat(indexDocuments("sofas", 3, "{'price':5.99}", "{'price':6}"))
        .containsExactly(400, 201);
    assertThat(client.get("/metrics").body())
        .containsPattern("kavra_write_truncated_total\\S* 2\\b");
  }

  /** Sends one bulk request with consecutive ids, and returns the statuses of its items. */
  private static List<Integer> indexDocuments(String index, int firstId, String... sources) {
    String body =
        IntStream.range(0, sources.length)
            .mapToObj(i -> "{'index':{'_id':'%d'}}\n%s\n".formatted(firstId + i, sources[i]))
            .collect(Collectors.joining());
    return postJson("/" + index + "/_bulk", body).findValues("status").stream()
        .map(JsonNode::asInt)
        .toList();
  }

  private static JsonNode postJson(String path, String json) {
    return client.post(path, json.replace('\'', '"')).requireSuccess();
  }
}
