package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.DocumentIds;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Feature sets, models, {@code sltr} and {@code rescore} through HTTP, on three nodes. */
final class LearningToRankIT {
  private static final int DOCUMENT_COUNT = 300;
  private static final String MATCH = "{'match':{'title':'w1 w2'}}";
  private static final Map<String, String> FEATURES =
      ImmutableMap.of(
          "text", "{'match':{'title':'{{words}}'}}",
          "price",
              "{'function_score':{'query':{'exists':{'field':'price'}},'field_value_factor':{'field':'price'}}}",
          "red",
              "{'nested':{'path':'variants','score_mode':'sum','query':{'term':{'variants.color':'red'}}}}",
          "stock", "{'script_score':{'query':{'match_all':{}},'script':'doc.stock.value'}}");
  private static final String TREES =
      "[{'nodeid':0,'split':'price','split_condition':40,'yes':1,'no':2,'missing':1,'children':[{'nodeid':1,'split':'red','split_condition':1,'yes':3,'no':4,'missing':4,'children':[{'nodeid':3,'leaf':8},{'nodeid':4,'leaf':-2}]},{'nodeid':2,'leaf':0.5}]},"
          + "{'nodeid':0,'split':'text','split_condition':0.6,'yes':1,'no':2,'missing':2,'children':[{'nodeid':2,'leaf':3},{'nodeid':1,'leaf':1}]}]";
  private static final String RESCORE = formatRescore("trees", 50);
  private static final String LOG =
      "'ext':{'ltr_log':{'log_specs':{'name':'log','rescore_index':0}}}";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static TestCluster cluster;

  private record Hit(String id, float score) {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            3,
            Map.of("path.repo", directory.resolve("backups").toString()));
    createIndex("one", 1);
    Random random = new Random(1);
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      bulk.append(
          "{'index':{'_id':'%d'}}\n{'title':'%s','price':%s,'stock':%d,'brand':'b%d','variants':%s}\n"
              .formatted(
                  id,
                  random
                      .ints(1 + random.nextInt(9), 0, 12)
                      .mapToObj(word -> "w" + word)
                      .collect(Collectors.joining(" ")),
                  id % 7 == 0 ? null : id % 100,
                  id,
                  random.nextInt(40),
                  random
                      .ints(random.nextInt(4), 0, 2)
                      .mapToObj(color -> color == 0 ? "{'color':'red'}" : "{'color':'blue'}")
                      .toList()));
    }
    assertThat(send("POST", "/one/_bulk", bulk.toString()).get("errors").asBoolean()).isFalse();
    copyIndex("five", 5);
    send("PUT", "/_ltr", "");
    send(
        "POST",
        "/_ltr/_featureset/shop",
        "{'validation':{'index':'one','params':{'words':'w1'}},'featureset':{'features':%s}}"
            .formatted(
                FEATURES.entrySet().stream()
                    .map(
                        each ->
                            "{'name':'%s','params':['words'],'template':%s}"
                                .formatted(each.getKey(), each.getValue()))
                    .toList()));
    createModel("trees", "model/xgboost+json", TREES);
    createModel("stock", "model/linear", "{'stock':1}");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /**
   * The model gets each feature from an ordinary search, and evaluates the trees with conditions.
   */
  @Test
  void pagesAndLogsEqualThoseOfANaiveModel() {
    Map<String, Map<String, Float>> features = new LinkedHashMap<>();
    FEATURES.forEach(
        (name, template) ->
            features.put(
                name,
                listHits(
                        search(
                            "one", "'size':1000,'query':" + template.replace("{{words}}", "w1 w3")))
                    .stream()
                    .collect(Collectors.toMap(Hit::id, Hit::score))));
    Random random = new Random(2);
    for (int i = 0; i < 40; i++) {
      int window = random.nextInt(200);
      int from = random.nextInt(8);
      int size = 1 + random.nextInt(20);
      String query =
          "'query':"
              + (random.nextBoolean()
                  ? MATCH
                  : "{'hybrid':{'pagination_depth':90,'queries':[%s,{'match':{'title':'w5'}}]}}"
                      .formatted(MATCH))
              + (random.nextBoolean() ? ",'collapse':{'field':'brand'}" : "");
      List<Hit> original =
          listHits(search("one", query + ",'size':" + Math.max(window, from + size)));
      List<Hit> expected =
          Streams.mapWithIndex(
                  original.stream(),
                  (hit, rank) ->
                      new Hit(
                          hit.id, hit.score + (rank < window ? predictScore(features, hit.id) : 0)))
              .sorted(
                  Comparator.<Hit>comparingDouble(hit -> -hit.score)
                      .thenComparingLong(hit -> DocumentIds.computeHash(hit.id)))
              .skip(from)
              .limit(size)
              .toList();
      String request =
          "{%s,'from':%d,'size':%d,'explain':true,%s,%s}"
              .formatted(query, from, size, formatRescore("trees", window), LOG);

      for (String index : List.of("one", "five")) {
        JsonNode response =
            cluster
                .getClient(i % 3)
                .post("/" + index + "/_search", quote(request))
                .requireSuccess();
        assertThat(listHits(response)).as(request).isEqualTo(expected);
        for (JsonNode hit : response.at("/hits/hits")) {
          assertThat(hit.at("/_explanation/value")).isEqualTo(hit.get("_score"));
          assertThat(
                  hit.at("/fields/_ltrlog/0/log")
                      .valueStream()
                      .map(entry -> entry.has("value") ? entry.get("value").asFloat() : null))
              .containsExactlyElementsOf(
                  features.values().stream()
                      .map(values -> values.get(hit.get("_id").asString()))
                      .toList());
        }
      }
    }
  }

  @Test
  void namedQueryLogsAFeatureSetBesideOtherOptions() {
    String request =
        "'query':{'bool':{'filter':[{'ids':{'values':['7']}},{'sltr':{'_name':'logged','featureset':'shop','active_features':['price','stock'],'params':{'words':''}}}]}},"
            + "'docvalue_fields':['stock'],'aggs':{'all':{'meta':{'a':1},'top_hits':{}}},'ext':{'ltr_log':{'log_specs':[{'named_query':'logged'},{'name':'zeros','named_query':'logged','missing_as_zero':true}]}}";
    for (String path : List.of("/five/_search", "/five/_search?scroll=1m")) {
      JsonNode response = send("POST", path, "{" + request + "}");

      assertThat(response.at("/hits/hits/0/fields").toString())
          .isEqualTo(
              quote(
                  "{'stock':[7],'_ltrlog':[{'logged':[{'name':'text'},{'name':'price'},{'name':'red'},{'name':'stock','value':7.0}],'zeros':[{'name':'text','value':0.0},{'name':'price','value':0.0},{'name':'red','value':0.0},{'name':'stock','value':7.0}]}]}"));
      assertThat(response.at("/aggregations/all/meta/a").asInt()).isEqualTo(1);
      assertThat(response.at("/aggregations/all/hits/hits/0/_id").asString()).isEqualTo("7");
    }
  }

  @Test
  void stagesAliasesAndInnerHitsCombine() {
    String stages =
        "'rescore':[{'window_size':80,'query':{'rescore_query':{'term':{'brand':'b1'}}}},%s],'collapse':{'field':'brand','inner_hits':{'name':'group'}}"
            .formatted(formatRescore("trees", 15).replace("'rescore':", ""));
    String filter = "{'range':{'price':{'gte':20}}}";
    send("PUT", "/five/_alias/costly", "{'filter':%s}".formatted(filter));

    JsonNode actual = search("costly", "'query':%s,%s".formatted(MATCH, stages));

    assertThat(listHits(actual))
        .hasSize(10)
        .isEqualTo(
            listHits(
                search(
                    "one",
                    "'query':{'bool':{'must':%s,'filter':%s}},%s"
                        .formatted(MATCH, filter, stages))));
    assertThat(actual.at("/hits/hits"))
        .allSatisfy(
            hit ->
                assertThat(hit.at("/inner_hits/group/hits/hits/0/_id")).isEqualTo(hit.get("_id")));
  }

  @Test
  void scoresFeaturesAndSourcesComeFromOneSnapshot() {
    copyIndex("live", 3);
    CompletableFuture<Void> updates =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 300; i++) {
                send(
                    "POST",
                    "/live/_update/" + i % 20,
                    "{'doc':{'stock':%d%s}}"
                        .formatted(1000 + i, i % 3 == 0 ? ",'title':'w" + i + "'" : ""));
              }
            });
    boolean wasFinished;
    do {
      wasFinished = updates.isDone();
      assertThat(search("live", formatRescore("stock", 300) + "," + LOG).at("/hits/hits"))
          .hasSize(10)
          .allSatisfy(
              hit -> {
                assertThat(hit.get("_score").asFloat())
                    .isEqualTo(1 + hit.at("/_source/stock").asFloat());
                assertThat(hit.at("/fields/_ltrlog/0/log/3/value").asFloat())
                    .isEqualTo(hit.at("/_source/stock").asFloat());
              });
    } while (!wasFinished);
    updates.join();
    assertThat(listHits(search("live", formatRescore("stock", 300))).getFirst())
        .isEqualTo(new Hit("19", 1300));
  }

  @Test
  void answersSurviveMovesRestartsDamagedFilesAndRestores() throws IOException {
    String request = "'query':%s,%s".formatted(MATCH, RESCORE);
    List<Hit> expected = listHits(search("one", request));
    copyIndex("moved", 3);
    Random random = new Random(1);
    await().until(() -> cluster.tryStartRandomMove("moved", random));
    assertThat(listHits(search("moved", request))).isEqualTo(expected);
    cluster.waitUntilGreen();
    cluster.killAll();
    try (Stream<Path> files = Files.walk(directory.resolve("cluster"))) {
      List<Path> stores = files.filter(path -> path.endsWith("member/ranking")).toList();
      assertThat(stores).hasSize(3);
      MoreFiles.deleteRecursively(stores.getFirst());
      for (Path file : MoreFiles.listFiles(stores.getLast())) {
        Files.writeString(file, "damaged");
      }
    }
    cluster.getLocalCluster().start(3);
    cluster.waitUntilGreen();
    send(
        "PUT",
        "/_snapshot/backups",
        "{'type':'fs','settings':{'location':'%s'}}".formatted(directory.resolve("backups")));
    send("PUT", "/_snapshot/backups/one?wait_for_completion=true", "{'indices':'moved'}");
    send(
        "POST",
        "/_snapshot/backups/one/_restore?wait_for_completion=true",
        "{'rename_pattern':'moved','rename_replacement':'restored'}");

    for (int node = 0; node < 3; node++) {
      assertThat(
              listHits(
                  cluster
                      .getClient(node)
                      .post("/restored/_search", quote("{" + request + "}"))
                      .requireSuccess()))
          .isEqualTo(expected);
    }
    assertThat(
            listHits(
                send("POST", "/_msearch", "{'index':'moved'}\n{" + request + "}\n")
                    .at("/responses/0")))
        .isEqualTo(expected);
    String pointInTime =
        send("POST", "/moved/_search/point_in_time?keep_alive=5m", "").get("pit_id").asString();
    send("DELETE", "/moved/_doc/" + expected.getFirst().id, "");
    assertThat(
            listHits(
                send("POST", "/_search", "{%s,'pit':{'id':'%s'}}".formatted(request, pointInTime))))
        .isEqualTo(expected);
  }

  @Test
  void modelKeepsItsFeaturesWhenTheSetChangesAndCanBeCopied() {
    String feature = "{'name':'a','template':{'match_all':{'boost':%d}}}";
    String creation = "{'featureset':{'features':[%s]}}".formatted(feature.formatted(2));
    String model =
        "{'model':{'name':'first','model':{'type':'model/linear','definition':{'a':10}}}}";
    assertThat(send("PUT", "/_ltr/_featureset/changing", creation).get("_version").asInt())
        .isEqualTo(1);
    send("POST", "/_ltr/_featureset/changing/_createmodel", model);
    assertThat(
            send(
                    "POST",
                    "/_ltr/_featureset/changing/_addfeatures",
                    "{'merge':true,'features':[%s]}".formatted(feature.formatted(3)))
                .get("_version")
                .asInt())
        .isEqualTo(2);

    assertThat(cluster.getClient(1).put("/_ltr/_featureset/changing", quote(creation)).status())
        .isEqualTo(409);
    assertThat(
            cluster
                .getClient(1)
                .post("/_ltr/_featureset/changing/_createmodel", quote(model))
                .getErrorReason())
        .contains("not updatable");
    assertThat(
            send("GET", "/_ltr/_featureset/changing", "")
                .at("/_source/featureset/features/0")
                .toString())
        .isEqualTo(quote(feature.formatted(3)));
    ObjectNode copy =
        ((ObjectNode) send("GET", "/_ltr/_model/first", "").at("/_source/model")).without("name");
    send("PUT", "/_ltr/_model/first2", "{'model':%s}".formatted(copy));
    send("DELETE", "/_ltr/_featureset/changing", "");
    send("DELETE", "/_ltr/_model/first", "");
    assertThat(cluster.getClient(2).get("/_ltr/_model/first").status()).isEqualTo(404);
    assertThat(send("GET", "/_ltr/_model?prefix=fi", "").findValuesAsString("name"))
        .containsExactly("first2");
    assertThat(listHits(search("five", formatRescore("first2", 10))).getFirst().score)
        .isEqualTo(21);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      five/_search | 'rescore':{'query':{'rescore_query':{'sltr':{'model':'absent'}}}} | Unknown model [absent]
      five/_search | 'rescore':{'query':{'rescore_query':{'sltr':{'model':'trees'}}}} | Missing required param(s): [words]
      five/_search | 'query':{'sltr':{'model':'trees','params':{'words':'a'}}} | whole [rescore_query]
      five/_search | 'query':{'sltr':{'featureset':'shop','params':{'words':['a']}}} | must be a string
      five/_search | 'query':{'sltr':{'featureset':'shop','active_features':['x']}} | Feature [x] is unknown
      five/_search | 'query':{'sltr':{'_features':{}}} | does not support [_features]
      five/_search | 'ext':{'ltr_log':{'log_specs':{'rescore_index':0}}} | none at [rescore_index] 0
      five/_search | 'rescore':{'query':{'rescore_query':{'function_score':{'field_value_factor':{'field':'price'}}}},'window_size':300} | no value for field [price]
      five/_search | 'script_fields':{'_ltrlog':{'script':'1'}},'ext':{'ltr_log':{'log_specs':{'rescore_index':0}}} | cannot have the name
      five/_alias/invalid | 'filter':{'sltr':{'featureset':'shop'}} | sltr
      _ltr/_featureset/x | 'featureset':{'features':[{'name':'a','template':{'unknown':{}}}]} | feature [a] is no valid query
      _ltr/_featureset/x | 'featureset':{'features':[{'name':'a','template':{'term':{'a':'{{b}}'}}}]} | not in its [params]
      _ltr/_featureset/x | 'featureset':{'features':[{'name':'a','template':'{{#b}}'}]} | only the tags
      _ltr/_featureset/x | 'featureset':{'features':[{'name':'a','template_language':'derived_expression','template':'1'}]} | mustache
      _ltr/_featureset/x | 'featureset':{'features':[{'name':'a','template':{'term':{'price':'x'}}}]},'validation':{'index':'one'} | feature [a]
      _ltr/_featureset/shop/_createmodel | 'model':{'name':'x','model':{'type':'model/ranklib','definition':'x'}} | model/ranklib
      _ltr/_featureset/shop/_createmodel | 'model':{'name':'x','model':{'type':'model/linear','definition':{'y':1}}} | Feature [y] is unknown
      _ltr/_featureset/shop/_createmodel | 'model':'$large' | at most 16777216 bytes
      """)
  void invalidRequestIsRefused(String path, String body, String reason) {
    RestResponse response =
        cluster
            .getClient(0)
            .post("/" + path, quote("{" + body.replace("$large", "x".repeat(16 << 20)) + "}"));

    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertThat(response.getErrorReason()).contains(reason);
  }

  private static float predictScore(Map<String, Map<String, Float>> features, String id) {
    float first =
        features.get("price").getOrDefault(id, 0f) >= 40
            ? 0.5f
            : features.get("red").getOrDefault(id, 1f) < 1 ? 8 : -2;
    return first + (features.get("text").getOrDefault(id, 1f) < 0.6f ? 1 : 3);
  }

  private static String formatRescore(String model, int window) {
    return "'rescore':{'window_size':%d,'query':{'rescore_query':{'sltr':{'model':'%s','params':{'words':'w1 w3'}}}}}"
        .formatted(window, model);
  }

  private static List<Hit> listHits(JsonNode response) {
    return response
        .at("/hits/hits")
        .valueStream()
        .map(hit -> new Hit(hit.get("_id").asString(), hit.get("_score").asFloat()))
        .toList();
  }

  private static void createModel(String name, String type, String definition) {
    send(
        "POST",
        "/_ltr/_featureset/shop/_createmodel",
        "{'model':{'name':'%s','model':{'type':'%s','definition':%s}}}"
            .formatted(name, type, definition));
  }

  private static void copyIndex(String name, int shardCount) {
    createIndex(name, shardCount);
    send("POST", "/_reindex", "{'source':{'index':'one'},'dest':{'index':'%s'}}".formatted(name));
  }

  private static void createIndex(String name, int shardCount) {
    send(
        "PUT",
        "/" + name,
        "{'settings':{'number_of_shards':%d,'number_of_replicas':1},'mappings':{'properties':{'price':{'type':'integer'},'stock':{'type':'integer'},'title':{'type':'text'},'brand':{'type':'keyword'},'variants':{'type':'nested','properties':{'color':{'type':'keyword'}}}}}}"
            .formatted(shardCount));
  }

  private static JsonNode search(String index, String members) {
    return send("POST", "/" + index + "/_search", "{" + members + "}");
  }

  private static JsonNode send(String method, String path, String body) {
    return cluster
        .getClient(0)
        .send(method, path, BodyPublishers.ofString(quote(body)))
        .requireSuccess();
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
