package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Requests that frameworks and copy tools send by themselves. Each test also passes on OpenSearch.
 */
class ConnectorRequestsIT {
  private static final String DEFINITION =
      """
      {'settings': {'analysis.analyzer.plain.tokenizer': 'whitespace'},
       'aliases': {'current': {'routing': 'a'}}}""";

  private static ApiTarget target;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
    sendRequest("PUT /shop", "{'aliases': {'live': {}}}").requireSuccess();
    sendRequest("PUT /shop/_doc/7?refresh", "{'stock': 1}").requireSuccess();
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @Test
  void acceptsUnsetOptionsOfHighLevelClient() {
    sendRequest("PUT /unset/_create/1?version=-4", "{'stock': 1}").requireSuccess();
    assertThat(sendRequest("PUT /unset/_create/1?version=-4", "{'stock': 2}").status())
        .isEqualTo(409);
    assertThat(
            sendRequest(
                    "POST /unset/_bulk",
                    "{'create':{'_id':'2','version':-4}}\n{}\n{'index':{'_id':'3','version':-3}}\n{}\n")
                .requireSuccess()
                .get("errors")
                .asBoolean())
        .isFalse();
    JsonNode documents =
        sendRequest(
                "POST /_mget",
                """
        {'docs': [{'_index': 'unset', '_id': '1', 'routing': null, 'stored_fields': null,
                   'version': -3, 'version_type': 'internal', '_source': null}]}""")
            .requireSuccess();
    assertThat(documents.at("/docs/0/_source/stock").asInt()).isEqualTo(1);
    JsonNode pointInTime =
        sendRequest(
                "POST /unset/_search/point_in_time?keep_alive=1m",
                """
        {'keep_alive': '1m', 'allow_partial_pit_creation': false, 'indices': ['unset'],
         'expand_wildcards': ['open'], 'ignore_unavailable': false, 'allow_no_indices': true,
         'ignore_throttled': true}""")
            .requireSuccess();
    assertThat(pointInTime.path("pit_id").asString()).isNotEmpty();
  }

  /** The requests of {@code elasticdump --type=analyzer}. */
  @Test
  void acceptsUnsetSnapshotOptionsOfHighLevelClient() {
    sendRequest("PUT /saved/_doc/1", "{}").requireSuccess();
    sendRequest(
            "PUT /_snapshot/unset",
            "{'name': 'unset', 'type': 'fs', 'settings': {'location': 'unset'}, 'verify': true}")
        .requireSuccess();
    sendRequest(
            "PUT /_snapshot/unset/one?wait_for_completion=true",
            """
            {'repository': 'unset', 'snapshot': 'one', 'indices': ['saved'], 'partial': false, 'settings': {},
             'include_global_state': true, 'expand_wildcards': ['open', 'hidden'], 'ignore_unavailable': false,
             'allow_no_indices': true, 'ignore_throttled': false, 'metadata': null}""")
        .requireSuccess();
    String restore = "POST /_snapshot/unset/one/_restore?wait_for_completion=true";
    sendRequest(
            restore,
            """
            {'indices': [], 'expand_wildcards': ['open'], 'ignore_unavailable': false, 'allow_no_indices': true,
             'ignore_throttled': false, 'rename_pattern': 'saved', 'rename_replacement': 'restored',
             'include_global_state': false, 'partial': false, 'include_aliases': true, 'index_settings': {},
             'ignore_index_settings': [], 'storage_type': 'local', 'alias_write_index_policy': 'preserve'}""")
        .requireSuccess();

    assertThat(sendRequest("GET /restored/_doc/1", "").status()).isEqualTo(200);
    Map.of(
            "expand_wildcards", "['closed']",
            "allow_no_indices", "false",
            "storage_type", "'remote_snapshot'",
            "alias_write_index_policy", "'strip_write_index'")
        .forEach(
            (name, value) ->
                assertThat(
                        sendRequest(restore, "{'%s': %s}".formatted(name, value)).getErrorReason())
                    .contains(name));
  }

  @ParameterizedTest
  @CsvSource({
    "POST /_reindex/node:1/_rethrottle?requests_per_second=1&group_by=none",
    "POST /_tasks/_cancel?task_id=node:1"
  })
  void taskRequestOfHighLevelClientNamesOneTask(String request) {
    RestResponse response = sendRequest(request, "");

    assertThat(response.status()).as(response.body()).isEqualTo(404);
  }

  @Test
  void itemsThatAreResentAfterTheLimitOfReturnedSourcesApplyOnceAndInOrder() {
    sendRequest("PUT /large", "{'mappings': {'dynamic': false}}").requireSuccess();
    sendRequest("PUT /large/_doc/1", "{'step': 0, 'text': '%s'}".formatted("x".repeat(1 << 20)))
        .requireSuccess();
    String template =
        """
        {'update': {'_id': '1', '_source': %b}}
        {'script': {'source': 'if (ctx._source.step == params.step) { ctx._source.step += 1 } else { ctx._source.step = -1 }', 'params': {'step': %d}}}
        """;
    List<String> items =
        IntStream.range(0, 48).mapToObj(step -> template.formatted(step % 2 == 0, step)).toList();
    int refusalCount = 0;

    for (int attemptNumber = 0; attemptNumber < 48 && !items.isEmpty(); attemptNumber++) {
      JsonNode results = sendRequest("POST /large/_bulk", String.join("", items)).requireSuccess();
      items =
          IntStream.range(0, items.size())
              .filter(index -> results.at("/items/" + index + "/update/status").asInt() == 429)
              .mapToObj(items::get)
              .toList();
      refusalCount += items.size();
    }

    assertThat(refusalCount).isPositive();
    assertThat(sendRequest("GET /large/_source/1", "").requireSuccess().get("step").asInt())
        .isEqualTo(48);
  }

  @Test
  void setsAnalyzersOfNewIndexBetweenCloseAndOpen() {
    sendRequest("PUT /analyzed", "").requireSuccess();
    sendRequest("POST /analyzed/_close", "").requireSuccess();
    sendRequest(
            "PUT /analyzed/_settings",
            "{'index': {'analysis': {'analyzer': {'plain': {'tokenizer': 'whitespace'}}}}}")
        .requireSuccess();
    sendRequest("POST /analyzed/_open", "").requireSuccess();
    sendRequest(
            "PUT /analyzed/_mapping",
            "{'properties': {'title': {'type': 'text', 'analyzer': 'plain'}}}")
        .requireSuccess();

    assertThat(
            sendRequest("POST /analyzed/_analyze", "{'field': 'title', 'text': 'AB-12'}")
                .requireSuccess()
                .at("/tokens/0/token")
                .asString())
        .isEqualTo("AB-12");
  }

  /** Clients read any status but 200 as absent, so a 400 is a wrong answer. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /shop/_doc/%s?routing=null | 7
          /shop/_doc/%s?stored_fields=_none_&_source=false | 7
          /shop/_doc/%s?stored_fields=stock&realtime=false&refresh=true&preference=_local | 7
          /shop/_source/%s?routing=a | 7
          /%s?local=true&flat_settings=true&include_defaults=false | shop
          /%s?ignore_throttled=false&expand_wildcards=open,closed&allow_no_indices=false | shop
          /%s?ignore_unavailable=true&allow_no_indices=false | shop
          /shop,%s*?allow_no_indices=false&expand_wildcards=hidden,open | sho
          /%s?expand_wildcards=&ignore_unavailable=true&allow_no_indices=false | shop
          /_alias/%s?local=true&ignore_throttled=false | live
          /_alias/%s,other*,-other1 | live
          """)
  void headReportsExistence(String pathTemplate, String existingName) {
    assertThat(sendRequest("HEAD " + pathTemplate.formatted(existingName), "").status())
        .isEqualTo(200);
    assertThat(sendRequest("HEAD " + pathTemplate.formatted("absent"), "").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HEAD /_template/a",
        "HEAD /_index_template/a",
        "HEAD /_component_template/a",
        "GET /sho*,-shop/_count?allow_no_indices=false",
        "POST /absent*/_refresh?allow_no_indices=false"
      })
  void absentResourceGets404(String request) {
    assertThat(sendRequest(request, "").status()).isEqualTo(404);
  }

  @ParameterizedTest(name = "{0} {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          GET /shop/_doc/7?routing=a | `` | /_source/stock | 1
          GET /shop/_doc/7?stored_fields=_none_ | `` | /_source | ``
          GET /shop/_source/7?routing=a | `` | /stock | 1
          POST /shop/_mget?routing=a | {'docs': [{'_id': '7', 'routing': 'b'}]} | /docs/0/found | true
          POST /shop/_search?routing=a,b | {} | /hits/total/value | 1
          POST /shop/_count?routing=a | {} | /count | 1
          POST /shop/_msearch | {'routing': 'a', 'expand_wildcards': ['open']}¶{}¶ | /responses/0/hits/total/value | 1
          POST /shop/_explain/7?routing=a | {'query': {'match_all': {}}} | /matched | true
          POST /sho*/_count?expand_wildcards=closed | {} | /count | 0
          POST /sho*/_count?expand_wildcards=open,none | {} | /count | 0
          POST /sho*/_count?expand_wildcards=none,open | {} | /count | 1
          GET /_alias/l*,-li* | `` | /shop | ``
          GET /_alias/l*,-live,liv* | `` | /shop/aliases/live | {}
          POST /shop/_search | {'stored_fields': ['*'], '_source': true} | /hits/hits/0/_source/stock | 1
          POST /shop/_search | {'stored_fields': ['stock', '_source']} | /hits/hits/0/_source/stock | 1
          POST /shop/_search | {'stored_fields': ['*']} | /hits/hits/0/_source | ``
          """)
  void readHasTheResultOfOneShard(String request, String body, String pointer, String expected) {
    assertThat(sendRequest(request, body).requireSuccess().at(pointer)).hasToString(expected);
  }

  /** OpenSearch applies the exclusion, and Kavra Search refuses it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          DELETE /shop/_alias/tenant*,-tenant1 | ``
          POST /_aliases | {'actions': [{'remove': {'index': 'shop', 'aliases': ['tenant*', '-tenant1']}}]}
          """)
  void removalKeepsAnExcludedAlias(String request, String body) {
    sendRequest("PUT /shop/_alias/tenant1", "").requireSuccess();
    sendRequest("PUT /shop/_alias/tenant2", "").requireSuccess();

    assertThat(sendRequest(request, body).status()).isIn(200, 400);

    assertThat(sendRequest("HEAD /_alias/tenant1", "").status()).isEqualTo(200);
  }

  @Test
  void writesWithDifferentRoutingValuesAddressOneDocument() {
    sendRequest("PUT /routed/_doc/1?routing=a", "{'stock': 1}").requireSuccess();
    sendRequest("POST /routed/_update/1?routing=b", "{'doc': {'stock': 2}}").requireSuccess();
    assertThat(sendRequest("PUT /routed/_create/1?routing=c", "{}").status()).isEqualTo(409);
    String bulk =
        "{'update': {'_id': '1', 'routing': 5}}¶{'doc': {'stock': 3}}¶{'index': {'_id': '2', 'routing': 'e'}}¶{}¶";
    assertThat(
            sendRequest("POST /routed/_bulk?routing=d", bulk)
                .requireSuccess()
                .findValuesAsString("result"))
        .containsExactly("updated", "created");

    assertThat(
            sendRequest("DELETE /routed/_doc/1?routing=f&refresh", "")
                .requireSuccess()
                .get("_version"))
        .hasToString("4");
    assertThat(
            sendRequest("POST /routed/_delete_by_query?routing=g", "{'query': {'match_all': {}}}")
                .requireSuccess()
                .get("deleted"))
        .hasToString("1");
  }

  @Test
  void sniffedAddressServesRequests() {
    String address =
        sendRequest("GET /_nodes/_all/http", "")
            .requireSuccess()
            .findValue("publish_address")
            .asString();

    assertThat(RestClient.create("http://" + address).get("/shop/_doc/7").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "available>low, asc, b a c",
    "available>low, desc, c a b",
    "available>prices[avg], desc, a b c",
    "available>prices.count, asc, c b a",
    "available>cheap>total.value, desc, b a c",
    "available>cheap.doc_count, asc, c a b"
  })
  void termsAreOrderedByAMetricBelowFilters(String path, String direction, String expectedKeys) {
    sendRequest(
            "POST /offers/_bulk?refresh",
            """
      {'index': {'_id': 1}}¶{'brand': 'a', 'price': 1, 'stock': 0}
      {'index': {'_id': 2}}¶{'brand': 'a', 'price': 8, 'stock': 1}
      {'index': {'_id': 3}}¶{'brand': 'a', 'price': 20, 'stock': 1}
      {'index': {'_id': 4}}¶{'brand': 'b', 'price': 5, 'stock': 2}
      {'index': {'_id': 5}}¶{'brand': 'c', 'price': 2, 'stock': 0}
      """)
        .requireSuccess();
    String search =
        """
      {'size': 0, 'aggs': {'brands': {'terms': {'field': 'brand.keyword', 'order': {'%s': '%s'}},
        'aggs': {'available': {'filter': {'range': {'stock': {'gt': 0}}}, 'aggs': {
          'low': {'min': {'field': 'price'}}, 'prices': {'stats': {'field': 'price'}},
          'cheap': {'filter': {'range': {'price': {'lt': 10}}},
                    'aggs': {'total': {'sum': {'field': 'stock'}}}}}}}}}}"""
            .formatted(path, direction);

    assertThat(
            sendRequest("POST /offers/_search", search).requireSuccess().findValuesAsString("key"))
        .containsExactly(expectedKeys.split(" ", -1));
  }

  @Test
  void settingsContainOnlyWhatOpenSearchAccepts() {
    sendRequest("PUT /original", DEFINITION).requireSuccess();

    JsonNode description =
        sendRequest("GET /original/_settings?include_defaults", "")
            .requireSuccess()
            .get("original");

    assertThat(description.at("/settings/index").propertyNames())
        .contains("analysis")
        .isSubsetOf(
            "analysis",
            "creation_date",
            "number_of_replicas",
            "number_of_shards",
            "provided_name",
            "replication",
            "uuid",
            "version");
    assertThat(description.at("/defaults/index/max_result_window").asString()).isEqualTo("10000");
  }

  @Test
  void indexIsCreatedFromTheSettingsThatElasticdumpReadsFromOpenSearch() {
    String definition =
        """
        {'settings': {'index': {'replication': {'type': 'DOCUMENT'}, 'routing_partition_size': '1',
          'number_of_shards': '1', 'analysis': {'analyzer': {'plain': {'tokenizer': 'whitespace'}}}}}}""";
    sendRequest("PUT /copy", definition).requireSuccess();

    assertThat(
            sendRequest("POST /copy/_analyze", "{'analyzer': 'plain', 'text': 'A-b c'}")
                .requireSuccess()
                .findValuesAsString("token"))
        .containsExactly("A-b", "c");
  }

  private static RestResponse sendRequest(String request, String body) {
    String[] methodAndPath = request.split(" ", 2);
    return target
        .client()
        .send(
            methodAndPath[0],
            methodAndPath[1],
            BodyPublishers.ofString(body.replace('\'', '"').replace('¶', '\n')));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | _delete_by_query | {"query": {"match_all": {}}}
          POST | _update_by_query | {}
          PUT | _settings | {"max_result_window": 5}
          PUT | _mapping | {"dynamic": false}
          PUT | _block/write | ''
          """)
  void changeWithAMisspelledExclusionGets404(String method, String endpoint, String body) {
    String request = method + " /spared*,-spraed/" + endpoint;
    sendRequest("PUT /spared/_doc/1", "{}").requireSuccess();

    assertThat(sendRequest(request, body).status()).isEqualTo(404);
    sendRequest("GET /spared*,-spraed/_count", "").requireSuccess();
    sendRequest(request + "?ignore_unavailable=true", body).requireSuccess();
    sendRequest("DELETE /spared", "").requireSuccess();
  }

  @Test
  void aliasIsNotAddedToTheIndicesOfAnExcludedAlias() {
    sendRequest("PUT /part-1", "{'aliases': {'retired': {}}}").requireSuccess();
    sendRequest("PUT /part-2", "").requireSuccess();

    assertThat(sendRequest("PUT /part-*,-retird/_alias/parts", "").status()).isEqualTo(404);
    assertThat(sendRequest("DELETE /part-*,-retird/_alias/retired", "").status()).isEqualTo(404);
    assertThat(
            sendRequest(
                    "POST /_reindex",
                    "{'source': {'index': 'part-*,-retird'}, 'dest': {'index': 'copied'}}")
                .status())
        .isEqualTo(404);
    assertThat(sendRequest("PUT /-part-1,part-*/_alias/parts", "").status()).isEqualTo(404);
    sendRequest("PUT /part-*,-retired/_alias/parts", "").requireSuccess();
    sendRequest("PUT /part-*,-retire*/_alias/parts", "").requireSuccess();

    assertThat(sendRequest("GET /_alias/parts", "").requireSuccess().propertyNames())
        .containsExactly("part-2");
    sendRequest("DELETE /part-1,part-2", "").requireSuccess();
  }
}
