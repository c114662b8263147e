package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An operator's mistakes destroy nothing, and the log says who changed what. */
final class SafeDefaultsIT {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(directory, 3);
    cluster.getClient(0).put("/kept/_doc/1", "{\"price\":1}").requireSuccess();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesToDeleteIndicesByPattern() {
    RestClient client = cluster.getClient(1);
    for (String expression :
        List.of("*", "_all", "k*", "kept,other*", "kept,_all", "*?ignore_unavailable=true")) {
      RestResponse response = client.delete("/" + expression);
      assertThat(response.status()).as(expression).isEqualTo(400);
      assertThat(response.body()).contains("Wildcard expressions or all indices are not allowed");
    }
    assertThat(
            client
                .post("/_aliases", "{\"actions\":[{\"remove_index\":{\"index\":\"*\"}}]}")
                .status())
        .isEqualTo(400);
    assertThat(client.delete("/missing?ignore_unavailable=true").status()).isEqualTo(200);
    assertThat(client.get("/kept/_doc/1").status()).isEqualTo(200);
  }

  @Test
  void blockedIndexRefusesEveryWriteThroughEveryNode() {
    cluster.getClient(0).put("/blocked/_doc/1", "{\"price\":1}").requireSuccess();
    cluster.getClient(0).put("/blocked/_block/write", "").requireSuccess();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      RestClient client = cluster.getClient(nodeIndex);
      assertThat(
              List.of(
                  client.put("/blocked/_doc/2", "{\"colour\":\"red\"}"),
                  client.post("/blocked/_update/1", "{\"doc\":{\"price\":2}}"),
                  client.delete("/blocked/_doc/1")))
          .allMatch(
              response ->
                  response.status() == 403 && response.body().contains("cluster_block_exception"));
      assertThat(
              client
                  .post("/blocked/_bulk", "{\"delete\":{\"_id\":\"1\"}}\n")
                  .requireSuccess()
                  .at("/items/0/delete/status")
                  .asInt())
          .isEqualTo(403);
      assertThat(client.get("/blocked/_doc/1").requireSuccess().get("_version").asInt())
          .isEqualTo(1);
    }
    assertThat(cluster.getClient(0).get("/blocked/_mapping").body()).doesNotContain("colour");

    assertThat(
            cluster
                .getClient(1)
                .put("/blocked/_settings", "{\"index.blocks.write\":\"yes\"}")
                .status())
        .isEqualTo(400);
    cluster
        .getClient(1)
        .put("/blocked/_settings", "{\"index.blocks.write\":null}")
        .requireSuccess();
    assertThat(cluster.getClient(2).delete("/blocked/_doc/1").status()).isEqualTo(200);
  }

  @Test
  void logsTheSubjectAndCallerOfAChange() {
    cluster.getClient(2).put("/audited", "{\"aliases\":{\"live\":{}}}").requireSuccess();
    cluster.getClient(2).delete("/audited").requireSuccess();

    assertThat(cluster.getNode(2).getLogFile())
        .content()
        .containsPattern(
            "Received PUT \"/audited\" caller=\"anonymous\" address=127.0.0.1:\\d+ body=.*live")
        .containsPattern("Answered DELETE \"/audited\" caller=.* status=200");
  }

  @Test
  @Tag("long")
  void bootstrapOnAnEmptiedDiskJoinsTheClusterOfSeedsThatWereDown() throws IOException {
    cluster.waitUntilGreen();
    JsonNode clusterUuid = cluster.getClient(1).get("/").requireSuccess().get("cluster_uuid");
    LocalNode emptied = cluster.getNode(0);
    cluster.killAll();
    DurableFiles.deleteRecursively(emptied.getDataDirectory());

    Process process = cluster.getLocalCluster().launchNode(emptied, List.of("--bootstrap"));
    emptied.waitUntilServing(Duration.ofMinutes(1), process.toHandle());
    assertThat(
            List.of(
                emptied.getClient().put("/kept", "{}"), emptied.getClient().get("/kept/_search")))
        .allMatch(
            response -> response.status() == 503 && response.body().contains("cluster.seeds"));

    cluster.getLocalCluster().start(3);
    assertThat(emptied.getClient().get("/").requireSuccess().get("cluster_uuid"))
        .isEqualTo(clusterUuid);
    assertThat(emptied.getClient().get("/kept/_doc/1").status()).isEqualTo(200);
  }
}
