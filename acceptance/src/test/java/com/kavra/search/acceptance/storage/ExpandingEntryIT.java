package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Starts a node on the data directory that an {@link ExpandingEntry} left, with the heap at which
 * release 0.1.0 exited.
 */
final class ExpandingEntryIT {
  private static final String SUB_FIELD_QUERY = "{\"query\":{\"match\":{\"wide.f9\":\"lamp\"}}}";

  @TempDir Path directory;

  @Test
  void everyKeywordUpdateIsApplied() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1, ExpandingEntry.NODE_SETTINGS)) {
      ExpandingEntry.KEYWORD_UPDATES.getFixture().assertSameAnswers(cluster);

      JsonNode document = cluster.getClient(0).get("/shop/_doc/large").requireSuccess();
      assertThat(document.get("_version").asInt()).isEqualTo(1 + ExpandingEntry.UPDATE_COUNT);
    }
  }

  @Test
  void subFieldsThatDoNotFitAreRefusedUntilTheDocumentIsDeleted() throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, 1, ExpandingEntry.NODE_SETTINGS)) {
      ExpandingEntry.SUB_FIELDS.getFixture().assertSameAnswers(cluster);
      RestClient client = cluster.getClient(0);

      RestResponse refusal = client.post("/shop/_count", SUB_FIELD_QUERY);
      client.delete("/shop/_doc/wide").requireSuccess();

      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.body()).contains("field [wide.f9]", "document [wide]");
      assertThat(client.post("/shop/_count", SUB_FIELD_QUERY).requireSuccess().get("count").asInt())
          .isEqualTo(5);
    }
  }
}
