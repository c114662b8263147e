package com.kavra.search.acceptance.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Inverts bytes in the segment files of a running node, and reads through that node. */
final class DamagedSegmentIT {
  private static final int DOCUMENT_COUNT = 33_000;
  private static final int GROUP_COUNT = 100;
  private static final int DAMAGE_INTERVAL_BYTES = 53;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void answersStayRightAndTheReplicaRecovers(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 3, Map.of())) {
      for (int start = 0; start < DOCUMENT_COUNT; start += 3_000) {
        String body =
            IntStream.range(start, start + 3_000)
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n" + createSource(id) + "\n")
                .collect(joining());
        cluster.getClient(0).post("/listings/_bulk", body).requireSuccess();
      }
      List<String> extensions = List.of(".source0", ".documents");
      for (int node = 0; node < extensions.size(); node++) {
        cluster.waitUntilGreen();
        Path dataDirectory = cluster.getNode(node).getDataDirectory();
        String extension = extensions.get(node);
        Path file =
            await()
                .atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                    () -> findFile(dataDirectory, extension), path -> path.toFile().length() > 0);
        invertBytes(file);

        RestClient client = cluster.getClient(node);
        await()
            .atMost(TIMEOUT)
            .until(
                () -> {
                  assertRightAnswers(client);
                  return !Files.exists(file);
                });
      }
      cluster.waitUntilGreen();
      assertRightAnswers(cluster.getClient(0));
    }
  }

  private static void assertRightAnswers(RestClient client) {
    for (int group = 0; group < GROUP_COUNT; group += 3) {
      String query = "{\"query\":{\"match\":{\"title\":\"group" + group + "\"}}}";
      JsonNode hits = client.post("/listings/_search", query).requireSuccess().path("hits");
      assertThat(hits.path("total").path("value").asInt()).isEqualTo(DOCUMENT_COUNT / GROUP_COUNT);
      for (JsonNode hit : hits.path("hits")) {
        int id = Integer.parseInt(hit.path("_id").asString());
        assertThat(id % GROUP_COUNT).isEqualTo(group);
        assertThat(hit.path("_source").toString()).isEqualTo(createSource(id));
      }
      assertThat(client.get("/listings/_doc/" + group).requireSuccess().path("_source").toString())
          .isEqualTo(createSource(group));
    }
  }

  private static String createSource(int id) {
    return "{\"title\":\"group" + id % GROUP_COUNT + " item" + id + "\"}";
  }

  private static Path findFile(Path root, String extension) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(path -> path.toString().endsWith(extension)).findFirst().orElseThrow();
    }
  }

  private static void invertBytes(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    for (int offset = 0; offset < content.length; offset += DAMAGE_INTERVAL_BYTES) {
      content[offset] = (byte) ~content[offset];
    }
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      channel.write(ByteBuffer.wrap(content));
    }
  }
}
