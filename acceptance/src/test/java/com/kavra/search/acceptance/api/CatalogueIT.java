package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The work on a live catalogue that spans several requests. */
class CatalogueIT {
  private static final int LISTING_COUNT = 2500;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void searchSynonymsChangeOnALiveIndex() {
    put(
            "/synonyms",
            """
        {'settings': {'analysis': {
           'analyzer': {'shop': {'tokenizer': 'standard', 'filter': ['aliases']}},
           'filter': {'aliases': {'type': 'synonym_graph', 'synonyms': [], 'updateable': true}}}},
         'mappings': {'properties': {'title': {'type': 'text', 'search_analyzer': 'shop'}}}}""")
        .requireSuccess();
    put("/synonyms/_doc/1", "{'title': 'sofa'}").requireSuccess();
    assertThat(countMatches("synonyms", "{'match': {'title': 'couch'}}")).isZero();

    put("/synonyms/_settings", "{'analysis.filter.aliases.synonyms': ['couch, sofa']}")
        .requireSuccess();

    assertThat(countMatches("synonyms", "{'match': {'title': 'couch'}}")).isOne();
    assertThat(put("/synonyms/_settings", "{'analysis.analyzer.default.type': 'english'}").body())
        .contains("how field [title] is indexed");
  }

  @Test
  void resultWindowFollowsItsSetting() {
    createListings("window");
    assertThat(post(1, "/window/_search", "{'from': 10000}").body())
        .contains("[10000] but was [10010]");

    put("/window/_settings", "{'max_result_window': 20000}").requireSuccess();

    assertThat(post(1, "/window/_search", "{'from': 10000}").status()).isEqualTo(200);
  }

  @Test
  void updateKeepsAFractionThatItsUpsertLacks() {
    put("/discounts/_doc/1", "{'title': 'sofa'}").requireSuccess();
    post(0, "/discounts/_update/1", "{'doc': {'discount': 1.5}, 'upsert': {'discount': 0}}")
        .requireSuccess();

    assertThat(countMatches("discounts", "{'term': {'discount': 1.5}}")).isOne();
  }

  @Test
  void explainTellsWhetherAndWhyAListingMatches() {
    put("/explained/_doc/1", "{'title': 'red sofa'}").requireSuccess();
    String query = "{'query': {'match': {'title': 'sofa'}}}";

    JsonNode explanation =
        post(1, "/explained/_explain/1", query).requireSuccess().get("explanation");

    assertThat(explanation.get("value"))
        .isEqualTo(post(1, "/explained/_search", query).requireSuccess().at("/hits/max_score"));
    assertThat(explanation.get("description").asString()).startsWith("weight(title:sofa)");
    assertThat(post(1, "/explained/_explain/1", query.replace("sofa", "bed")).body())
        .contains("\"matched\":false");
    assertThat(post(1, "/explained/_explain/2", query).status()).isEqualTo(404);
  }

  @Test
  void deleteByQueryRemovesExactlyTheMatches() {
    createListings("banned");

    JsonNode limited =
        post(
                0,
                "/banned/_delete_by_query?scroll_size=4",
                "{'max_docs': 10, 'query': {'term': {'seller': 1}}}")
            .requireSuccess();
    JsonNode rest =
        post(1, "/banned/_delete_by_query", "{'query': {'term': {'seller': 1}}}").requireSuccess();

    assertThat(limited.get("deleted").asInt()).isEqualTo(10);
    assertThat(rest.get("deleted").asInt())
        .isEqualTo(rest.get("total").asInt())
        .isEqualTo(LISTING_COUNT / 2 - 10);
    assertThat(countMatches("banned", "{'term': {'seller': 1}}")).isZero();
    assertThat(countMatches("banned", "{'match_all': {}}")).isEqualTo(LISTING_COUNT / 2);
    assertThat(post(0, "/banned/_delete_by_query", "{}").body()).contains("requires [query]");
  }

  /**
   * The two indices have the same ids, whose hits tie. Between pages, listings move to both ends of
   * the order, and partitions move.
   */
  @ParameterizedTest
  @CsvSource({"unsorted, []", "sorted, \"seller\"", "scored, \"_score\""})
  void scrollReturnsEachListingOnceThroughAnyNode(String prefix, String sort) {
    createListings(prefix + "-a");
    createListings(prefix + "-b");
    List<String> seen = new ArrayList<>();
    Random random = new Random(1);
    int moveCount = 0;

    JsonNode page =
        post(0, "/" + prefix + "-*/_search?scroll=1m", "{'size': 301, 'sort': " + sort + "}")
            .requireSuccess();
    for (int pageCount = 1; !page.at("/hits/hits").isEmpty(); pageCount++) {
      assertThat(page.at("/hits/total/value").asInt()).isEqualTo(2 * LISTING_COUNT);
      StringBuilder bulk = new StringBuilder();
      for (JsonNode hit : page.at("/hits/hits")) {
        seen.add(((ObjectNode) hit).retain("_index", "_id").toString());
        bulk.append(
            "{'update': %s}\n{'doc': {'title': 'seen', 'seller': 9}}\n".formatted(seen.getLast()));
      }
      for (int id : random.ints(50, 0, LISTING_COUNT).toArray()) {
        bulk.append(
            "{'update': {'_index': '%s-b', '_id': '%d'}}\n{'doc': {'seller': -1}}\n"
                .formatted(prefix, id));
      }
      post(0, "/_bulk", bulk.toString()).requireSuccess();
      moveCount += cluster.tryStartRandomMove(prefix + "-a", random) ? 1 : 0;
      page =
          post(pageCount % 2, "/_search/scroll", "{'scroll_id': " + page.get("_scroll_id") + "}")
              .requireSuccess();
    }

    assertThat(Set.copyOf(seen)).hasSize(2 * LISTING_COUNT).hasSameSizeAs(seen);
    assertThat(moveCount).isPositive();
  }

  @Test
  void sortedScrollSkipsDeletedListingsAndFitsTheWindow() {
    createListings("thinned");
    String search = "{'size': 100, 'sort': {'seller': 'desc'}}";
    JsonNode first = post(0, "/thinned/_search?scroll=1m", search).requireSuccess();
    post(0, "/thinned/_delete_by_query", "{'query': {'term': {'seller': 1}}}").requireSuccess();
    JsonNode second =
        post(1, "/_search/scroll", "{'scroll_id': " + first.get("_scroll_id") + "}")
            .requireSuccess();
    put("/thinned/_settings", "{'max_result_window': 1000}").requireSuccess();

    assertThat(first.findValuesAsString("seller")).hasSize(100).containsOnly("1");
    assertThat(second.findValuesAsString("seller")).hasSize(100).containsOnly("0");
    assertThat(post(0, "/thinned/_search?scroll=1m", search).body())
        .contains("must fit index.max_result_window");
  }

  /**
   * A seller change that is acknowledged must survive, whenever the deletion matched the listing.
   */
  @Test
  void deleteByQuerySparesListingsThatStoppedMatching() {
    createListings("contested");
    CompletableFuture<RestResponse> deletion =
        CompletableFuture.supplyAsync(
            () ->
                post(
                    0,
                    "/contested/_delete_by_query?conflicts=proceed&scroll_size=100",
                    "{'query': {'term': {'seller': 1}}}"));
    int rescuedCount = 0;
    for (int id = 1; id < LISTING_COUNT && !deletion.isDone(); id += 2) {
      rescuedCount +=
          post(1, "/contested/_update/" + id, "{'doc': {'seller': 2}}").isSuccess() ? 1 : 0;
    }

    assertThat(deletion.join().requireSuccess().get("deleted").asInt())
        .isEqualTo(LISTING_COUNT / 2 - rescuedCount);
    assertThat(countMatches("contested", "{'term': {'seller': 2}}")).isEqualTo(rescuedCount);
    assertThat(countMatches("contested", "{'term': {'seller': 1}}")).isZero();
  }

  @Test
  void mappingHidesPartsOfTheSourceThatUpdatesKeep() {
    put("/hidden", "{'mappings': {'_source': {'includes': ['sku']}}}").requireSuccess();
    put("/hidden/_doc/1", "{'sku': 'a', 'title': 'sofa'}").requireSuccess();
    post(0, "/hidden/_update/1", "{'doc': {'sku': 'b'}}").requireSuccess();

    assertThat(
            post(1, "/hidden/_search?q=title:sofa", "{}")
                .requireSuccess()
                .at("/hits/hits/0/_source"))
        .isEqualTo(cluster.getClient(1).get("/hidden/_source/1").requireSuccess())
        .hasToString("{\"sku\":\"b\"}");
  }

  @Test
  void phraseSuggestionPrefersWordsThatOccurTogether() {
    put(
            "/spelling",
            """
        {'settings': {'number_of_shards': 2, 'analysis.analyzer.default': {'tokenizer': 'standard', 'filter': ['shingle']}}}""")
        .requireSuccess();
    for (String title : List.of("oak table", "usb cable", "hdmi cable", "long cable")) {
      post(0, "/spelling/_doc", "{'title': '" + title + "'}").requireSuccess();
    }
    String search =
        """
        {'suggest': {'s': {'text': '%s', 'phrase': {'field': 'title', 'highlight': {'pre_tag': '[', 'post_tag': ']'},
          'direct_generator': [{'field': 'title', 'prefix_length': 0}]}}}}""";

    assertThat(
            post(1, "/spelling/_search", search.formatted("oak xable"))
                .requireSuccess()
                .findValuesAsString("highlighted"))
        .containsExactly("oak [table]", "oak [cable]");
    assertThat(
            post(1, "/spelling/_search", search.formatted("xable"))
                .requireSuccess()
                .findValuesAsString("highlighted"))
        .containsExactly("[cable]", "[table]");
  }

  private static void createListings(String index) {
    put("/" + index, "{'settings': {'number_of_shards': 2}}").requireSuccess();
    String bulk =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(id -> "{'index': {'_id': '%d'}}\n{'seller': %d}\n".formatted(id, id % 2))
            .collect(Collectors.joining());
    assertThat(post(0, "/" + index + "/_bulk", bulk).requireSuccess().get("errors").asBoolean())
        .isFalse();
  }

  private static int countMatches(String index, String query) {
    return post(1, "/" + index + "/_count", "{'query': " + query + "}")
        .requireSuccess()
        .get("count")
        .asInt();
  }

  private static RestResponse put(String path, String json) {
    return cluster.getClient(0).put(path, json.replace('\'', '"'));
  }

  private static RestResponse post(int nodeIndex, String path, String json) {
    return cluster.getClient(nodeIndex).post(path, json.replace('\'', '"'));
  }
}
