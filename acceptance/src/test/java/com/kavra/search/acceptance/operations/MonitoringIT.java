package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator sees of slow searches and of an outage. */
final class MonitoringIT {
  private static final Duration DETECTION_LIMIT = Duration.ofSeconds(15);

  @Test
  void explainsSearchesAndShowsAnOutageOnTheLastNode(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      LocalNode survivor = cluster.getNode(2);
      RestClient client = survivor.getClient();
      Documents.writeRange(client, "listings", 0, 100);
      await()
          .atMost(DETECTION_LIMIT)
          .untilAsserted(
              () ->
                  assertThat(client.get("/metrics").body())
                      .contains(
                          "kavra_cluster_health 0.0",
                          "kavra_node_ready 1.0",
                          "kavra_search_duration_seconds_bucket{class=\"simple\",le=\"0.05\"}",
                          "kavra_write_documents_total{result=\"acknowledged\"} 100.0",
                          "kavra_write_duration_seconds_count 1"));
      client.post("/_bulk", "{\"delete\": {\"_index\": \"listings\"}}\n").requireSuccess();
      assertThat(client.get("/metrics").body())
          .contains("kavra_write_documents_total{result=\"invalid\"} 1.0");
      assertThat(client.get("/_ready").status()).isEqualTo(200);
      assertThat(client.send("OPTIONS", "/_ready", BodyPublishers.noBody()).status())
          .isEqualTo(200);
      assertThat(client.get("/metrics").body())
          .containsPattern("kavra_http_connections [1-9]")
          .containsPattern("process_open_fds [1-9]");
      assertThat(client.get("/_kavra/cluster/stats").requireSuccess().findValues("buckets"))
          .hasSize(15)
          .allMatch(buckets -> buckets.size() == 23);
      assertSearchIsExplained(survivor);

      cluster.getNode(0).kill();
      cluster.sendSignal(1, "STOP");
      await()
          .atMost(DETECTION_LIMIT)
          .untilAsserted(
              () ->
                  assertThat(client.get("/metrics").body())
                      .contains(
                          "kavra_cluster_health 2.0",
                          "kavra_cluster_unreachable_nodes 2.0",
                          "kavra_cluster_unavailable_shards 1.0",
                          "kavra_cluster_controller_reachable 0.0"));
      assertThat(survivor.getLogFile())
          .content()
          .contains(
              "Node [node-0] is unreachable",
              "Node [node-1] is unreachable",
              "Shard 0 of index [listings] is unavailable");
      assertThat(client.get("/_ready"))
          .isEqualTo(new RestResponse(503, "{\"state\":\"unavailable\"}"));
      assertThat(client.get("/metrics").body())
          .as("metrics after a failed readiness probe")
          .contains("kavra_http_responses_total{status=\"503\"} 0.0");
      assertThat(client.get("/listings/_search?timeout=1s").status()).isEqualTo(503);
      assertThat(client.get("/metrics").body())
          .contains("kavra_http_responses_total{status=\"503\"} 1.0");
    }
  }

  @Test
  void searchThatPassesItsTimeoutGetsAStatusThatClientsDoNotRetry(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1)) {
      RestClient client = cluster.getClient(0);
      Documents.writeRange(client, "listings", 0, 10_000);
      String search =
          "{\"timeout\":\"1ms\",\"size\":10000,\"query\":{\"match\":{\"title\":\"table\"}},\"highlight\":{\"fields\":{\"title\":{}}}}";

      RestResponse response = client.post("/listings/_search", search);

      assertThat(response.status()).isEqualTo(429);
      assertThat(response.body()).contains("timeout_exception", "1 ms");
      await()
          .untilAsserted(
              () ->
                  assertThat(client.get("/metrics").body())
                      .containsPattern("kavra_search_rejected_total\\{class=\"\\w+\"} 1\\.0"));
    }
  }

  private static void assertSearchIsExplained(LocalNode node) {
    RestClient client = node.getClient();
    client
        .put("/listings/_settings", "{\"index.search.slowlog.threshold.query.warn\":\"0ms\"}")
        .requireSuccess();
    JsonNode profile =
        client
            .post(
                "/listings/_search",
                "{\"profile\":true,\"query\":{\"match\":{\"title\":\"table\"}}}")
            .requireSuccess()
            .get("profile");

    assertThat(profile.at("/slowest_shard/id").asString()).endsWith("][listings][0]");
    assertThat(profile.at("/slowest_shard/execution_in_nanos").asLong())
        .isPositive()
        .isLessThan(profile.at("/phase_time_in_nanos/query").asLong());
    await()
        .untilAsserted(
            () ->
                assertThat(node.getLogFile())
                    .content()
                    .containsPattern(
                        "SlowLog: \\{\"index\":\"listings\".*\"fetch\":.*\"slowest_shard\".*table"));

    // The log skips lines past its rate limit, so each poll searches again.
    await()
        .untilAsserted(
            () -> {
              try (HttpClient http =
                  HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
                http.send(
                    HttpRequest.newBuilder(URI.create(node.getUrl() + "/listings/_search"))
                        .header("X-Opaque-Id", "page \"7\"")
                        .header("traceparent", "00-1-2-01")
                        .build(),
                    BodyHandlers.discarding());
              }
              assertThat(node.getLogFile())
                  .content()
                  .contains("\"opaque_id\":\"page \\\"7\\\"\",\"traceparent\":\"00-1-2-01\"");
            });
    String pitId =
        client
            .post("/listings/_search/point_in_time?keep_alive=1m", "")
            .requireSuccess()
            .get("pit_id")
            .asString();
    // The log skips lines past its rate limit, so each poll searches again.
    await()
        .untilAsserted(
            () -> {
              client.post("/_search", "{\"pit\":{\"id\":\"" + pitId + "\"}}").requireSuccess();
              client
                  .post("/listings,absent/_search?ignore_unavailable=true", "{}")
                  .requireSuccess();
              assertThat(node.getLogFile())
                  .content()
                  .contains(
                      "SlowLog: {\"index\":\"_point_in_time\"",
                      "SlowLog: {\"index\":\"listings,absent\"");
            });
  }
}
