package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A collapsed page and its {@code inner_hits}. JSON arguments use single quotes. */
final class CollapseIT {
  private static final int NODE_COUNT = 3;
  private static final int DOCUMENT_COUNT = 24;
  private static final int GROUP_COUNT = 12;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, NODE_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"one-shard, 1", "six-shards, 6"})
  void pageAndInnerHitsAgreeDuringUpdatesAndMoves(String index, int shardCount) {
    createIndex(index, shardCount);
    String search =
        """
        {'size':%d,'version':true,'sort':{'stock':'desc'},'query':{'range':{'stock':{'gt':1}}},
         'collapse':{'field':'model','inner_hits':{'name':'offers','version':true,'sort':{'stock':'desc'}}}}"""
            .formatted(GROUP_COUNT);
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> updates =
        CompletableFuture.runAsync(() -> updateStock(index, isStopped));
    Random random = new Random(1);
    try {
      for (int i = 0; i < 300; i++) {
        if (shardCount > 1 && i % 50 == 0) {
          cluster.tryStartRandomMove(index, random);
        }
        JsonNode hits = postJson(i % NODE_COUNT, "/" + index + "/_search", search).get("hits");

        long matchCount = 0;
        for (JsonNode hit : hits.get("hits")) {
          JsonNode inner = hit.at("/inner_hits/offers/hits");
          assertThat(inner.at("/hits/0/_id")).isEqualTo(hit.get("_id"));
          assertThat(inner.at("/hits/0/_version")).isEqualTo(hit.get("_version"));
          matchCount += inner.at("/total/value").asLong();
        }
        assertThat(matchCount).isEqualTo(hits.at("/total/value").asLong());
      }
    } finally {
      isStopped.set(true);
      updates.join();
    }
  }

  @Test
  void innerHitsOfASortedPageHaveTheScoresOfTheQuery() {
    createIndex("scored", /* shardCount= */ 3);
    String query = "'query':{'match':{'title':'oak size1'}}";
    JsonNode best = postJson(0, "/scored/_search", "{" + query + "}").at("/hits/hits/0");

    for (String order :
        new String[] {
          "'_score'", "{'_script':{'type':'number','order':'desc','script':'_score'}}"
        }) {
      String search =
          "{%s,'size':%d,'sort':'stock','collapse':{'field':'model','inner_hits':{'name':'best','sort':%s,'track_scores':true}}}";
      JsonNode hits =
          postJson(1, "/scored/_search", search.formatted(query, GROUP_COUNT, order))
              .at("/hits/hits");

      assertThat(hits.valueStream().map(hit -> hit.at("/inner_hits/best/hits/hits/0")))
          .filteredOn(inner -> inner.get("_id").equals(best.get("_id")))
          .extracting(inner -> inner.get("_score"))
          .containsExactly(best.get("_score"));
    }
  }

  private static void updateStock(String index, AtomicBoolean isStopped) {
    Random random = new Random(2);
    while (!isStopped.get()) {
      postJson(
          0,
          "/" + index + "/_update/" + random.nextInt(DOCUMENT_COUNT),
          "{'doc':{'stock':%d}}".formatted(random.nextInt(4)));
    }
  }

  private static void createIndex(String name, int shardCount) {
    String definition =
        "{'settings':{'number_of_shards':%d},'mappings':{'properties':{'model':{'type':'keyword'}}}}";
    cluster
        .getClient(0)
        .put("/" + name, definition.formatted(shardCount).replace('\'', '"'))
        .requireSuccess();
    postJson(
        0,
        "/" + name + "/_bulk",
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(
                id ->
                    "{'index':{'_id':'%d'}}\n{'model':'m%d','stock':2,'title':'oak size%d'}\n"
                        .formatted(id, id % GROUP_COUNT, id % 5))
            .collect(Collectors.joining()));
  }

  private static JsonNode postJson(int nodeIndex, String path, String json) {
    return cluster.getClient(nodeIndex).post(path, json.replace('\'', '"')).requireSuccess();
  }
}
