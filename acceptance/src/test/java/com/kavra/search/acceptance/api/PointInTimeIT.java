package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Points in time on three node processes. JSON arguments use single quotes. */
final class PointInTimeIT {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 3000;

  private static TestCluster cluster;
  private static RestClient client;

  private int requestCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, NODE_COUNT);
    client = cluster.getClient(0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void pagesHaveEachMatchOnceDuringWritesMovesAndMappingChanges() {
    putJson(
        "/listings",
        "{'settings':{'number_of_shards':3,'number_of_replicas':0,'partitions_per_generation':12}}");
    Random random = new Random(1);
    writeListings(random, IntStream.range(0, DOCUMENT_COUNT), /* isUpdate= */ false);
    String id = createPointInTime("listings");
    Map<String, List<JsonNode>> expectedHits = new LinkedHashMap<>();
    for (String search :
        List.of(
            "'sort':'_shard_doc'",
            "'sort':{'_shard_doc':'desc'},'query':{'range':{'price':{'lt':10}}}",
            "'sort':['price','_shard_doc'],'query':{'match':{'title':'oak'}}",
            "'sort':['title.keyword','_id']",
            "'sort':['_score','_shard_doc'],'query':{'match':{'title':'oak desk'}}",
            "'sort':['_score','_shard_doc'],'query':{'match':{'title':{'query':'desc','fuzziness':1}}}",
            "'sort':['_score','_shard_doc'],'query':{'function_score':{'exp':{'added':{'origin':'now','scale':'1m'}}}}")) {
      JsonNode response =
          search(id, search + ",'version':true,'size':" + DOCUMENT_COUNT).requireSuccess();
      expectedHits.put(search, List.copyOf(response.at("/hits/hits").values()));
      assertThat(expectedHits.get(search)).hasSizeGreaterThan(1000);
    }
    assertThat(expectedHits.get("'sort':'_shard_doc'")).hasSize(DOCUMENT_COUNT);

    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              do {
                writeListings(
                    random, random.ints(200, 0, 2 * DOCUMENT_COUNT), /* isUpdate= */ true);
              } while (!isFinished.get());
            });
    Random moveRandom = new Random(2);
    List<Runnable> changes =
        List.of(
            () -> await().until(() -> cluster.tryStartRandomMove("listings", moveRandom)),
            () ->
                await()
                    .atMost(Duration.ofMinutes(1))
                    .until(
                        () -> client.get("/_kavra/moves").requireSuccess().get("moves").isEmpty()),
            () -> putJson("/listings/_doc/widening", "{'price':0.5,'color':'red'}"),
            () -> postJson("/_kavra/listings/rollover", "").requireSuccess());
    try {
      for (Runnable change : changes) {
        change.run();
        expectedHits.forEach(
            (search, hits) ->
                assertThat(readPages(id, search + ",'version':true", 450))
                    .as(search)
                    .isEqualTo(hits));
      }
    } finally {
      isFinished.set(true);
    }
    writer.join();
    assertThat(search(id, "'sort':'color'").getErrorReason())
        .contains("No mapping found for [color]");
    assertThat(readPages(createPointInTime("listings"), "'sort':'_shard_doc'", 10_000).size())
        .isGreaterThan(DOCUMENT_COUNT + 1);
    client.delete("/listings").requireSuccess();
  }

  @Test
  @Tag("long")
  void pagesStayTheSameThroughFlushesAMergeAndAWidening() {
    putJson("/listings", "{'settings':{'number_of_shards':1,'number_of_replicas':0}}");
    Random random = new Random(3);
    writeListings(random, IntStream.range(0, DOCUMENT_COUNT), /* isUpdate= */ false);
    int documentCount = DOCUMENT_COUNT;
    while (getSegmentCount() == 0) {
      documentCount = addListings(random, documentCount);
    }
    String id = createPointInTime("listings");
    String search = "'sort':['price','_shard_doc'],'query':{'match':{'title':'oak'}}";
    List<JsonNode> expectedHits = readPages(id, search, 10_000);
    assertThat(expectedHits).hasSizeGreaterThan(1000);

    writeListings(random, random.ints(1000, 0, documentCount), /* isUpdate= */ true);
    putJson("/listings/_doc/widening", "{'price':0.5}");
    // A flush raises the segment count, and only a merge lowers it.
    int maxSegmentCount = 0;
    for (int count = getSegmentCount(); count >= maxSegmentCount; count = getSegmentCount()) {
      assertThat(documentCount).as("documents written without a merge").isLessThan(2_000_000);
      maxSegmentCount = count;
      documentCount = addListings(random, documentCount);
    }

    assertThat(readPages(id, search, 10_000)).isEqualTo(expectedHits);
    client.delete("/listings").requireSuccess();
  }

  /** Returns the new document count. */
  private static int addListings(Random random, int documentCount) {
    int newCount = documentCount + DOCUMENT_COUNT;
    writeListings(random, IntStream.range(documentCount, newCount), /* isUpdate= */ false);
    return newCount;
  }

  private static int getSegmentCount() {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(nodeIndex -> cluster.getClient(nodeIndex).get("/metrics").body())
        .flatMap(String::lines)
        .filter(line -> line.startsWith("kavra_replica_segments{index=\"listings\""))
        .mapToInt(line -> (int) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  @Test
  void equalIdsOfTwoIndicesDoNotTieAndAnAliasSwapHasNoEffect() {
    for (String index : List.of("lamps-1", "lamps-2", "lamps-3")) {
      putJson("/" + index + "/_doc/a", "{}");
    }
    postJson("/_aliases", "{'actions':[{'add':{'indices':['lamps-1','lamps-2'],'alias':'lamps'}}]}")
        .requireSuccess();
    String id = createPointInTime("lamps");

    postJson(
            "/_aliases",
            "{'actions':[{'remove':{'index':'*','alias':'lamps'}},{'add':{'index':'lamps-3','alias':'lamps'}}]}")
        .requireSuccess();

    assertThat(readPages(id, "'sort':'_shard_doc'", 1))
        .map(hit -> hit.get("_index").asString())
        .containsExactlyInAnyOrder("lamps-1", "lamps-2");
  }

  @Test
  void everyPhaseOfASearchReadsThePointInTime() {
    putJson("/rugs/_doc/1", "{'title':'wool rug','seller':7}");
    String id = createPointInTime("rugs");
    String body =
        """
        {'pit':{'id':'%s'},'query':{'match':{'title':'rug'}},'explain':true,'highlight':{'fields':{'title':{}}},\
        'collapse':{'field':'seller','inner_hits':{'name':'offers'}},'aggs':{'top':{'top_hits':{}}},\
        'suggest':{'spelling':{'text':'woll','term':{'field':'title'}}}}"""
            .formatted(id);
    JsonNode expected = postJson("/_search", body).requireSuccess();

    putJson("/rugs/_doc/1", "{'title':'wolf rug','seller':7}");
    putJson("/rugs/_doc/2", "{'title':'rug','seller':7}");
    JsonNode responses =
        postJson("/_msearch", "{}\n" + body + "\n{'index':'rugs'}\n{}\n")
            .requireSuccess()
            .get("responses");

    assertThat(expected.at("/suggest/spelling/0/options/0/text").asString()).isEqualTo("wool");
    for (String part : List.of("pit_id", "hits", "aggregations", "suggest")) {
      assertThat(responses.get(0).get(part)).isNotNull().isEqualTo(expected.get(part));
    }
    assertThat(responses.at("/1/hits/hits")).hasSize(2);
  }

  @Test
  void deletedIdIsMissingOnEveryNode() {
    putJson("/shelves/_doc/1", "{}");
    String id = createPointInTime("shelves");

    client
        .send(
            "DELETE",
            "/_search/point_in_time",
            BodyPublishers.ofString("{\"pit_id\":\"" + id + "\"}"))
        .requireSuccess();

    assertMissing(id, "because it was deleted");
  }

  @Test
  void aliasKeepsTheFilterOfTheCreation() {
    String action =
        "{'actions':[{'add':{'index':'beds','alias':'own','filter':{'term':{'seller':%d}}}}]}";
    for (int number = 0; number < 4; number++) {
      putJson("/beds/_doc/" + number, "{'seller':%d}".formatted(number % 2));
    }
    postJson("/_aliases", action.formatted(1)).requireSuccess();
    String id =
        postJson("/own,b*/_search/point_in_time?keep_alive=1m&expand_wildcards=none", "")
            .requireSuccess()
            .get("pit_id")
            .asString();

    postJson("/_aliases", action.formatted(0)).requireSuccess();

    assertThat(readPages(id, "'sort':'_shard_doc'", 1))
        .map(hit -> hit.get("_id").asString())
        .containsExactlyInAnyOrder("1", "3");
  }

  @Test
  void recreatedIndexIsNotRead() {
    putJson("/chairs/_doc/1", "{}");
    String id = createPointInTime("chairs");
    search(id, "'size':1").requireSuccess();

    client.delete("/chairs").requireSuccess();
    putJson("/chairs/_doc/2", "{}");

    assertMissing(id, "deleted");
  }

  @Test
  void expiredOrUnknownIdIsMissingOnEveryNode() {
    putJson("/tables/_doc/1", "{}");

    String expiredId =
        postJson("/tables/_search/point_in_time?keep_alive=100ms", "")
            .requireSuccess()
            .get("pit_id")
            .asString();

    await().until(() -> !client.get("/_search/point_in_time/_all").body().contains(expiredId));

    assertMissing(expiredId, "[keep_alive] of 100 ms");
    assertMissing("0".repeat(32), "is not in the cluster");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      /desks/_search/point_in_time                | ``                                      | 400 | [keep_alive] is missing
      /desks/_search/point_in_time?keep_alive=25h | ``                                      | 400 | from 1ms to 24h
      /desks/_search/point_in_time?keep_alive=0   | ``                                      | 400 | from 1ms to 24h
      /none/_search/point_in_time?keep_alive=1m   | ``                                      | 404 | no such index [none]
      /none*/_search/point_in_time?keep_alive=1m  | ``                                      | 404 | no such index [none*]
      /_search                                    | {'pit':{}}                              | 400 | [id]
      /_search                                    | {'pit':{'id':'x'}}                      | 400 | invalid point in time id
      /_search                                    | {'pit':{'id':'%s','keep_alive':'2d'}}   | 400 | from 1ms to 24h
      /desks/_search                              | {'pit':{'id':'%s'}}                     | 400 | [indices] cannot be used
      /_search?scroll=1m                          | {'pit':{'id':'%s'}}                     | 400 | scroll
      /_search                                    | {'sort':'_shard_doc'}                   | 400 | only supported with point-in-time
      """)
  void badRequestNamesItsCause(
      String path, String body, int expectedStatus, String expectedReason) {
    RestResponse response = postJson(path, body.replace("%s", "0".repeat(32)));

    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(response.getErrorReason()).contains(expectedReason);
  }

  private void assertMissing(String id, String expectedReason) {
    for (int i = 0; i < NODE_COUNT; i++) {
      RestResponse response = search(id, "'size':1");
      assertThat(response.status()).isEqualTo(404);
      assertThat(response.body()).contains("search_context_missing_exception", expectedReason);
    }
  }

  private List<JsonNode> readPages(String id, String search, int pageSize) {
    List<JsonNode> hits = new ArrayList<>();
    JsonNode page;
    do {
      String after = hits.isEmpty() ? "" : ",'search_after':" + hits.getLast().get("sort");
      page = search(id, search + ",'size':" + pageSize + after).requireSuccess().at("/hits/hits");
    } while (hits.addAll(page.values()));
    return hits;
  }

  private static void writeListings(Random random, IntStream numbers, boolean isUpdate) {
    StringBuilder bulk = new StringBuilder();
    for (int number : numbers.toArray()) {
      bulk.append(
          switch (isUpdate ? random.nextInt(5) : 4) {
            case 0 -> "{'delete':{'_id':'%d'}}\n".formatted(number);
            case 1, 2 ->
                "{'update':{'_id':'%d'}}\n{'doc':{'price':%d}}\n"
                    .formatted(number, random.nextInt(20));
            default ->
                "{'index':{'_id':'%d'}}\n{'title':'%s','price':%d,'added':'%s'}\n"
                    .formatted(
                        number,
                        "oak ".repeat(random.nextInt(isUpdate ? 9 : 3)) + "desk",
                        random.nextInt(20),
                        Instant.now().minusSeconds(random.nextInt(60)));
          });
    }
    client.post("/listings/_bulk", bulk.toString().replace('\'', '"')).requireSuccess();
  }

  private String createPointInTime(String expression) {
    return postJson("/" + expression + "/_search/point_in_time?keep_alive=5m", "")
        .requireSuccess()
        .get("pit_id")
        .asString();
  }

  private RestResponse search(String id, String fields) {
    return postJson("/_search", "{'pit':{'id':'%s'},%s}".formatted(id, fields));
  }

  /** Sends each request to another node than the previous one. */
  private RestResponse postJson(String path, String json) {
    return cluster.getClient(requestCount++ % NODE_COUNT).post(path, json.replace('\'', '"'));
  }

  private static void putJson(String path, String json) {
    client.put(path, json.replace('\'', '"')).requireSuccess();
  }
}
