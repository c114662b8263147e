package com.kavra.search.acceptance.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.client.RestClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Concurrent bulks ask a node for sources of several times its heap. */
final class ReturnedSourceIT {
  private static final int DOCUMENT_COUNT = 32;
  private static final int CLIENT_COUNT = 40;
  private static final String INCREMENT = "{\"script\":\"ctx._source.count++\"}";

  @Test
  void nodeRefusesTheExcessAndThenReturnsSourcesAgain(@TempDir Path directory) throws Exception {
    LocalClusterSettings settings =
        new LocalClusterSettings(TestCluster.findBasePort(1), "256m", List.of(), Map.of());
    try (TestCluster cluster = TestCluster.start(directory, 1, settings)) {
      RestClient client = cluster.getClient(0);
      loadDocuments(client);

      List<String> statuses = sendConcurrentBulks(client);
      client.post("/large/_update/0?_source=count", INCREMENT).requireSuccess();
      JsonNode response =
          client
              .post("/large/_search?size=0", "{\"aggs\":{\"a\":{\"sum\":{\"field\":\"count\"}}}}")
              .requireSuccess();

      assertThat(statuses).containsOnly("200", "429");
      assertThat(response.at("/aggregations/a/value").asInt())
          .isEqualTo(Collections.frequency(statuses, "200") + 1);
    }
  }

  private static void loadDocuments(RestClient client) {
    client
        .put(
            "/large",
            """
            {"settings": {"number_of_shards": 16},
             "mappings": {"dynamic": false, "properties": {"count": {"type": "long"}}}}""")
        .requireSuccess();
    String document = "{\"count\":0,\"content\":\"" + "x".repeat(1_000_000) + "\"}";
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      client.put("/large/_doc/" + id, document).requireSuccess();
    }
  }

  private static List<String> sendConcurrentBulks(RestClient client) throws Exception {
    String bulk =
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(id -> "{\"update\":{\"_id\":\"" + id + "\"}}\n" + INCREMENT + "\n")
            .collect(joining());
    Callable<JsonNode> request =
        () -> client.post("/large/_bulk?_source=count", bulk).requireSuccess();
    List<String> statuses = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT)) {
      for (Future<JsonNode> response :
          executor.invokeAll(Collections.nCopies(CLIENT_COUNT, request))) {
        statuses.addAll(response.get().findValuesAsString("status"));
      }
    }
    return statuses;
  }
}
