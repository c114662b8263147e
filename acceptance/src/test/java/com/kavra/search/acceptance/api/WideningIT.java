package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    assertThat(cluster.getNode(0).getLogFile())
        .content()
        .containsOnlyOnce("Field [price] of type [long] in index [sofas] has dropped digits");
  }

  @ParameterizedTest
  @CsvSource({"asc, price, 0 1 2 4 3", "desc, price, 2 1 0 4 3", "asc, size, 1 2 0 4 3"})
  void pagesOverAWidenedAndAnotherIndexHaveEveryHit(String order, String field, String expected) {
    String prefix = order + "-" + field;
    indexDocuments(prefix + "-other", 0, "{'" + field + "':1}");
    indexDocuments(prefix + "-widened", 1, "{'price':2}");
    indexDocuments(prefix + "-widened", 2, "{'price':2.5}", "{}");
    indexDocuments(prefix + "-other", 4, "{}");

    String body = "{'size':1,'sort':[{'price':{'order':'%s','unmapped_type':'long'}},'_id']%s}";
    List<String> ids = new ArrayList<>();
    String after = "";
    while (ids.size() <= 5) {
      JsonNode hit =
          postJson("/" + prefix + "-*/_search", body.formatted(order, after)).at("/hits/hits/0");
      if (hit.isMissingNode()) {
        break;
      }
      ids.add(hit.get("_id").asString());
      after = ",'search_after':" + hit.get("sort");
    }
    assertThat(ids).containsExactly(expected.split(" "));
  }

  @Test
  void updateFailsAloneIfItsStoredFractionCannotWidenTheField() {
    client.put("/mats", "{\"mappings\": {\"dynamic\": false}}").requireSuccess();
    indexDocuments("mats", 0, "{'code':1.5}", "{}");
    client.put("/mats/_mapping", "{\"dynamic\": true}").requireSuccess();
    indexDocuments("mats", 2, "{'code':9007199254740993,'stock':1}");
    String update = "{'update':{'_id':'%d'}}\n{'doc':{'stock':2}}\n";

    JsonNode result = postJson("/mats/_bulk", update.formatted(0) + update.formatted(1));

    assertThat(result.findValuesAsString("status")).containsExactly("400", "200");
    assertThat(result.findValue("reason").asString()).contains("[code]", "document [2]");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void coerceCannotChangeWhereItDecidesWhichValuesAreIgnored(boolean before, boolean after) {
    String mapping =
        "{\"properties\": {\"size\": {\"type\": \"long\", \"ignore_malformed\": true, \"coerce\": %s}}}";
    String path = "/coerce-" + before;
    client.put(path, "{\"mappings\": " + mapping.formatted(before) + "}").requireSuccess();
    client.put(path + "/_mapping", mapping.formatted(before)).requireSuccess();

    assertThat(client.put(path + "/_mapping", mapping.formatted(after)).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"code", "other"})
  void firstRequestWithAFractionRoundsNoInteger(String templateField) {
    for (String index : List.of("first-", "second-")) {
      createWithTemplate(index + templateField, templateField, "{'index':true}");
    }
    String unsafe = "{'code':9007199254740993}";

    assertThat(indexDocuments("first-" + templateField, 0, unsafe, "{'code':1.5}"))
        .containsExactly(201, 400);
    assertThat(
            indexDocuments(
                "second-" + templateField,
                0,
                "{'code':1}",
                "{'code':1.5}",
                unsafe,
                "{'code':1e300}"))
        .containsExactly(201, 201, 400, 201);
  }

  @Test
  void fractionFollowsTheReplacementOfTheLastUnsafeIntegerInOneBulk() {
    indexDocuments("stools", 0, "{'code':9007199254740993}");
    String item = "{'index':{'_id':'0'}}\n{'code':%s}\n";

    assertThat(
            postJson("/stools/_bulk", item.formatted(2) + item.formatted(2.5))
                .findValuesAsString("status"))
        .containsExactly("200", "200");
  }

  @Test
  void fractionThatCannotWidenIsIgnoredAsMalformed() {
    createWithTemplate("vases", "code", "{'ignore_malformed':true}");
    indexDocuments("vases", 0, "{'code':9007199254740993}");

    assertThat(indexDocuments("vases", 1, "{'code':1.5}")).containsExactly(201);
    assertThat(indexDocuments("vases", 2, "{'code':[2.5,7]}", "{'code':9007199254740995}"))
        .containsOnly(201);
    assertThat(
            postJson("/vases/_search", "{'query':{'exists':{'field':'code'}},'sort':'code'}")
                .findValues("sort"))
        .map(JsonNode::toString)
        .containsExactly("[7]", "[9007199254740993]", "[9007199254740995]");
    assertThat(client.get("/vases/_mapping").requireSuccess().at("/vases/mappings/properties/code"))
        .hasToString("{\"type\":\"long\",\"ignore_malformed\":true}");
  }

  /** Tools send back the mapping that they have read, which must not start to drop fractions. */
  @Test
  void repeatedMappingLeavesAFieldInferredUnlessItDisablesCoercion() {
    indexDocuments("stools", 0, "{'price':20,'stock':1}");
    String mapping =
        "{'properties':{'price':{'type':'long'},'stock':{'type':'long','coerce':false}}}";
    client.put("/stools/_mapping", mapping.replace('\'', '"')).requireSuccess();

    assertThat(indexDocuments("stools", 1, "{'price':19.5}", "{'stock':1.5}"))
        .containsExactly(201, 400);
    assertThat(
            postJson("/stools/_search", "{'query':{'term':{'price':19.5}}}")
                .findValuesAsString("_id"))
        .containsExactly("1");
  }

  @Test
  void fractionOfAScriptThatCannotWidenIsIgnoredAsMalformed() {
    createWithTemplate("bowls", "code", "{'ignore_malformed':true}");
    indexDocuments("bowls", 0, "{'code':9007199254740993}", "{'code':1}");

    postJson("/bowls/_update/1", "{'script':'ctx._source.code = 1.5'}");

    assertThat(
            postJson("/bowls/_search", "{'query':{'exists':{'field':'code'}}}")
                .findValuesAsString("_id"))
        .containsExactly("0");
  }

  private static void createWithTemplate(String index, String field, String mapping) {
    String body = "{'mappings':{'dynamic_templates':[{'numbers':{'match':'%s','mapping':%s}}]}}";
    client.put("/" + index, body.formatted(field, mapping).replace('\'', '"')).requireSuccess();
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
