package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Upgrades clusters in which a log entry has stopped a shard or a node of release 0.4.0. */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.OLDER_PROPERTY, matches = ".+")
final class StoppedShardUpgradeIT {
  private static final int NODE_COUNT = 2;
  private static final String HEAP = "384m";

  /** Enough ids for each partition to have one. */
  private static final int DOCUMENT_COUNT = 16;

  enum Trigger {
    OVERSIZED_SCRIPT_RESULT("java.lang.OutOfMemoryError"),
    KUROMOJI_SUB_FIELD("has stopped"),
    POINT_PAST_TOKEN_LIMIT("has stopped"),
    FRACTION_BESIDE_DOTTED_NAME("has stopped");

    final String loggedError;

    Trigger(String loggedError) {
      this.loggedError = loggedError;
    }
  }

  private final Map<String, JsonNode> acknowledgedDocumentsById = new LinkedHashMap<>();
  private RestClient client;

  @ParameterizedTest
  @EnumSource
  void clusterStartsWithEveryAcknowledgedWrite(Trigger trigger, @TempDir Path directory)
      throws Exception {
    int basePort = TestCluster.findBasePort(NODE_COUNT);
    try {
      PreviousRelease.runOlderClusterCommand(
          "start",
          directory,
          "--nodes=" + NODE_COUNT,
          "--base-port=" + basePort,
          "--heap=" + HEAP,
          "--set=replication.copy_mb_per_second=1");
      List<LocalNode> nodes = LocalCluster.find(directory).orElseThrow().getNodes();
      client = nodes.getFirst().getClient();
      createIndex();
      sendTrigger(trigger);
      await().atMost(Duration.ofMinutes(1)).until(() -> hasLogged(nodes, trigger.loggedError));
      nodes.forEach(LocalNode::kill);
    } finally {
      PreviousRelease.runOlderClusterCommand("stop", directory);
    }

    try (TestCluster cluster =
        TestCluster.start(
            directory, NODE_COUNT, new LocalClusterSettings(basePort, HEAP, List.of(), Map.of()))) {
      cluster.waitUntilGreen();
      acknowledgedDocumentsById.forEach(
          (id, expected) -> assertThat(fetchDocument(id).equals(expected)).as(id).isTrue());
      assertThat(client.get("/shop/_count").requireSuccess().get("count").asInt())
          .isEqualTo(acknowledgedDocumentsById.size());
      Documents.writeRange(client, "shop", 0, DOCUMENT_COUNT);
    }
  }

  private void createIndex() {
    client
        .put(
            "/shop",
            """
            {"settings":{"number_of_shards":2,"number_of_replicas":0,"partitions_per_generation":4},
             "mappings":{"dynamic":false,"properties":{"body":{"type":"text"},"at":{"type":"geo_point"},
               "image":{"type":"object","enabled":false}}}}""")
        .requireSuccess();
  }

  private void sendTrigger(Trigger trigger) {
    switch (trigger) {
      case OVERSIZED_SCRIPT_RESULT -> {
        writeDocuments("{\"stock\":1}");
        writeDocument("large", "{\"text\":\"€%s\"}".formatted("a b c d e ".repeat(1_400_000)));
        String script = "def text = ctx._source.text; ctx._source.copies = [text, text, text]";
        var _ =
            CompletableFuture.runAsync(
                () -> client.post("/shop/_update/large", "{\"script\":\"%s\"}".formatted(script)),
                Thread::startVirtualThread);
      }
      case KUROMOJI_SUB_FIELD -> {
        startSlowMove();
        writeDocuments("{\"body\":\"%s\"}".formatted("oak table ".repeat(14_000)));
        putMapping(
            """
            {"properties":{"body":{"type":"text","fields":{"ja":{"type":"text","analyzer":"kuromoji"}}}}}""");
      }
      case POINT_PAST_TOKEN_LIMIT -> {
        writeDocuments("{\"at\":\"1,2\",\"image\":[%s0]}".formatted("0,".repeat(300_000 - 9)));
        startSlowMove();
        for (int i = 0; i < DOCUMENT_COUNT; i++) {
          String id = Integer.toString(i);
          client
              .post("/shop/_update/" + id, "{\"doc\":{\"at\":{\"lat\":3,\"lon\":4}}}")
              .requireSuccess();
          acknowledgedDocumentsById.put(id, fetchDocument(id));
        }
      }
      case FRACTION_BESIDE_DOTTED_NAME -> {
        startSlowMove();
        writeDocuments("{\"size\":1.5,\"size.unit\":{\"name\":\"m\"}}");
        putMapping("{\"dynamic\":true}");
        writeDocument("integer", "{\"size\":1}");
      }
    }
  }

  /** Returns while the partition's files are copied, which takes about 10 s. */
  private void startSlowMove() {
    Random random = new Random(1);
    byte[] image = new byte[400_000];
    for (int i = 0; i < 100; i++) {
      random.nextBytes(image);
      writeDocument(
          "image-" + i, "{\"image\":\"%s\"}".formatted(Base64.getEncoder().encodeToString(image)));
    }
    await().until(() -> TestCluster.tryStartRandomMove(client, "shop", random));
  }

  private void putMapping(String mapping) {
    client.put("/shop/_mapping", mapping).requireSuccess();
  }

  private void writeDocuments(String source) {
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      writeDocument(Integer.toString(i), source);
    }
  }

  private void writeDocument(String id, String source) {
    client.put("/shop/_doc/" + id, source).requireSuccess();
    acknowledgedDocumentsById.put(id, fetchDocument(id));
  }

  /** The result has the source, the version and the sequence number. */
  private JsonNode fetchDocument(String id) {
    return client.get("/shop/_doc/" + id).requireSuccess();
  }

  private static boolean hasLogged(List<LocalNode> nodes, String text) throws IOException {
    for (LocalNode node : nodes) {
      if (Files.readString(node.getLogFile()).contains(text)) {
        return true;
      }
    }
    return false;
  }
}
