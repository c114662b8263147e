package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.client.RestClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** An index of release 0.4.0 keeps the meaning of its dates and tokens. */
@EnabledIfSystemProperty(named = PreviousRelease.OLDER_PROPERTY, matches = ".+")
final class StoredRulesUpgradeIT {
  private static final int DOCUMENT_COUNT = 40;
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 2, "number_of_replicas": 0, "analysis": {
         "filter": {"tags": {"type": "kuromoji_part_of_speech", "stoptags": "名詞-一般,助詞-連体化"},
                    "parts": {"type": "icu_normalizer", "name": "nfc", "mode": "decompose"}},
         "analyzer": {"japanese": {"type": "kuromoji", "stopwords": "_english_"},
                      "tagged": {"tokenizer": "kuromoji_tokenizer", "filter": ["tags"]},
                      "split": {"tokenizer": "whitespace", "filter": ["parts"]}}}},
       "mappings": {"properties": {
         "day": {"type": "date", "format": "date||epoch_millis"},
         "title": {"type": "text", "analyzer": "japanese", "fields": {
           "tagged": {"type": "text", "analyzer": "tagged"}, "split": {"type": "text", "analyzer": "split"}}}}}}""";
  private static final String SOURCE =
      "{\"day\": \"2026\", \"title\": \"the 寿司の店 e\u0301te\u0301\"}";

  /** Feature version 5 changes whether each matches {@link #SOURCE}. */
  private static final List<String> QUERIES =
      List.of(
          "{\"range\": {\"day\": {\"lt\": \"1971-01-01\"}}}",
          "{\"term\": {\"title\": \"the\"}}",
          "{\"term\": {\"title.tagged\": \"寿司\"}}",
          "{\"term\": {\"title.split\": \"e\u0301te\u0301\"}}");

  @Test
  void oldIndexKeepsItsRulesAcrossTheUpgradeAMoveAndRestores(@TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(1);
    Path clusterDirectory = directory.resolve("cluster");
    String repositoryRoot = directory.resolve("backups").toString();
    try {
      PreviousRelease.runOlderClusterCommand(
          "start",
          clusterDirectory,
          "--nodes=1",
          "--base-port=" + basePort,
          "--heap=512m",
          "--set=path.repo=" + repositoryRoot);
      RestClient client = LocalCluster.find(clusterDirectory).orElseThrow().getNode(0).getClient();
      client.put("/old", DEFINITION).requireSuccess();
      writeDocuments(client, "old");
      assertMatchCounts(client, "old", DOCUMENT_COUNT);
      client
          .put("/_snapshot/backups", "{\"type\": \"fs\", \"settings\": {\"location\": \".\"}}")
          .requireSuccess();
      client.put("/_snapshot/backups/before?wait_for_completion=true", "").requireSuccess();
    } finally {
      PreviousRelease.runOlderClusterCommand("stop", clusterDirectory);
    }

    try (TestCluster cluster =
        TestCluster.start(clusterDirectory, 1, Map.of("path.repo", repositoryRoot), basePort)) {
      RestClient client = cluster.getClient(0);
      cluster.waitUntilGreen();
      client.post("/_kavra/upgrade/finalize", "").requireSuccess();
      assertOldRules(client, "old");

      Random random = new Random(1);
      await().atMost(Duration.ofMinutes(1)).until(() -> cluster.tryStartRandomMove("old", random));
      assertOldRules(client, "old");
      client
          .get("/_cluster/health?wait_for_no_relocating_shards=true&timeout=60s")
          .requireSuccess();
      assertOldRules(client, "old");

      client.put("/_snapshot/backups/after?wait_for_completion=true", "").requireSuccess();
      for (String snapshot : List.of("before", "after")) {
        client
            .post(
                "/_snapshot/backups/%s/_restore?wait_for_completion=true".formatted(snapshot),
                "{\"rename_pattern\": \"old\", \"rename_replacement\": \"%s\"}".formatted(snapshot))
            .requireSuccess();
        assertOldRules(client, snapshot);
      }

      client.put("/new", DEFINITION).requireSuccess();
      writeDocuments(client, "new");
      assertMatchCounts(client, "new", 0);
    }
  }

  /** Checks the stored documents, and then the same documents as they are parsed now. */
  private static void assertOldRules(RestClient client, String index) {
    assertMatchCounts(client, index, DOCUMENT_COUNT);
    writeDocuments(client, index);
    assertMatchCounts(client, index, DOCUMENT_COUNT);
  }

  private static void writeDocuments(RestClient client, String index) {
    StringBuilder body = new StringBuilder();
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      body.append("{\"index\": {\"_id\": \"%d\"}}\n%s\n".formatted(id, SOURCE));
    }
    assertThat(
            client
                .post("/" + index + "/_bulk", body.toString())
                .requireSuccess()
                .get("errors")
                .asBoolean())
        .isFalse();
  }

  private static void assertMatchCounts(RestClient client, String index, int expectedCount) {
    assertThat(QUERIES)
        .map(
            query ->
                client
                    .post("/" + index + "/_count", "{\"query\": " + query + "}")
                    .requireSuccess()
                    .get("count")
                    .asInt())
        .as("matches in [%s]", index)
        .containsOnly(expectedCount);
  }
}
