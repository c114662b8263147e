package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Upgrades clusters in which an entry stops every replica of a group under release 0.2.0. */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".*0\\.2\\.0/?")
final class StoppedLogUpgradeIT {
  private static final int DOCUMENT_COUNT = 100;

  enum Trigger {
    LATE_DATE_FIELD("DateTimeException"),
    RESTORED_ANALYZER("analyzer [folded]"),
    LONG_STEM("StackOverflowError"),
    LONG_SETTING_NAME("StreamConstraintsException");

    final String loggedError;

    Trigger(String loggedError) {
      this.loggedError = loggedError;
    }
  }

  @ParameterizedTest
  @EnumSource
  void clusterStartsWithEveryAcknowledgedWrite(Trigger trigger, @TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(3);
    Path clusterDirectory = directory.resolve("cluster");
    String repositoryRoot = directory.resolve("backups").toString();
    try {
      PreviousRelease.runClusterCommand(
          "start",
          clusterDirectory,
          "--base-port=" + basePort,
          "--heap=256m",
          "--set=path.repo=" + repositoryRoot);
      LocalCluster previous = LocalCluster.find(clusterDirectory).orElseThrow();
      RestClient client = previous.getNode(0).getClient();
      createRestoredIndex(client);
      Documents.writeRange(client, "listings", 0, DOCUMENT_COUNT);
      client
          .post("/listings/_update/0", "{\"doc\":{\"listed\":\"2026-01-01 10:00+20:00\"}}")
          .requireSuccess();
      // The long setting name reaches the log only through the controller's own node.
      for (LocalNode node : previous.getNodes()) {
        var _ =
            CompletableFuture.runAsync(
                () -> sendTrigger(node.getClient(), trigger), Thread::startVirtualThread);
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  Files.readString(previous.getNode(0).getLogFile()).contains(trigger.loggedError));
      previous.getNodes().forEach(LocalNode::kill);
    } finally {
      PreviousRelease.runClusterCommand("stop", clusterDirectory);
    }

    try (TestCluster cluster =
        TestCluster.start(clusterDirectory, 3, Map.of("path.repo", repositoryRoot), basePort)) {
      cluster.waitUntilGreen();
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        RestClient client = cluster.getClient(nodeIndex);
        assertThat(Documents.countBelow(client, "listings", Integer.MAX_VALUE))
            .isEqualTo(DOCUMENT_COUNT);
        assertThat(client.get("/listings/_doc/0").requireSuccess().at("/_source/listed").asString())
            .isEqualTo("2026-01-01 10:00+20:00");
        client.post("/listings/_doc", "{\"field%d\":1}".formatted(nodeIndex)).requireSuccess();
      }
    }
  }

  private static void createRestoredIndex(RestClient client) {
    client
        .put(
            "/original",
            """
        {"settings":{"analysis":{"analyzer":{"words":{"tokenizer":"pattern","filter":["stemmer"]}}}},
         "mappings":{"properties":{
           "listed":{"type":"keyword"},"note":{"type":"text","analyzer":"words"}}}}""")
        .requireSuccess();
    client
        .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\".\"}}")
        .requireSuccess();
    client.put("/_snapshot/backups/first?wait_for_completion=true", "").requireSuccess();
    client
        .post(
            "/_snapshot/backups/first/_restore?wait_for_completion=true",
            """
        {"rename_pattern":".+","rename_replacement":"listings",
         "index_settings":{"analysis.analyzer.folded.tokenizer":"standard"}}""")
        .requireSuccess();
  }

  private static void sendTrigger(RestClient client, Trigger trigger) {
    switch (trigger) {
      case LATE_DATE_FIELD -> {
        client.put(
            "/listings/_mapping",
            """
            {"properties":{"listed":{"type":"keyword","fields":{"date":
              {"type":"date","format":"yyyy-MM-dd HH:mmXXX","ignore_malformed":true}}}}}""");
        client.post("/listings/_update/0", "{\"doc\":{\"price\":-1}}");
      }
      case RESTORED_ANALYZER ->
          client.put(
              "/listings/_mapping",
              "{\"properties\":{\"maker\":{\"type\":\"text\",\"analyzer\":\"folded\"}}}");
      case LONG_STEM ->
          client.put("/listings/_doc/long", "{\"note\":\"%sing\"}".formatted("y".repeat(60_000)));
      case LONG_SETTING_NAME ->
          client.put(
              "/other",
              "{\"settings\":{\"analysis\":{\"filter\":{\"%s\":{\"type\":\"lowercase\"}}}}}"
                  .formatted("f".repeat(49_990)));
    }
  }
}
