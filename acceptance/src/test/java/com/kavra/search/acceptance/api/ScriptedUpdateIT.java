package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** JSON arguments use single quotes, and backticks for the quotes within a script. */
final class ScriptedUpdateIT {
  private static ApiTarget target;
  private static RestClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
    client = target.client();
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @Test
  void scriptDecrementsUntilTheStockIsInsufficientAndThenDeletes() {
    postJson("/stock/_doc/1", "{'title':'lamp','stock':3}").requireSuccess();
    String body =
        "{'script':{'source':'if (ctx._source.stock >= params.count) { ctx._source.stock -= params.count } else { ctx.op = `none` }','params':{'count':2}}}";

    JsonNode first = postJson("/stock/_update/1?_source=stock", body).requireSuccess();
    JsonNode second = postJson("/stock/_update/1?_source=true", body).requireSuccess();

    assertThat(first.get("result").asString()).isEqualTo("updated");
    assertJson(
        first.get("get"), "{'_seq_no':1,'_primary_term':1,'found':true,'_source':{'stock':1}}");
    assertThat(second.get("result").asString()).isEqualTo("noop");
    assertJson(second.at("/get/_source"), "{'title':'lamp','stock':1}");
    assertThat(postJson("/stock/_update/1?if_seq_no=0&if_primary_term=1", body).status())
        .isEqualTo(409);
    assertJson(
        postJson("/stock/_update/1", "{'script':'ctx.op = `delete`'}")
            .requireSuccess()
            .get("result"),
        "'deleted'");
    assertThat(postJson("/stock/_update/1", body).status()).isEqualTo(404);
  }

  @Test
  void bulkAppliesScriptsInOrderAndFailsOnlyTheInvalidItems() {
    JsonNode response =
        postJson(
                "/counters/_bulk?_source=true",
                """
                {'update':{'_id':'1'}}
                {'script':'ctx._source.count++','upsert':{'count':10}}
                {'update':{'_id':'2'}}
                {'script':'ctx._source.count++; ctx._source.tags = [ctx.op]','upsert':{'count':10},'scripted_upsert':true}
                {'update':{'_id':'2'}}
                {'script':'ctx._source.count *= 2'}
                {'update':{'_id':'2'}}
                {'script':'ctx._source.count = `many`'}
                {'update':{'_id':'2'}}
                {'script':'ctx._source.count++; ctx._source.missing.size()'}
                {'update':{'_id':'2'}}
                {'script':'ctx._source.count +'}
                {'update':{'_id':'2','_source':{'excludes':'tags'}}}
                {'doc':{'color':'red'}}
                {'update':{'_id':'3','_source':false}}
                {'script':'ctx.op = `none`','upsert':{},'scripted_upsert':true}
                """)
            .requireSuccess();

    assertThat(response.findValues("status"))
        .map(JsonNode::asInt)
        .containsExactly(201, 201, 200, 400, 400, 400, 200, 200);
    assertJson(
        response.findValues("_source"),
        "[{'count':10}, {'count':11,'tags':['create']}, {'count':22,'tags':['create']}, {'count':22,'color':'red'}]");
    assertThat(client.get("/counters/_doc/3").status()).isEqualTo(404);
    assertThat(countMatches("counters", "{'match':{'tags':'create'}}")).isOne();
  }

  @Test
  void scriptThatWidensAnInferredFieldAppliesOnce() {
    postJson("/prices/_doc/1", "{'price':20,'changes':0}").requireSuccess();
    String body =
        "{'script':{'source':'ctx._source.price = ctx._source.price - params.cut; ctx._source.changes++','params':{'cut':%s}}}";

    Stream.of("1", "0.5", "0.25")
        .forEach(cut -> postJson("/prices/_update/1", body.formatted(cut)).requireSuccess());

    assertJson(client.get("/prices/_source/1").requireSuccess(), "{'price':18.25,'changes':3}");
    assertThat(countMatches("prices", "{'range':{'price':{'gt':18.2,'lt':18.3}}}")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ctx._source._id = 1",
        "ctx._source[``] = 1",
        "ctx._source[`a..b`] = 1",
        "ctx._source.count = [`a`: 1]",
        "ctx._source[`😀`.substring(0, 1)] = 1",
        "ctx._source[`😀`.substring(1)] = 1",
        "ctx._source.mixed = [1, [`a`: 1]]"
      })
  void resultThatTheMappingRefusesChangesNothing(String statement) {
    postJson("/refused/_doc/1", "{'count':1}").requireSuccess();

    RestResponse response =
        postJson("/refused/_update/1", "{'script':'ctx._source.count++; " + statement + "'}");

    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertJson(client.get("/refused/_source/1").requireSuccess(), "{'count':1}");
  }

  @Test
  void bulkRefusesTheItemsAfterItsLimitOfReturnedSources() {
    client
        .put(
            "/large",
            "{\"mappings\":{\"dynamic\":false,\"properties\":{\"count\":{\"type\":\"long\"}}}}")
        .requireSuccess();
    postJson("/large/_doc/1", "{'count':0,'content':'" + "x".repeat(1 << 20) + "'}")
        .requireSuccess();

    List<String> statuses =
        postJson(
                "/large/_bulk?_source=count",
                "{'update':{'_id':'1'}}\n{'script':'ctx._source.count++'}\n".repeat(1000))
            .requireSuccess()
            .findValuesAsString("status");

    assertThat(statuses).containsOnly("200", "429").isSorted();
    assertThat(client.get("/large/_source/1").requireSuccess().get("count").asInt())
        .isEqualTo(Collections.frequency(statuses, "200"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'doc':{'price':2}}", "{'script':'ctx._source.price = 2'}"})
  void returnedSourceOmitsTheFieldsThatTheMappingExcludes(String body) {
    client
        .put("/excluded", "{\"mappings\":{\"_source\":{\"excludes\":[\"cost\"]}}}")
        .requireSuccess();
    postJson("/excluded/_doc/1", "{'price':1,'cost':1}").requireSuccess();

    JsonNode single = postJson("/excluded/_update/1?_source=true", body).requireSuccess();
    JsonNode bulk =
        postJson("/excluded/_bulk?_source=price,cost", "{'update':{'_id':'1'}}\n" + body + "\n")
            .requireSuccess();
    client.delete("/excluded").requireSuccess();

    assertJson(single.findValue("_source"), "{'price':2}");
    assertJson(bulk.findValue("_source"), "{'price':2}");
  }

  @Test
  void updateThatWouldReturnADocumentOverTheLimitChangesNothing() {
    client.put("/oversized", "{\"mappings\":{\"dynamic\":false}}").requireSuccess();
    String text = "'" + "x".repeat(1100 << 10) + "'";
    String document = "{'first':" + text + ",'second':" + text + "}";
    postJson("/oversized/_doc/small", "{'first':" + text + "}").requireSuccess();
    postJson("/oversized/_doc/large", document).requireSuccess();
    String bulk =
        """
        {'update':{'_id':'large'}}
        {'script':'ctx.op = `none`'}
        {'update':{'_id':'large'}}
        {'doc':{'count':1}}
        {'update':{'_id':'small'}}
        {'script':'ctx._source.second = ctx._source.first'}
        {'update':{'_id':'small'}}
        {'doc':{'second':%1$s}}
        {'update':{'_id':'new'}}
        {'script':'ctx.op = `none`','upsert':%2$s}
        {'update':{'_id':'new'}}
        {'doc':{},'upsert':%2$s}
        """
            .formatted(text, document);

    JsonNode refused = postJson("/oversized/_bulk?_source=count", bulk).requireSuccess();
    JsonNode applied = postJson("/oversized/_bulk", bulk).requireSuccess();

    assertThat(refused.findValuesAsString("status")).containsOnly("413");
    assertJson(applied.findValues("_version"), "[1, 2, 2, 2, 1, 1]");
  }

  @Test
  void resultOfScriptObeysTheLimitOnNestedObjects() {
    client
        .put(
            "/limited",
            """
    {"settings": {"index.mapping.nested_objects.limit": 2}, "mappings": {"properties": {"offers": {"type": "nested"}}}}""")
        .requireSuccess();
    postJson("/limited/_doc/1", "{'offers':[{'price':1}]}").requireSuccess();
    String addOffer = "{'script':'ctx._source.offers.add([`price`: 2])'}";

    RestResponse second = postJson("/limited/_update/1", addOffer);
    RestResponse third = postJson("/limited/_update/1", addOffer);
    JsonNode stored = client.get("/limited/_doc/1").requireSuccess();
    client.delete("/limited").requireSuccess();

    assertThat(List.of(second.status(), third.status())).containsExactly(200, 400);
    assertThat(third.body()).contains("nested_objects.limit");
    assertThat(stored.at("/_source/offers")).hasSize(2);
  }

  @Test
  void conditionalScriptRefusesAnUpsert() {
    RestResponse response =
        postJson(
            "/conditional/_update/1?if_seq_no=0&if_primary_term=1",
            "{'script':'ctx._source.count++','upsert':{'count':1}}");

    assertThat(response.status()).as(response.body()).isEqualTo(400);
  }

  /** Each bulk has scripts that set one new field, the first of them to a string. */
  @Test
  void scriptsOfABulkAddTheirFieldsInRequestOrder() {
    client.put("/ordered", "{\"settings\":{\"number_of_shards\":3}}").requireSuccess();
    String item =
        "{'update':{'_id':'%d'}}\n{'script':'ctx._source.%s = %s','scripted_upsert':true,'upsert':{}}\n";
    Random random = new Random(1);
    for (int round = 0; round < 12; round++) {
      StringBuilder body = new StringBuilder();
      int firstCodeIndex = random.nextInt(5);
      for (int i = 0; i < 8; i++) {
        String field = i < firstCodeIndex ? "views_" + round + "_" + i : "code_" + round;
        body.append(item.formatted(random.nextInt(6), field, i == firstCodeIndex ? "`A-1`" : "7"));
      }

      JsonNode response = postJson("/ordered/_bulk", body.toString()).requireSuccess();

      assertThat(response.get("errors").asBoolean()).as("%s gave %s", body, response).isFalse();
    }
  }

  @Test
  void updateOfARefusedDocumentMapsNoFieldAfterManyMappingChanges() {
    client
        .put(
            "/assumed",
            "{'mappings':{'properties':{'tag':{'type':'text','analyzer':'keyword'}}}}"
                .replace('\'', '"'))
        .requireSuccess();
    String pair =
        "{'index':{'_id':'%1$s'}}\n{%2$s}\n{'update':{'_id':'%1$s'}}\n{'doc':{'%3$s':1}}\n";
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < 17; i++) {
      body.append(pair.formatted(i, "'first_" + i + "':1", "second_" + i));
    }
    body.append(pair.formatted("a", "'stock':1,'tag':'" + "x".repeat(40_000) + "'", "code"))
        .append("{'index':{'_id':'b'}}\n{'code':'abc'}\n");

    assertThat(
            postJson("/assumed/_bulk", body.toString())
                .requireSuccess()
                .findValuesAsString("status"))
        .endsWith("400", "404", "201");
  }

  @Test
  void fieldOfAScriptRefusesAnUnmappedValueOfALaterItem() {
    String mapping =
        "{'mappings':{'dynamic':'false_allow_templates','dynamic_templates':[{'integers':{'match_mapping_type':'long','mapping':{'type':'long'}}}]}}";
    client.put("/templated", mapping.replace('\'', '"')).requireSuccess();
    String body =
        """
        {'update':{'_id':'a'}}
        {'script':'ctx._source.width = 42','scripted_upsert':true,'upsert':{}}
        {'index':{'_id':'b'}}
        {'width':'M'}
        """;

    assertThat(postJson("/templated/_bulk", body).requireSuccess().findValuesAsString("status"))
        .containsExactly("201", "400");
  }

  /** An even seed sends some items through an alias. */
  @ParameterizedTest
  @CsvSource({
    "1, false_allow_templates, 30",
    "2, false_allow_templates, 30",
    "3, strict_allow_templates, 30",
    "4, strict_allow_templates, 30",
    "5, false_allow_templates, 2",
    "9, false_allow_templates, 7",
    "7, strict_allow_templates, 7",
    "11, strict_allow_templates, 2",
    "6, false_allow_templates, 7",
    "8, strict_allow_templates, 2",
    "12, true, 30",
    "13, true, 30",
    "14, true, 7",
    "15, true, 7",
    "16, true, 2",
    "17, true, 2"
  })
  void bulkWithScriptsHasTheOutcomesOfSingleRequests(int seed, String dynamic, int idCount) {
    Random random = new Random(seed);
    String definition =
        "{'aliases':{'%s-alias':{}},'mappings':{'dynamic':'%s','dynamic_templates':[{'integers':{'match_mapping_type':'long','mapping':{'type':'long'}}}]}}";
    String singleIndex = "single-" + seed;
    String bulkIndex = "bulk-" + seed;
    for (String index : List.of(singleIndex, bulkIndex)) {
      client
          .put("/" + index, definition.formatted(index, dynamic).replace('\'', '"'))
          .requireSuccess();
    }
    List<String> expectedStatuses = new ArrayList<>();
    StringBuilder body = new StringBuilder();
    for (int itemIndex = 0; itemIndex < 30; itemIndex++) {
      int id = itemIndex % idCount;
      String field = "f" + random.nextInt(8);
      String value = List.of("42", "'M'", "'7'", "[1,'M']").get(random.nextInt(4));
      String source = "{'%s':%s}".formatted(field, value);
      String item =
          switch (random.nextInt(4)) {
            case 0 -> "{'index':{'_index':'%s','_id':'%d'}}\n" + source + "\n";
            case 1 ->
                "{'update':{'_index':'%s','_id':'%d'}}\n{'doc_as_upsert':true,'doc':"
                    + source
                    + "}\n";
            default ->
                "{'update':{'_index':'%s','_id':'%d'}}\n{'scripted_upsert':true,'upsert':{},'script':{'source':'ctx._source."
                    + field
                    + " = params."
                    + field
                    + "','params':"
                    + source
                    + "}}\n";
          };
      expectedStatuses.addAll(
          postJson("/_bulk", item.formatted(singleIndex, id))
              .requireSuccess()
              .findValuesAsString("status"));
      body.append(
          item.formatted(
              seed % 2 == 0 && random.nextBoolean() ? bulkIndex + "-alias" : bulkIndex, id));
    }

    assertThat(postJson("/_bulk", body.toString()).requireSuccess().findValuesAsString("status"))
        .isEqualTo(expectedStatuses);
    for (int number = 0; number < 8; number++) {
      String query = "{'exists':{'field':'f%d'}}".formatted(number);
      // A value that a later item's field accepts may be indexed too.
      assertThat(countMatches(bulkIndex, query))
          .isGreaterThanOrEqualTo(countMatches(singleIndex, query));
    }
  }

  @Test
  void fieldOfAScriptAcceptsTheMixedArrayOfALaterItem() {
    String body =
        """
        {'update':{'_id':'a'}}
        {'script':'ctx._source.size = `M`','scripted_upsert':true,'upsert':{}}
        {'index':{'_id':'b'}}
        {'size':[38,'M']}
        """;

    assertThat(postJson("/mixed-item/_bulk", body).requireSuccess().findValuesAsString("status"))
        .containsExactly("201", "201");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void fieldOfAScriptAcceptsTheMixedArrayOfALaterScript(int shardCount) {
    String path = "/mixed-script-" + shardCount;
    client
        .put(path, "{\"settings\":{\"number_of_shards\":%d}}".formatted(shardCount))
        .requireSuccess();
    String body =
        """
        {'update':{'_id':'c'}}
        {'script':'ctx._source.size = [36, `S`]','scripted_upsert':true,'upsert':{}}
        {'update':{'_id':'a'}}
        {'script':'ctx._source.size = `M`','scripted_upsert':true,'upsert':{}}
        {'update':{'_id':'b'}}
        {'script':'ctx._source.size = [38, `M`]','scripted_upsert':true,'upsert':{}}
        """;

    assertThat(postJson(path + "/_bulk", body).requireSuccess().findValuesAsString("status"))
        .containsExactly("400", "201", "201");
  }

  @Test
  void scriptDoesNotOvertakeOneThatWaitsForItsIdUnderAnotherName() {
    client.put("/named", "{\"aliases\":{\"named-alias\":{}}}").requireSuccess();
    String item =
        "{'update':{'_index':'%s','_id':'%s'}}\n{'script':'ctx._source.%s','scripted_upsert':true,'upsert':{}}\n";
    postJson("/named/_doc/a", "{'stock':1}").requireSuccess();
    String body =
        item.formatted("named-alias", "a", "stock = 3")
            + item.formatted("named", "a", "sku = `A-1`")
            + item.formatted("named", "b", "sku = 7");

    assertThat(postJson("/_bulk", body).requireSuccess().findValuesAsString("status"))
        .containsExactly("200", "200", "201");
  }

  @Test
  void scriptsThatWriteAnIgnoredFieldAllApply() {
    client
        .put("/ignoring", "{\"mappings\":{\"dynamic\":\"false_allow_templates\"}}")
        .requireSuccess();
    String item =
        "{'update':{'_id':'%d'}}\n{'script':'ctx._source.note = 1','scripted_upsert':true,'upsert':{}}\n";
    String body = IntStream.range(0, 200).mapToObj(item::formatted).collect(Collectors.joining());

    assertThat(
            postJson("/ignoring/_bulk?timeout=10m", body)
                .requireSuccess()
                .findValuesAsString("status"))
        .containsOnly("201");
  }

  private static int countMatches(String index, String query) {
    postJson("/" + index + "/_refresh", "").requireSuccess();
    return postJson("/" + index + "/_count", "{'query':" + query + "}")
        .requireSuccess()
        .get("count")
        .asInt();
  }

  private static RestResponse postJson(String path, String json) {
    return client.post(path, json.replace('\'', '"').replace('`', '\''));
  }

  private static void assertJson(Object actual, String expected) {
    assertThat(actual).hasToString(expected.replace('\'', '"'));
  }
}
