package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.DocumentIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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

/** The {@code hybrid} query and search pipelines through HTTP, on three nodes. */
final class HybridSearchIT {
  private static final int DOCUMENT_COUNT = 400;
  private static final String RRF =
      "{'phase_results_processors':[{'score-ranker-processor':{'combination':{'technique':'rrf','rank_constant':20}}}]}";
  private static final String MIN_MAX =
      "{'phase_results_processors':[{'normalization-processor':{'combination':{'parameters':{'weights':[0.25,0.75]}}}}]}";
  private static final String MATCH = "{'match':{'title':'w1 w2'}}";
  private static final String KNN = "{'knn':{'vector':{'vector':[0.5,0.5,0.5],'k':40}}}";
  private static final String FACET = "'aggs':{'brands':{'terms':{'field':'brand','size':50}}}";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static TestCluster cluster;

  private record Hit(String id, double score, String brand) {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            3,
            Map.of("path.repo", directory.resolve("backups").toString()));
    createIndex("one", 1);
    createIndex("five", 5);
    Random random = new Random(1);
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      String title =
          random
              .ints(1 + random.nextInt(9), 0, 12)
              .mapToObj(word -> "w" + word)
              .collect(Collectors.joining(" "));
      bulk.append(
          "{'index':{'_id':'%d'}}\n{'title':'%s','vector':%s,'price':%d,'brand':'b%d'}\n"
              .formatted(
                  id,
                  title,
                  Arrays.toString(random.doubles(3).toArray()),
                  id % 100,
                  random.nextBoolean() ? 0 : random.nextInt(25)));
    }
    assertThat(send("POST", "/one/_bulk", bulk.toString()).get("errors").asBoolean()).isFalse();
    send("POST", "/_reindex", "{'source':{'index':'one'},'dest':{'index':'five'}}");
    send("PUT", "/_search/pipeline/rrf", RRF);
    send("PUT", "/_search/pipeline/min_max", MIN_MAX);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The model ranks every match of each query by an ordinary search, and fuses those lists. */
  @Test
  void pagesEqualThoseOfANaiveFusion() {
    Random random = new Random(2);
    for (int i = 0; i < 60; i++) {
      boolean isRrf = random.nextBoolean();
      boolean isCollapsed = random.nextBoolean();
      int depth = 5 + random.nextInt(60);
      int from = random.nextInt(5);
      int size = random.nextInt(15);
      double minScore = random.nextBoolean() ? 0 : isRrf ? 0.0301 : 0.2001;
      String filter = "{'range':{'price':{'lt':%d}}}".formatted(30 + random.nextInt(100));
      String postFilter =
          "'post_filter':{'range':{'price':{'gte':%d}}}".formatted(random.nextInt(15));
      List<String> queries =
          List.of(
              "{'bool':{'must':%s,'filter':%s}}".formatted(MATCH, filter),
              KNN.replace("'k'", "'filter':" + filter + ",'k'"));
      List<Hit> fused =
          fuseNaively(queries, postFilter, depth, isRrf, isCollapsed).stream()
              .filter(hit -> hit.score >= minScore)
              .toList();
      JsonNode union =
          search(
              "one", "'query':{'bool':{'should':%s}},%s,%s".formatted(queries, postFilter, FACET));
      String request =
          "%s,%s,%s,'from':%d,'size':%d,'search_pipeline':%s%s%s"
              .formatted(
                  formatHybrid(",'filter':%s,'pagination_depth':%d".formatted(filter, depth)),
                  postFilter,
                  FACET,
                  from,
                  size,
                  isRrf ? "'rrf'" : MIN_MAX,
                  isCollapsed ? ",'collapse':{'field':'brand'}" : "",
                  minScore > 0 ? ",'min_score':" + minScore : "");
      List<Hit> expected =
          (isCollapsed ? collapseHits(fused) : fused).stream().skip(from).limit(size).toList();
      for (String index : List.of("one", "five")) {
        JsonNode response =
            cluster
                .getClient(i % 3)
                .post("/" + index + "/_search", quote("{" + request + "}"))
                .requireSuccess();
        assertThat(listHits(response))
            .as(request)
            .usingRecursiveComparison()
            .withEqualsForType((left, right) -> Math.abs(left - right) < 1e-6, Double.class)
            .isEqualTo(expected);
        assertThat(response.get("aggregations")).isEqualTo(union.get("aggregations"));
        assertThat(response.at("/hits/total/value").asInt())
            .isEqualTo(minScore > 0 ? fused.size() : union.at("/hits/total/value").asInt());
      }
    }
  }

  @Test
  void scoresDoNotDependOnSize() {
    List<Hit> all = listHits(search("five", formatHybrid("") + ",'size':60"));
    assertThat(listHits(search("five", formatHybrid("") + ",'size':3")))
        .isEqualTo(all.subList(0, 3));
    assertThat(listHits(search("five", formatHybrid("") + ",'from':50")))
        .isEqualTo(all.subList(50, 60));
  }

  @Test
  void hitsHaveHighlightsExplanationsAndInnerHits() {
    JsonNode hits =
        search(
                "five",
                formatHybrid("")
                    + ",'explain':true,'size':50,'highlight':{'fields':{'title':{}}},'collapse':{'field':'brand','inner_hits':{'name':'group','size':2}}")
            .at("/hits/hits");
    assertThat(hits)
        .hasSizeGreaterThan(10)
        .allSatisfy(
            hit -> {
              assertThat(hit.at("/_explanation/value")).isEqualTo(hit.get("_score"));
              assertThat(hit.at("/_explanation/details/0/description").asString())
                  .isEqualTo("min_max normalization of:");
              assertThat(hit.has("highlight"))
                  .isEqualTo(hit.at("/_source/title").asString().matches(".*\\bw[12]\\b.*"));
              assertThat(hit.at("/inner_hits/group/hits/hits/0/_source/brand"))
                  .isEqualTo(hit.at("/_source/brand"));
            });
  }

  @Test
  void rescoreReordersTheFusedHits() {
    List<Hit> fused = listHits(search("five", formatHybrid("") + ",'size':20"));
    Hit rescored =
        listHits(
                search(
                    "five",
                    formatHybrid("")
                        + ",'rescore':{'window_size':20,'query':{'rescore_query':{'ids':{'values':['%s']}}}}"
                            .formatted(fused.getLast().id)))
            .getFirst();
    assertThat(rescored.id).isEqualTo(fused.getLast().id);
    assertThat(rescored.score).isCloseTo(fused.getLast().score + 1, within(1e-6));
  }

  @Test
  void aliasFiltersSortsAndCountsApplyToTheQueries() {
    String filter = "{'term':{'brand':'b0'}}";
    send("PUT", "/five/_alias/brand0", "{'filter':%s}".formatted(filter));
    assertThat(listHits(search("brand0", formatHybrid(""))))
        .hasSize(10)
        .isEqualTo(listHits(search("one", formatHybrid(",'filter':" + filter))));
    String union = "'query':{'bool':{'should':[%s,%s]}}".formatted(MATCH, KNN);
    assertThat(search("five", formatHybrid("") + ",'sort':'price'").get("hits"))
        .isEqualTo(search("five", union + ",'sort':'price'").get("hits"));
    assertThat(send("POST", "/five/_count", "{" + formatHybrid("") + "}"))
        .isEqualTo(send("POST", "/five/_count", "{" + union + "}"));
  }

  @Test
  void pipelinesSurviveRestartsAndAnswersSurviveMovesAndRestores() throws IOException {
    String request = formatHybrid("");
    List<Hit> expected = listHits(search("one", request + ",'search_pipeline':" + RRF));
    createIndex("moved", 3);
    send("POST", "/_reindex", "{'source':{'index':'one'},'dest':{'index':'moved'}}");
    send("PUT", "/moved/_settings", "{'index.search.default_pipeline':'rrf'}");
    Random random = new Random(1);
    await().until(() -> cluster.tryStartRandomMove("moved", random));
    assertThat(listHits(search("moved", request))).isEqualTo(expected);
    cluster.waitUntilGreen();
    cluster.killAll();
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

    assertThat(listHits(search("restored", request))).isEqualTo(expected);
    assertThat(listHits(send("POST", "/one/_search?search_pipeline=rrf", "{" + request + "}")))
        .isEqualTo(expected);
    assertThat(
            listHits(
                send("POST", "/_msearch", "{'index':'moved'}\n{" + request + "}\n")
                    .at("/responses/0")))
        .isEqualTo(expected);
    assertThat(listHits(search("moved", request + ",'search_pipeline':'_none'")))
        .isNotEqualTo(expected)
        .isEqualTo(listHits(search("one", request)));
    String pointInTime =
        send("POST", "/moved/_search/point_in_time?keep_alive=5m", "").get("pit_id").asString();
    send("DELETE", "/moved/_doc/" + expected.getFirst().id, "");
    assertThat(
            listHits(
                send("POST", "/_search", "{%s,'pit':{'id':'%s'}}".formatted(request, pointInTime))))
        .isEqualTo(expected);
  }

  @Test
  void pipelinesAreListedReplacedAndDeleted() {
    send("PUT", "/_search/pipeline/temporary", MIN_MAX);
    send("PUT", "/_search/pipeline/temporary", RRF);
    assertThat(cluster.getClient(1).get("/_search/pipeline/temp*").body())
        .isEqualTo(quote("{'temporary':" + RRF + "}"));
    assertThat(send("GET", "/_search/pipeline", "").propertyNames()).contains("rrf", "temporary");
    send("DELETE", "/_search/pipeline/temporary", "");
    assertThat(cluster.getClient(2).get("/_search/pipeline/temporary").status()).isEqualTo(404);
    assertThat(cluster.getClient(2).delete("/_search/pipeline/temporary").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      _search | $hybrid,'search_pipeline':'absent' | [absent] is not defined
      _search?search_pipeline=absent | 'size':1 | [absent] is not defined
      _search?search_pipeline=rrf | $hybrid,'search_pipeline':{} | inline
      _search?search_pipeline=min_max | 'query':{'hybrid':{'queries':[{'match_all':{}}]}} | 2 [weights]
      _search?scroll=1m | $hybrid | scroll
      _search | 'query':{'bool':{'must':{'hybrid':{'queries':[{'match_all':{}}]}}}} | top-level
      _search | 'post_filter':{'hybrid':{'queries':[{'match_all':{}}]}} | top-level
      _search | 'query':{'hybrid':{'queries':[]}} | from 1 to 5
      _search | 'query':{'hybrid':{'queries':[{'match_all':{}}],'boost':2}} | boost
      _search | 'from':6,'query':{'hybrid':{'queries':[{'match_all':{}}],'pagination_depth':5}} | Reached end
      _search | $hybrid,'from':95 | requires [pagination_depth]
      _search | $hybrid,'sort':['_score','price'] | [_score]
      _search | $hybrid,'sort':'price','min_score':1 | [min_score]
      _alias/invalid | 'filter':{'hybrid':{'queries':[{'match_all':{}}]}} | hybrid
      """)
  void invalidRequestIsRefused(String path, String body, String reason) {
    RestResponse response =
        cluster
            .getClient(0)
            .post("/five/" + path, quote("{" + body.replace("$hybrid", formatHybrid("")) + "}"));
    assertThat(response.status()).isEqualTo(400);
    assertThat(response.getErrorReason()).contains(reason);
  }

  private static List<Hit> fuseNaively(
      List<String> queries, String postFilter, int depth, boolean isRrf, boolean isCollapsed) {
    Map<String, Hit> fused = new HashMap<>();
    for (int i = 0; i < queries.size(); i++) {
      List<Hit> all =
          listHits(
              search("one", "'size':1000,'query':%s,%s".formatted(queries.get(i), postFilter)));
      List<Hit> ranking =
          Stream.concat(
                  all.stream().limit(depth),
                  collapseHits(all).stream().limit(isCollapsed ? depth : 0))
              .distinct()
              .toList();
      double lowest = ranking.getLast().score;
      double range = ranking.getFirst().score - lowest;
      for (Hit hit : ranking) {
        double scaled = range == 0 ? 1 : hit.score == lowest ? 0.001 : (hit.score - lowest) / range;
        double score = isRrf ? 1.0 / (21 + ranking.indexOf(hit)) : scaled * (i == 0 ? 0.25 : 0.75);
        fused.merge(
            hit.id,
            new Hit(hit.id, score, hit.brand),
            (left, right) -> new Hit(left.id, left.score + right.score, left.brand));
      }
    }
    return fused.values().stream()
        .sorted(
            Comparator.<Hit>comparingDouble(hit -> (float) -hit.score)
                .thenComparingLong(hit -> DocumentIds.computeHash(hit.id)))
        .toList();
  }

  private static List<Hit> collapseHits(List<Hit> hits) {
    Set<String> brands = new HashSet<>();
    return hits.stream().filter(hit -> brands.add(hit.brand)).toList();
  }

  private static List<Hit> listHits(JsonNode response) {
    return response
        .at("/hits/hits")
        .valueStream()
        .map(
            hit ->
                new Hit(
                    hit.get("_id").asString(),
                    hit.get("_score").asFloat(),
                    hit.at("/_source/brand").asString()))
        .toList();
  }

  private static String formatHybrid(String options) {
    return "'query':{'hybrid':{'queries':[%s,%s]%s}}".formatted(MATCH, KNN, options);
  }

  private static void createIndex(String name, int shardCount) {
    send(
        "PUT",
        "/" + name,
        "{'settings':{'number_of_shards':%d,'number_of_replicas':1},'mappings':{'properties':{'vector':{'type':'knn_vector','dimension':3},'price':{'type':'integer'},'title':{'type':'text'},'brand':{'type':'keyword'}}}}"
            .formatted(shardCount));
  }

  private static JsonNode search(String index, String members) {
    return send("POST", "/" + index + "/_search", "{" + members + "}");
  }

  private static JsonNode send(String method, String path, String body) {
    RestClient client = cluster.getClient(0);
    return (switch (method) {
          case "GET" -> client.get(path);
          case "DELETE" -> client.delete(path);
          case "PUT" -> client.put(path, quote(body));
          default -> client.post(path, quote(body));
        })
        .requireSuccess();
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
