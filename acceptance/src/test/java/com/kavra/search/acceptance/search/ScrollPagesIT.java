package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A scroll in the order of ids returns each document once, in full pages. */
final class ScrollPagesIT {
  private static final int DOCUMENT_COUNT = 22;

  private static TestCluster cluster;

  /** An id is in one, two or all three indices. */
  @BeforeAll
  static void indexDocuments(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 1);
    for (int stride = 1; stride <= 3; stride++) {
      for (int id = 0; id < 12; id += stride) {
        post("/shop-%d/_doc/%d".formatted(stride, id), "{\"price\": 1}");
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | []
          5 | []
          2 | "_id"
          1 | ["_id", "price"]
          5 | [{"_id": "desc"}, "price"]
          2 | ["_doc", "price", "_score"]
          """)
  void scrollReturnsEachDocumentOnceWhilePricesRise(int size, String sort) {
    List<String> paths = new ArrayList<>();
    JsonNode page =
        post("/shop-*/_search?scroll=1m", "{\"size\": %d, \"sort\": %s}".formatted(size, sort));
    // The pages after the last one stay empty.
    for (int pageIndex = 0; pageIndex < DOCUMENT_COUNT / size + 3; pageIndex++) {
      assertThat(page.at("/hits/hits").size())
          .isEqualTo(Math.min(size, DOCUMENT_COUNT - paths.size()));
      for (JsonNode hit : page.at("/hits/hits")) {
        paths.add(
            "/%s/_update/%s".formatted(hit.get("_index").asString(), hit.get("_id").asString()));
        post(
            paths.getLast(),
            "{\"doc\": {\"price\": %d}}".formatted(hit.at("/_source/price").asInt() + 1));
      }
      page = post("/_search/scroll/" + page.get("_scroll_id").asString(), "");
    }

    assertThat(paths).hasSize(DOCUMENT_COUNT).doesNotHaveDuplicates();
  }

  /** Without a seed, {@code random_score} depends on the time of the search. */
  @Test
  void everySearchOfAScrollHasTheTimeOfItsFirstPage() {
    for (int id = 0; id < 100; id++) {
      post("/sample/_doc/" + id, "{}");
    }
    JsonNode page =
        post(
            "/sample/_search?scroll=1m",
            """
            {"size": 5, "query": {"function_score": {"random_score": {}, "min_score": 0.5}}}""");
    int totalCount = page.at("/hits/total/value").asInt();
    List<String> ids = new ArrayList<>();
    for (; !page.at("/hits/hits").isEmpty(); page = fetchNextPage(page)) {
      page.at("/hits/hits").forEach(hit -> ids.add(hit.get("_id").asString()));
    }

    assertThat(ids).hasSizeGreaterThan(5).hasSize(totalCount).doesNotHaveDuplicates();
  }

  /** A search of one id for each index would pass the window. */
  @Test
  void pageOfManyIndicesTakesItsHitsInOneSearch() {
    for (int id = 0; id < 3; id++) {
      cluster
          .getClient(0)
          .put("/narrow-" + id, "{\"settings\": {\"max_result_window\": 2}}")
          .requireSuccess();
    }
    post("/narrow-0/_doc/a", "{}");
    post("/narrow-2/_doc/b", "{}");

    JsonNode page = post("/narrow-*/_search?scroll=1m", "{\"size\": 2, \"sort\": \"_score\"}");

    assertThat(page.get("hits").findValuesAsString("_id")).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void unsortedScrollReadsMoreIndicesThanTheWindow() {
    assertThat(scrollNarrowIndices("many", List.of("a", "a", "b")))
        .containsExactlyInAnyOrder("a", "a", "b");
  }

  @Test
  void unsortedScrollReadsAnIdThatMoreIndicesThanTheWindowHave() {
    assertThat(scrollNarrowIndices("shared", List.of("a", "a", "a"))).hasSize(3);
  }

  /** Puts each of {@code ids} in an index of its own, and returns the ids of a scroll of all. */
  private static List<String> scrollNarrowIndices(String prefix, List<String> ids) {
    for (int index = 0; index < ids.size(); index++) {
      String path = "/%s-%d".formatted(prefix, index);
      cluster.getClient(0).put(path, "{\"settings\": {\"max_result_window\": 2}}").requireSuccess();
      post(path + "/_doc/" + ids.get(index), "{}");
    }
    List<String> foundIds = new ArrayList<>();
    JsonNode page = post("/%s-*/_search?scroll=1m".formatted(prefix), "{\"size\": 1}");
    while (!page.at("/hits/hits").isEmpty()) {
      assertThat(page.at("/hits/total/value").asInt()).isEqualTo(ids.size());
      foundIds.addAll(page.get("hits").findValuesAsString("_id"));
      page = post("/_search/scroll/" + page.get("_scroll_id").asString(), "");
    }
    return foundIds;
  }

  /** Elasticdump stops at the total. */
  @ParameterizedTest
  @CsvSource({"1, 7, []", "2, 5, [\"_id\"]", "3, 1, []", "4, 20, [\"_doc\"]"})
  void continuousMatchesComeWithinTheTotalWhileOthersStartAndStopMatching(
      int seed, int size, String sort) {
    Random random = new Random(seed);
    String prefix = "changing-" + seed;
    Map<String, Integer> stocks = new HashMap<>();
    writeRandomStocks(prefix, random, 80, stocks);
    Set<String> expectedKeys = new HashSet<>(Maps.filterValues(stocks, it -> it > 0).keySet());
    JsonNode page =
        post(
            "/%s-*/_search?scroll=1m".formatted(prefix),
            "{\"size\": %d, \"sort\": %s, \"query\": {\"range\": {\"stock\": {\"gt\": 0}}}}"
                .formatted(size, sort));
    int totalCount = page.at("/hits/total/value").asInt();
    assertThat(totalCount).isEqualTo(expectedKeys.size());

    List<String> keys = new ArrayList<>();
    while (!page.at("/hits/hits").isEmpty()) {
      assertThat(keys.size() % size).as("hits of the earlier pages, modulo size").isZero();
      for (JsonNode hit : page.at("/hits/hits")) {
        keys.add(hit.get("_index").asString() + " " + hit.get("_id").asString());
        assertThat(hit.at("/_source/stock").asInt()).isEqualTo(stocks.get(keys.getLast()));
      }
      writeRandomStocks(prefix, random, 3 * size, stocks);
      expectedKeys.removeIf(key -> stocks.get(key) == 0);
      page = post("/_search/scroll/" + page.get("_scroll_id").asString(), "");
    }

    assertThat(keys).doesNotHaveDuplicates();
    assertThat(keys.stream().limit(totalCount)).containsAll(expectedKeys);
  }

  /** Writes to two indices that share ids, and records each stock by index and id. */
  private static void writeRandomStocks(
      String prefix, Random random, int writeCount, Map<String, Integer> stocks) {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < writeCount; i++) {
      String index = prefix + "-" + random.nextInt(2);
      int id = random.nextInt(100);
      int stock = random.nextInt(4);
      stocks.put(index + " " + id, stock);
      body.append("{\"index\": {\"_index\": \"%s\", \"_id\": \"%d\"}}\n".formatted(index, id))
          .append("{\"stock\": %d}\n".formatted(stock));
    }
    assertThat(post("/_bulk", body.toString()).get("errors").asBoolean()).isFalse();
  }

  @Test
  void clearedScrollFreesItsPointInTimeAndContinues() {
    int initialCount = countPointsInTime();
    JsonNode page = post("/shop-1/_search?scroll=1h", "{\"size\": 7}");
    String path = "/_search/scroll/" + page.get("_scroll_id").asString();
    assertThat(countPointsInTime()).isEqualTo(initialCount + 1);
    JsonNode expectedHits = post(path, "").get("hits");

    cluster.getClient(0).delete(path).requireSuccess();

    await().until(() -> countPointsInTime() == initialCount);
    assertThat(post(path, "").get("hits")).isEqualTo(expectedHits);
  }

  /** Counts those with a keep-alive of one hour, which no other test uses. */
  private static int countPointsInTime() {
    return Iterables.size(
        Iterables.filter(
            cluster.getClient(0).get("/_search/point_in_time/_all").requireSuccess().get("pits"),
            entry -> entry.get("keep_alive").asLong() == 3_600_000));
  }

  @Test
  void newDocumentsDisplaceNoneAfterThePointInTimeHasEnded() {
    post("/displaced/_doc/b", "{}");
    post("/displaced/_doc/d", "{}");
    JsonNode page = post("/displaced/_search?scroll=1m", "{\"size\": 1, \"sort\": \"_id\"}");
    deleteAllPointsInTime();
    post("/displaced/_doc/c", "{}");

    JsonNode pageAtTotal = fetchNextPage(page);

    assertThat(pageAtTotal.get("hits").findValuesAsString("_id")).containsExactly("c", "d");
    assertThat(fetchNextPage(pageAtTotal).at("/hits/hits")).isEmpty();
  }

  @Test
  void scrollThatLostItsPointInTimeOmitsTheDocumentsAfterItsNextPage() {
    List.of("b", "d", "f").forEach(id -> post("/renewed/_doc/" + id, "{}"));
    JsonNode page = post("/renewed/_search?scroll=1m", "{\"size\": 1, \"sort\": \"_id\"}");
    deleteAllPointsInTime();
    page = fetchNextPage(page);
    post("/renewed/_doc/e", "{}");

    assertThat(fetchNextPage(page).get("hits").findValuesAsString("_id")).containsExactly("f");
  }

  @Test
  void pageAtTheTotalGets413IfTheRemainingHitsExceedTheMemoryOfARequest() {
    cluster.getClient(0).put("/large", "{\"mappings\": {\"dynamic\": false}}").requireSuccess();
    List.of("a", "z").forEach(id -> post("/large/_doc/" + id, "{}"));
    JsonNode page = post("/large/_search?scroll=1m", "{\"size\": 1, \"sort\": \"_id\"}");
    deleteAllPointsInTime();
    String source = "{\"text\": \"%s\"}".formatted("x".repeat(1 << 20));
    IntStream.range(0, 80).forEach(number -> post("/large/_doc/new-" + number, source));

    RestResponse response =
        cluster.getClient(0).post("/_search/scroll/" + page.get("_scroll_id").asString(), "");

    assertThat(response.status()).isEqualTo(413);
    assertThat(response.parseJson().at("/error/reason").asString())
        .contains("start the scroll again");
  }

  /** The rest has more hits than one search may return. */
  @Test
  void pageAtTheTotalMayExceedTheWindow() {
    cluster
        .getClient(0)
        .put("/rest", "{\"settings\": {\"max_result_window\": 2}}")
        .requireSuccess();
    List.of("a", "z").forEach(id -> post("/rest/_doc/" + id, "{}"));
    JsonNode page = post("/rest/_search?scroll=1m", "{\"size\": 1, \"sort\": \"_id\"}");
    deleteAllPointsInTime();
    List.of("b", "c", "d", "e", "f").forEach(id -> post("/rest/_doc/" + id, "{}"));

    assertThat(fetchNextPage(page).get("hits").findValuesAsString("_id"))
        .containsExactly("b", "c", "d", "e", "f", "z");
  }

  @ParameterizedTest
  @CsvSource({"5, 7, []", "6, 5, [\"_id\"]", "7, 1, []", "8, 20, [\"_doc\"]", "9, 2, []"})
  void continuousMatchesComeByThePageAtTheTotalWhilePointsInTimeEnd(
      int seed, int size, String sort) {
    Random random = new Random(seed);
    String prefix = "ending-" + seed;
    Map<String, Integer> stocks = new HashMap<>();
    writeRandomStocks(prefix, random, 80, stocks);
    Set<String> expectedKeys = new HashSet<>(Maps.filterValues(stocks, it -> it > 0).keySet());
    JsonNode page =
        post(
            "/%s-*/_search?scroll=1m".formatted(prefix),
            "{\"size\": %d, \"sort\": %s, \"query\": {\"range\": {\"stock\": {\"gt\": 0}}}}"
                .formatted(size, sort));
    int totalCount = page.at("/hits/total/value").asInt();

    List<String> keys = new ArrayList<>();
    List<String> keysUntilTotal = List.of();
    while (!page.at("/hits/hits").isEmpty()) {
      boolean isBeforeTotal = keys.size() < totalCount;
      for (JsonNode hit : page.at("/hits/hits")) {
        keys.add(hit.get("_index").asString() + " " + hit.get("_id").asString());
        assertThat(hit.at("/_source/stock").asInt()).isEqualTo(stocks.get(keys.getLast()));
      }
      if (isBeforeTotal) {
        keysUntilTotal = List.copyOf(keys);
      }
      if (keys.size() < totalCount) {
        assertThat(page.at("/hits/hits").size()).isLessThanOrEqualTo(size);
      }
      writeRandomStocks(prefix, random, 3 * size, stocks);
      expectedKeys.removeIf(key -> stocks.get(key) == 0);
      if (keys.size() == size || random.nextBoolean()) {
        deleteAllPointsInTime();
      }
      page = fetchNextPage(page);
    }

    assertThat(keys).doesNotHaveDuplicates();
    assertThat(keysUntilTotal).containsAll(expectedKeys);
  }

  private static void deleteAllPointsInTime() {
    cluster.getClient(0).delete("/_search/point_in_time/_all").requireSuccess();
  }

  private static JsonNode fetchNextPage(JsonNode page) {
    return post("/_search/scroll/" + page.get("_scroll_id").asString(), "");
  }

  @Test
  void scrollContinuesIfALaterSortKeyHasSeveralTypes() {
    for (String type : List.of("keyword", "date")) {
      cluster
          .getClient(0)
          .put(
              "/typed-" + type,
              "{\"mappings\": {\"properties\": {\"listed\": {\"type\": \"%s\"}}}}".formatted(type))
          .requireSuccess();
      post("/typed-%s/_doc/%s".formatted(type, type), "{}");
    }
    JsonNode page =
        post(
            "/typed-*/_search?scroll=1m",
            "{\"size\": 1, \"sort\": [{\"_id\": \"desc\"}, \"listed\"]}");

    assertThat(
            post("/_search/scroll/" + page.get("_scroll_id").asString(), "")
                .at("/hits/hits/0/_id")
                .asString())
        .isEqualTo("date");
  }

  @Test
  void scrollIdOfALongQueryFitsInThePath() {
    List<Integer> prices = IntStream.range(10_000_000, 10_001_500).boxed().toList();
    JsonNode page =
        post(
            "/shop-1/_search?scroll=1m",
            "{\"query\": {\"bool\": {\"must_not\": {\"terms\": {\"price\": %s}}}}}"
                .formatted(prices));

    assertThat(
            post("/_search/scroll/" + page.get("_scroll_id").asString(), "")
                .at("/hits/hits")
                .size())
        .isEqualTo(2);
  }

  /** The id has the greatest length that a first page returns, so 413 would end a valid scroll. */
  @Test
  void unknownScrollIdOfMaximumLengthGets404() {
    String body = "{\"scroll_id\": \"%s\"}".formatted("A".repeat((8 << 20) - (256 << 10)));

    assertThat(cluster.getClient(0).post("/_search/scroll", body).status()).isEqualTo(404);
  }

  private static JsonNode post(String path, String body) {
    return cluster.getClient(0).post(path, body).requireSuccess();
  }
}
