package com.kavra.search.acceptance.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The co-occurrence parts of a segment pass through a snapshot, a restore and a restart. */
final class CooccurrencePartsIT {
  private static final String WAIT = "?wait_for_completion=true";

  /** More than any chunk of the write buffer. */
  private static final int DOCUMENT_COUNT = 40_000;

  private static final int BULK_SIZE = 10_000;
  private static final List<Integer> DIVISORS = List.of(2, 3, 5, 7, 11, 13, 17, 19, 23, 29);

  @Test
  void restoredAndRestartedIndexKeepsItsParts(@TempDir Path directory) throws IOException {
    Map<String, String> properties =
        Map.of(
            "path.repo",
            directory.resolve("shared").toString(),
            "indexing.min_clustered_documents",
            "1000");
    Path nodes = directory.resolve("nodes");
    try (TestCluster cluster = TestCluster.start(nodes, 1, properties)) {
      RestClient client = cluster.getClient(0);
      client
          .put("/listings", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0}}")
          .requireSuccess();
      for (int firstId = 0; firstId < DOCUMENT_COUNT; firstId += BULK_SIZE) {
        writeListings(client, firstId);
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () -> {
                writeListings(client, DOCUMENT_COUNT - 1);
                return !listPartSizes(nodes).isEmpty()
                    && client
                        .get("/_kavra/stats")
                        .requireSuccess()
                        .get("replicas")
                        .valueStream()
                        .allMatch(replica -> replica.path("pending_merges").asInt() == 0);
              });
      List<Long> partSizes = listPartSizes(nodes);
      checkCounts(client);

      client
          .put("/_snapshot/main", "{\"type\":\"fs\",\"settings\":{\"location\":\"main\"}}")
          .requireSuccess();
      client.put("/_snapshot/main/first" + WAIT, "{\"indices\":\"listings\"}").requireSuccess();
      client.delete("/listings").requireSuccess();
      await().ignoreExceptions().until(() -> listPartSizes(nodes).isEmpty());
      client.post("/_snapshot/main/first/_restore" + WAIT, "{}").requireSuccess();
      assertThat(listPartSizes(nodes)).containsAll(partSizes);
      checkCounts(client);

      cluster.killAll();
      cluster.getLocalCluster().start(1);
      cluster.waitUntilGreen();
      checkCounts(cluster.getClient(0));
    }
  }

  /** Each title has the divisors of its id, and each brand is the id modulo 100. */
  private static void writeListings(RestClient client, int firstId) {
    String lines =
        IntStream.range(firstId, Math.min(DOCUMENT_COUNT, firstId + BULK_SIZE))
            .mapToObj(
                id ->
                    "{\"index\":{\"_id\":\"%d\"}}\n{\"title\":\"oak table %s\",\"brand\":\"b%d\"}\n"
                        .formatted(
                            id,
                            DIVISORS.stream()
                                .filter(divisor -> id % divisor == 0)
                                .map(String::valueOf)
                                .collect(joining(" ")),
                            id % 100))
            .collect(joining());
    assertThat(client.post("/listings/_bulk", lines).requireSuccess().get("errors").asBoolean())
        .isFalse();
  }

  private static void checkCounts(RestClient client) {
    for (int divisor : DIVISORS) {
      String query =
          """
          {"query": {"bool": {
            "must": {"match": {"title": {"query": "3 %d", "operator": "and"}}},
            "filter": {"term": {"brand.keyword": "b10"}}}}}"""
              .formatted(divisor);
      assertThat(
              client
                  .post("/listings/_search", query)
                  .requireSuccess()
                  .at("/hits/total/value")
                  .asLong())
          .isEqualTo(
              IntStream.range(0, DOCUMENT_COUNT)
                  .filter(id -> id % 3 == 0 && id % divisor == 0 && id % 100 == 10)
                  .count());
    }
  }

  private static List<Long> listPartSizes(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.toString().matches(".*\\.cooccurrences\\d+"))
          .map(file -> file.toFile().length())
          .distinct()
          .toList();
    }
  }
}
