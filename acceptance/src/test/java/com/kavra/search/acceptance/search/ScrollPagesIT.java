package com.kavra.search.acceptance.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
