package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The document counts of {@code _stats}, {@code _cat/indices} and {@code /_kavra/cluster} are
 * exact, or marked as incomplete.
 */
final class IndexStatsIT {
  @Test
  void countsEachPartitionOnceAndReportsMissingShards(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      RestClient client = cluster.getClient(0);
      client
          .put(
              "/listings",
              "{\"settings\": {\"number_of_replicas\": 0, \"partitions_per_generation\": 12}}")
          .requireSuccess();
      client.post("/listings/_bulk", "{\"index\": {}}\n{}\n".repeat(200)).requireSuccess();
      cluster.waitUntilGreen();

      Random random = new Random(1);
      for (int round = 0; round < 150; round++) {
        if (round % 5 == 0) {
          cluster.tryStartRandomMove("listings", random);
        }
        assertThat(
                client
                    .get("/listings/_stats")
                    .requireSuccess()
                    .at("/_all/primaries/docs/count")
                    .asInt())
            .isEqualTo(200);
      }
      assertThat(client.get("/_cat/indices?h=docs.count").body().strip()).isEqualTo("200");
      checkClusterCountsDuringMoves(cluster, random);

      client.put("/spread", "{\"settings\": {\"number_of_replicas\": 0}}").requireSuccess();
      cluster.getNode(2).kill();
      JsonNode shards =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(() -> client.get("/spread/_stats"), RestResponse::isSuccess)
              .requireSuccess()
              .get("_shards");
      assertThat(shards).hasToString("{\"total\":3,\"successful\":2,\"failed\":1}");
      assertThat(client.get("/_cat/indices/spread?h=docs.count").body()).isBlank();
      assertThat(client.get("/_kavra/cluster").requireSuccess().findValuesAsString("exact_count"))
          .contains("false");
    }
  }

  private static void checkClusterCountsDuringMoves(TestCluster cluster, Random random) {
    for (int round = 0; round < 150; round++) {
      if (round % 5 == 0) {
        cluster.tryStartRandomMove("listings", random);
      }
      JsonNode index =
          await()
              .atMost(Duration.ofMinutes(1))
              .pollDelay(Duration.ZERO)
              .until(
                  () ->
                      cluster.getClient(0).get("/_kavra/cluster").requireSuccess().at("/indices/0"),
                  status -> status.path("exact_count").asBoolean(true));
      assertThat(index.get("document_count").asInt()).isEqualTo(200);
      assertThat(index.at("/generations/0/document_count").asInt()).isEqualTo(200);
    }
  }
}
