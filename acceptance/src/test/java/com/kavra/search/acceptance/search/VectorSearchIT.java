package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** The {@code knn} query through HTTP, on three nodes. */
final class VectorSearchIT {
  private static final int DIMENSION = 96;
  private static final int DOCUMENT_COUNT = 3000;
  private static final int CLUSTER_COUNT = 40;
  private static final String MAPPINGS =
      """
      {'properties':{'vector':{'type':'knn_vector','dimension':96,'space_type':'cosinesimil',
      'method':{'name':'hnsw','engine':'lucene','parameters':{'m':16}}},'price':{'type':'integer'},
      'title':{'type':'text'},'brand':{'type':'keyword'}}}""";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static TestCluster cluster;
  private static RestClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            3,
            Map.of("path.repo", directory.resolve("backups").toString()));
    client = cluster.getClient(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void answersSurviveMovesRestartsAndRestoresAndTheIndexIsTrainedAgain() throws IOException {
    createIndex("items", 3, 1000);
    loadItems("items", 0, DOCUMENT_COUNT);
    String codebook = waitForCodebook("items");
    List<JsonNode> expected = searchOnEveryNode("items");
    assertThat(measureRecall("items", 0, DOCUMENT_COUNT)).isGreaterThan(0.95);

    Random random = new Random(1);
    await().until(() -> cluster.tryStartRandomMove("items", random));
    cluster.waitUntilGreen();
    assertThat(searchOnEveryNode("items")).isEqualTo(expected);

    cluster.killAll();
    cluster.getLocalCluster().start(3);
    cluster.waitUntilGreen();
    assertThat(searchOnEveryNode("items")).isEqualTo(expected);

    send(
        "PUT",
        "/_snapshot/backups",
        "{'type':'fs','settings':{'location':'%s'}}".formatted(directory.resolve("backups")));
    send("PUT", "/_snapshot/backups/one?wait_for_completion=true", "{'indices':'items'}");
    send(
        "POST",
        "/_snapshot/backups/one/_restore?wait_for_completion=true",
        "{'rename_pattern':'items','rename_replacement':'restored'}");
    assertThat(searchOnEveryNode("restored")).isEqualTo(expected);
    assertThat(readCodebook("items")).isEqualTo(codebook);

    // Other clusters replace the whole catalog.
    String pointInTime =
        send("POST", "/items/_search/point_in_time?keep_alive=5m", "").get("pit_id").asString();
    send("POST", "/items/_delete_by_query", "{'query':{'match_all':{}}}");
    loadItems("items", DOCUMENT_COUNT, 2 * DOCUMENT_COUNT);
    await().atMost(Duration.ofMinutes(2)).until(() -> !readCodebook("items").equals(codebook));
    assertThat(measureRecall("items", DOCUMENT_COUNT, 2 * DOCUMENT_COUNT)).isGreaterThan(0.95);
    assertThat(
            listHits(
                send(
                    "POST",
                    "/_search",
                    "{'pit':{'id':'%s'},'size':20,'query':%s}"
                        .formatted(pointInTime, formatKnn(-1, "'k':20")))))
        .isEqualTo(expected.getFirst());
  }

  @Test
  void kCountsTheWholeIndexWhateverItsShards() {
    createIndex("one", 1, 1_000_000);
    createIndex("four", 4, 1_000_000);
    loadItems("one", 0, 500);
    send("POST", "/_reindex", "{'source':{'index':'one'},'dest':{'index':'four'}}");
    assertThat(searchOnEveryNode("four")).isEqualTo(searchOnEveryNode("one"));

    String knn = formatKnn(7, "'k':25");
    JsonNode whole =
        send(
            "POST",
            "/four/_search",
            "{'size':100,'query':%s,'aggs':{'brands':{'terms':{'field':'brand'}}}}".formatted(knn));
    assertThat(whole.at("/hits/total/value").asInt()).isEqualTo(25);
    assertThat(
            whole
                .at("/aggregations/brands/buckets")
                .valueStream()
                .mapToInt(bucket -> bucket.get("doc_count").asInt())
                .sum())
        .isEqualTo(25);
    assertThat(whole.at("/hits/hits/0/_score").asDouble()).isEqualTo(1);
    assertThat(client.get("/four/_source/7").body()).isEqualTo(quote(formatItem(7)));
    assertThat(
            listHits(send("POST", "/four/_search", "{'from':20,'query':%s}".formatted(knn)))
                .values())
        .containsExactlyElementsOf(listHits(whole).valueStream().skip(20).toList());
    assertThat(send("POST", "/four/_count", "{'query':%s}".formatted(knn)).get("count").asInt())
        .isEqualTo(25);
    assertThat(send("POST", "/one,four/_count", "{'query':%s}".formatted(knn)).get("count").asInt())
        .isEqualTo(50);

    JsonNode collapsed =
        send(
            "POST",
            "/four/_search",
            "{'explain':true,'query':{'bool':{'should':[%s,{'match':{'title':'w7'}}]}},'collapse':{'field':'brand','inner_hits':{'name':'group'}}}"
                .formatted(knn));
    assertThat(collapsed.at("/hits/hits/0/inner_hits/group/hits/hits/0/_id").asString())
        .isEqualTo("7");
    assertThat(collapsed.at("/hits/hits/0/_explanation").toString()).contains("nearest vector");

    send("PUT", "/four/_alias/brand3", "{'filter':{'term':{'brand':'b3'}}}");
    assertThat(
            send("POST", "/brand3/_search", "{'size':100,'query':%s}".formatted(knn))
                .at("/hits/hits")
                .valueStream())
        .hasSize(25)
        .allMatch(hit -> hit.at("/_source/brand").asString().equals("b3"));
    assertThat(
            client
                .post("/four/_delete_by_query", quote("{'query':%s}".formatted(knn)))
                .getErrorReason())
        .contains("does not support [knn]");
    assertThat(
            client.post("/four/_search", quote("{'docvalue_fields':['vector']}")).getErrorReason())
        .contains("is a knn_vector");
    assertThat(
            client
                .post("/four/_search?scroll=1m", quote("{'query':%s}".formatted(knn)))
                .getErrorReason())
        .contains("does not support [knn]");
  }

  @Test
  void acknowledgedWritesAreInTheNextSearch() {
    createIndex("live", 2, 200);
    loadItems("live", 0, 400);
    waitForCodebook("live");
    for (int number = 400; number < 430; number++) {
      RestClient other = cluster.getClient(number % 3);
      String search =
          quote(
              "{'query':%s}"
                  .formatted(formatKnn(number, "'k':3,'filter':{'range':{'price':{'lt':1000}}}")));
      send("PUT", "/live/_doc/new", formatItem(number));
      assertThat(
              other
                  .post("/live/_search", search)
                  .requireSuccess()
                  .at("/hits/hits/0/_id")
                  .asString())
          .isEqualTo("new");
      send("POST", "/live/_update/new", "{'doc':{'price':1000}}");
      assertThat(
              other
                  .post("/live/_search", search)
                  .requireSuccess()
                  .at("/hits/hits")
                  .findValuesAsString("_id"))
          .hasSize(3)
          .doesNotContain("new");
      send("DELETE", "/live/_doc/new", "");
    }

    RestResponse refused = client.put("/live/_doc/invalid", "{\"vector\":[1,2]}");
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.getErrorReason()).contains("[vector]", "dimension 96, got 2");
    assertThat(client.get("/live/_doc/invalid").status()).isEqualTo(404);
    assertThat(
            client
                .post("/live/_search", quote("{'query':{'knn':{'vector':{'vector':[1],'k':1}}}}"))
                .getErrorReason())
        .contains("dimension 96, got 1");
    assertThat(
            client
                .post("/live/_search", quote("{'query':{'knn':{'price':{'vector':[1],'k':1}}}}"))
                .getErrorReason())
        .contains("[price] is integer");
    assertThat(
            send(
                    "POST",
                    "/live/_search",
                    "{'query':{'knn':{'other':{'vector':[1],'k':1,'ignore_unmapped':true}}}}")
                .at("/hits/hits"))
        .isEmpty();
  }

  /**
   * Each request has another round on the shards than the first, in which a neighbor can have
   * changed.
   */
  @Test
  void searchesSucceedWhileTheirNeighborsAreReplaced() {
    createIndex("hot", 3, 1_000_000);
    loadItems("hot", 0, 30);
    AtomicBoolean isStopped = new AtomicBoolean();
    Future<?> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; !isStopped.get(); i++) {
                send("PUT", "/hot/_doc/" + i % 30, formatItem(i));
              }
            },
            task -> Thread.ofPlatform().start(task));
    try {
      for (int i = 0; i < 100; i++) {
        String query =
            "{'bool':{'must':%s,'should':{'match':{'title':'w%d'}}}}"
                .formatted(formatKnn(i, "'k':20"), i);
        for (String options :
            List.of(
                "'sort':{'price':'desc'},'size':40,'aggs':{'brands':{'terms':{'field':'brand'}}}",
                "'collapse':{'field':'brand','inner_hits':{'name':'group'}}",
                "'size':20")) {
          assertThat(
                  send("POST", "/hot/_search", "{'query':%s,%s}".formatted(query, options))
                      .at("/hits/total/value")
                      .asInt())
              .isEqualTo(20);
        }
      }
    } finally {
      isStopped.set(true);
    }
    assertThat(writer).succeedsWithin(Duration.ofMinutes(1));
  }

  /** The old text of an update is read without its vector, to keep the term statistics. */
  @Test
  void updatedTitlesKeepTheirVectorsAndExactScores() {
    createIndex("edited", 1, 1_000_000);
    createIndex("fresh", 1, 1_000_000);
    loadItems("edited", 0, 40);
    String search =
        "{'size':50,'query':{'bool':{'should':[{'match':{'title':'item sale w1 w2 w30'}},%s]}}}"
            .formatted(formatKnn(1, "'k':5"));
    send("POST", "/edited/_search", search);
    for (int number = 0; number < 20; number++) {
      send(
          "POST",
          "/edited/_update/" + number,
          "{'doc':{'title':'sale w%d'}}".formatted(number % 3));
    }
    send("DELETE", "/edited/_doc/30", "");
    send("POST", "/_reindex", "{'source':{'index':'edited'},'dest':{'index':'fresh'}}");

    assertThat(listHits(send("POST", "/edited/_search", search)))
        .isEqualTo(listHits(send("POST", "/fresh/_search", search)));
    assertThat(client.get("/edited/_source/1").body())
        .isEqualTo(quote(formatItem(1).replace("item", "sale")));
  }

  @Test
  void aliasSearchHasKHitsWhileANeighborLeavesItsFilter() {
    createIndex("stock", 1, 1_000_000);
    loadItems("stock", 0, 8);
    send("PUT", "/stock/_alias/cheap", "{'filter':{'range':{'price':{'lt':1000}}}}");
    Future<?> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 300; i++) {
                send("POST", "/stock/_update/0", "{'doc':{'price':%d}}".formatted(i % 2 * 1000));
              }
            },
            task -> Thread.ofPlatform().start(task));
    List<Integer> hitCounts = new ArrayList<>();
    while (!writer.isDone()) {
      RestResponse response =
          client.post("/cheap/_search", quote("{'query':%s}".formatted(formatKnn(0, "'k':5"))));
      if (response.status() != 503) {
        hitCounts.add(response.requireSuccess().at("/hits/hits").size());
      }
    }

    assertThat(writer).succeedsWithin(Duration.ZERO);
    assertThat(hitCounts).containsOnly(5);
  }

  @Test
  void nestedVectorsSelectParentsAndShowTheirBestElement() {
    send(
        "PUT",
        "/photos",
        "{'mappings':{'properties':{'views':{'type':'nested','properties':{'vector':{'type':'knn_vector','dimension':2}}}}}}");
    send(
        "PUT",
        "/photos/_doc/a",
        "{'sold':false,'views':[{'vector':[0,2]},{'vector':[0,1]},{'vector':[0,1.5]}]}");
    send("PUT", "/photos/_doc/b", "{'sold':false,'views':[{'vector':[0,3]}]}");
    send("PUT", "/photos/_doc/c", "{'sold':true,'views':[{'vector':[0,0]}]}");

    JsonNode hits =
        send(
                "POST",
                "/photos/_search",
                "{'query':{'nested':{'path':'views','inner_hits':{},'query':{'knn':{'views.vector':{'vector':[0,0],'k':2,'filter':{'term':{'sold':false}}}}}}}}")
            .at("/hits/hits");

    assertThat(hits.valueStream().map(hit -> hit.get("_id").asString() + " " + hit.get("_score")))
        .containsExactly("a 0.5", "b 0.1");
    assertThat(
            hits.at("/0/inner_hits/views/hits/hits")
                .valueStream()
                .map(hit -> hit.get("_source").toString()))
        .containsExactly("{\"vector\":[0,1]}");
    assertThat(
            client
                .post(
                    "/photos/_search",
                    quote(
                        "{'query':{'nested':{'path':'views','query':{'knn':{'views.vector':{'vector':[0,0],'k':2,'filter':{'bool':{'should':[{'term':{'sold':true}},{'exists':{'field':'views.vector'}}]}}}}}}}}"))
                .getErrorReason())
        .contains("either only the fields of [views] or only the document");
  }

  private static void createIndex(String name, int shardCount, int trainingThreshold) {
    send(
        "PUT",
        "/" + name,
        "{'settings':{'index':{'knn':true,'knn.algo_param.ef_search':100,'knn.training_threshold':%d,'number_of_shards':%d}},'mappings':%s}"
            .formatted(trainingThreshold, shardCount, MAPPINGS));
  }

  private static void loadItems(String index, int from, int to) {
    for (List<Integer> numbers : Lists.partition(IntStream.range(from, to).boxed().toList(), 500)) {
      String body =
          numbers.stream()
              .map(number -> "{'index':{'_id':'%d'}}\n%s\n".formatted(number, formatItem(number)))
              .collect(Collectors.joining());
      assertThat(send("POST", "/" + index + "/_bulk", body).get("errors").asBoolean()).isFalse();
    }
  }

  private static String formatItem(int number) {
    return "{'title':'item w%d','vector':%s,'price':%d,'brand':'b%d'}"
        .formatted(number, Arrays.toString(createVector(number)), number % 100, number % 5);
  }

  /** The numbers from {@link #DOCUMENT_COUNT} on have other clusters. */
  private static float[] createVector(int number) {
    SplittableRandom center =
        new SplittableRandom(
            Math.floorMod(number, CLUSTER_COUNT)
                + (number < DOCUMENT_COUNT ? 1_000_000 : 2_000_000));
    SplittableRandom noise = new SplittableRandom(number);
    float[] vector = new float[DIMENSION];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) (center.nextGaussian() + noise.nextGaussian());
    }
    return vector;
  }

  private static String formatKnn(int number, String options) {
    return "{'knn':{'vector':{'vector':%s,%s}}}"
        .formatted(Arrays.toString(createVector(number)), options);
  }

  private static String readCodebook(String index) {
    return send("GET", "/_kavra/cluster", "")
        .get("indices")
        .valueStream()
        .filter(each -> each.get("name").asString().equals(index))
        .findAny()
        .orElseThrow()
        .at("/codebooks/vector/active")
        .asString("");
  }

  private static String waitForCodebook(String index) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> readCodebook(index), id -> !id.isEmpty());
  }

  /** Returns the hits of some searches, which must be the same on every node. */
  private static List<JsonNode> searchOnEveryNode(String index) {
    List<JsonNode> answers = new ArrayList<>();
    for (String options :
        List.of(
            "'k':20",
            "'k':20,'filter':{'range':{'price':{'lt':30}}}",
            "'k':200,'filter':{'term':{'price':1}}",
            "'min_score':0.75")) {
      String search = quote("{'size':20,'query':%s}".formatted(formatKnn(-1, options)));
      answers.add(listHits(client.post("/" + index + "/_search", search).requireSuccess()));
      assertThat(answers.getLast()).isNotEmpty();
      for (int node = 1; node < 3; node++) {
        assertThat(
                listHits(
                    cluster
                        .getClient(node)
                        .post("/" + index + "/_search", search)
                        .requireSuccess()))
            .isEqualTo(answers.getLast());
      }
    }
    return answers;
  }

  private static JsonNode listHits(JsonNode response) {
    ArrayNode hits = Json.MAPPER.createArrayNode();
    response
        .at("/hits/hits")
        .forEach(hit -> hits.add(hit.get("_id").asString() + " " + hit.get("_score")));
    return hits;
  }

  private static double measureRecall(String index, int from, int to) {
    List<float[]> vectors =
        IntStream.range(from, to).mapToObj(VectorSearchIT::createVector).toList();
    int foundCount = 0;
    int queryCount = 30;
    for (int query = from; query < from + queryCount; query++) {
      float[] vector = createVector(query);
      Set<String> nearest =
          IntStream.range(from, to)
              .boxed()
              .sorted(
                  Comparator.comparingDouble(
                      number -> -VectorUtil.cosine(vector, vectors.get(number - from))))
              .limit(10)
              .map(String::valueOf)
              .collect(Collectors.toSet());
      List<String> found =
          send(
                  "POST",
                  "/" + index + "/_search",
                  "{'query':%s}".formatted(formatKnn(query, "'k':10")))
              .at("/hits/hits")
              .findValuesAsString("_id");
      foundCount += Sets.intersection(nearest, Set.copyOf(found)).size();
    }
    return foundCount / (10.0 * queryCount);
  }

  private static JsonNode send(String method, String path, String body) {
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
