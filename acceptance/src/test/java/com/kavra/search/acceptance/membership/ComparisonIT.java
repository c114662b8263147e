package com.kavra.search.acceptance.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One node process replays another document than its peers, from a log with valid checksums. */
final class ComparisonIT {
  private static final int NODE_COUNT = 3;
  private static final int LOG_HEADER_BYTES = 33;
  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final byte[] ORIGINAL_TITLE = "original".getBytes(UTF_8);
  private static final byte[] MODIFIED_TITLE = "modified".getBytes(UTF_8);

  @Test
  void replicaWithAnotherSourceIsFoundAndReplaced(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, NODE_COUNT)) {
      RestClient client = cluster.getClient(0);
      client.put("/listings", "{\"settings\":{\"number_of_shards\":1}}").requireSuccess();
      cluster.waitUntilGreen();
      client.put("/listings/_doc/0", "{\"title\":\"unchanged\"}").requireSuccess();
      // The replay of a comparison after the next write could itself find the difference.
      assertThat(compareReplicas(client).path("outcome").asString()).isEqualTo("equal");
      client.put("/listings/_doc/1", "{\"title\":\"original\"}").requireSuccess();
      LocalNode node = cluster.getNode(2);
      Path logFile =
          node.getDataDirectory().resolve("member/groups/shard-0/log/log/%020d.log".formatted(1));
      await().until(() -> Bytes.indexOf(Files.readAllBytes(logFile), ORIGINAL_TITLE) >= 0);
      node.kill();
      rewriteLog(logFile);
      cluster.getLocalCluster().startNodes(List.of(node));
      cluster.waitUntilGreen();

      assertThat(compareReplicas(client).path("outcome").asString()).isEqualTo("minority_differs");

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                cluster.waitUntilGreen();
                JsonNode result = compareReplicas(client);
                assertThat(result.path("outcome").asString()).isEqualTo("equal");
                assertThat(result.path("replicas").size()).isEqualTo(NODE_COUNT);
              });
      assertThat(
              node.getClient()
                  .get("/listings/_doc/1")
                  .requireSuccess()
                  .at("/_source/title")
                  .asString())
          .isEqualTo("original");
    }
  }

  private static JsonNode compareReplicas(RestClient client) {
    client.post("/_kavra/comparisons", "").requireSuccess();
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> client.get("/_kavra/comparisons").requireSuccess(),
            report -> report.path("completed").asBoolean())
        .at("/shards/0/last_result");
  }

  /** Replaces the title in a log file, and recomputes every checksum. */
  private static void rewriteLog(Path file) throws IOException {
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    log.put(Bytes.indexOf(log.array(), ORIGINAL_TITLE), MODIFIED_TITLE);
    int offset = LOG_HEADER_BYTES;
    while (offset + RECORD_HEADER_BYTES < log.limit() && log.getInt(offset) > 0) {
      CRC32C checksum = new CRC32C();
      checksum.update(log.array(), offset + RECORD_HEADER_BYTES, log.getInt(offset));
      log.putInt(offset + Integer.BYTES, (int) checksum.getValue());
      offset += RECORD_HEADER_BYTES + log.getInt(offset);
    }
    Files.write(file, log.array());
  }
}
