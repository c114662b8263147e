package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts a node on the data directory of every stored format version. If this fails, the change
 * cannot read existing data: keep reading the old format, and add a fixture for the new one with
 * {@link StoredFormatGeneratorIT}. Never regenerate the fixture of a released version.
 */
final class StoredFormatIT {
  static List<String> listVersions() throws IOException {
    return StoredFormatFixture.listNames(StoredFormatFixture.ROOT);
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void oldDataGivesTheSameAnswersAndTakesWrites(String version, @TempDir Path directory)
      throws IOException {
    StoredFormatFixture fixture =
        new StoredFormatFixture(StoredFormatFixture.ROOT.resolve(version));
    try (TestCluster cluster = StoredFormatFixture.startNode(directory)) {
      fixture.extractRepository(directory);
      fixture.assertSameAnswers(cluster);
      // A restore cannot be repeated, and a later write changes the restored index.
      fixture.assertSameAnswersAfterFinalization(
          cluster, answer -> !answer.path().contains("restore"));

      RestClient client = cluster.getClient(0);

      long version7 = client.get("/listings/_doc/7").requireSuccess().path("_version").asLong();
      JsonNode updated =
          client.post("/listings/_update/7", "{\"doc\":{\"title\":\"upgraded\"}}").requireSuccess();
      assertThat(updated.path("_version").asLong()).isEqualTo(version7 + 1);
      String query = "{\"query\":{\"match\":{\"title\":\"upgraded\"}}}";
      assertThat(client.post("/listings/_count", query).requireSuccess().path("count").asInt())
          .isEqualTo(1);
    }
  }
}
