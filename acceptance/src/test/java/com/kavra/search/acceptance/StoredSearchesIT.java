package com.kavra.search.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.model.codec.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node without busy peers warms up from its stored searches. */
final class StoredSearchesIT {

  @Test
  void warmUpPrecedesHttpAndChangesNoData(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings/_doc/1", "{\"title\": \"lamp\"}").requireSuccess();
      LocalNode node = cluster.getNode(0);
      node.kill();
      storeSearches(node, "listings", "deleted");

      cluster.getLocalCluster().startNodes(List.of(node));

      assertThat(node.getLogFile())
          .content()
          .containsPattern("(?s)Warmed up with [1-9]\\d{2,} searches.*serves HTTP");
      assertThat(client.get("/listings/_count").requireSuccess().required("count").asInt())
          .isEqualTo(1);
      assertThat(client.get("/deleted").status()).isEqualTo(404);
    }
  }

  @Test
  void healthTurnsGreenOnlyAfterTheWarmUp(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 2)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings", "{\"settings\": {\"number_of_replicas\": 1}}").requireSuccess();
      cluster.waitUntilGreen();
      LocalNode node = cluster.getNode(1);
      node.kill();
      storeSearches(node, "listings");
      await().atMost(Duration.ofMinutes(1)).until(() -> !isGreen(client));

      var _ = cluster.getLocalCluster().launchNode(node, List.of());
      await().atMost(Duration.ofMinutes(2)).until(() -> isGreen(client));

      assertThat(node.getLogFile()).content().contains("Warmed up with");
    }
  }

  @Test
  @Tag("long")
  void searchesOfALostShardEndAtTheTimeLimit(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings", "{\"settings\": {\"number_of_replicas\": 0}}").requireSuccess();
      LocalNode node = cluster.getNode(0);
      node.kill();
      cluster.getNode(2).kill();
      storeSearches(node, "listings");

      cluster.getLocalCluster().startNodes(List.of(node));

      // Eight connections send a search every 5 s, for 10 s.
      assertThat(node.getLogFile()).content().containsPattern("Warmed up with [12]?\\d searches");
    }
  }

  private static boolean isGreen(RestClient client) {
    return client.get("/_cluster/health?wait_for_status=green&timeout=100ms").status() == 200;
  }

  private static void storeSearches(LocalNode node, String... indexNames) {
    List<SearchSample.Search> searches =
        Stream.of(indexNames)
            .flatMap(
                index ->
                    Collections.nCopies(50, SearchSample.Search.ofBody(index, "{}".getBytes(UTF_8)))
                        .stream())
            .toList();
    new StateFile<>(
            node.getDataDirectory().resolve("recent-searches"), Codec.ofRecord(SearchSample.class))
        .replace(new SearchSample(searches, 2000));
  }
}
