package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Definitions that are replaced, listed or multiplied do not exhaust a small heap. */
@Tag("long")
class DefinitionMemoryIT {
  private static LimitedCluster cluster;
  private static RestClient client;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    cluster = new LimitedCluster(directory);
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkCluster() {
    cluster.assertRecovered();
    client.delete("/offers?ignore_unavailable=true").requireSuccess();
  }

  @Test
  void oldestPointInTimeWithReplacedAnalyzersEnds() {
    client.put("/offers", "{}").requireSuccess();
    List<String> searches = new ArrayList<>();
    // One of the three nodes holds at least three replaced versions, and has room for one.
    for (int version = 0; version < 8; version++) {
      client.put("/offers/_settings", formatAnalysis(version)).requireSuccess();
      searches.add(createPointInTimeSearch());
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(searches)
                    .map(search -> client.post("/_search", search).body())
                    .anyMatch(body -> body.contains("mappings and analyzers")));
    client.post("/_search", searches.getLast()).requireSuccess();
  }

  @Test
  void coordinatorFreesTheAnalyzersOfDeletedIndices() {
    for (int version = 0; version < 18; version++) {
      client.put("/offers", "{\"settings\": " + formatAnalysis(version) + "}").requireSuccess();
      client.post("/_search", createPointInTimeSearch()).requireSuccess();
      client.delete("/offers").requireSuccess();
    }
  }

  @Test
  void aliasFiltersAreListedAndLimited() {
    client.put("/offers", "{}").requireSuccess();
    String terms = "{'terms': {'k': [" + joinCopies(3000, ",", "'seller-of-item#'") + "]}}";
    assertThat(addAliases(1000, terms).body()).contains("a quarter of the controller's heap");
    addAliases(400, "{'bool': {'should': [" + joinCopies(1000, ",", "{'term':{'k':'1'}}") + "]}}")
        .requireSuccess();

    assertThat(IntStream.range(0, 4).parallel().mapToObj(_ -> client.get("/_alias").status()))
        .contains(200)
        .isSubsetOf(200, 429);
  }

  private static RestResponse addAliases(int aliasCount, String filter) {
    return client.post(
        "/_aliases",
        formatJson(
            "{'actions': [{'add': {'index': 'offers', 'aliases': [%s], 'filter': %s}}]}",
            joinCopies(aliasCount, ",", "'a#'"), filter));
  }

  /** Returns settings whose built analyzers take about 28 MB. */
  private static String formatAnalysis(int version) {
    String analyzer =
        "'a#': {'tokenizer': 'standard', 'filter': [" + joinCopies(100, ",", "'f'") + "]}";
    return formatJson(
        "{'analysis': {'filter': {'f': {'type': 'stop', 'stopwords': ['_estonian_', 'v%s']}}, 'analyzer': {%s}}}",
        version, joinCopies(4, ",", analyzer));
  }

  private static String createPointInTimeSearch() {
    String id =
        client
            .post("/offers/_search/point_in_time?keep_alive=10m", "")
            .requireSuccess()
            .get("pit_id")
            .asString();
    return formatJson("{'pit': {'id': '%s'}}", id);
  }
}
