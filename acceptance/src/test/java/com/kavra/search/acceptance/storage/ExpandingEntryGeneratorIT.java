package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Writes the fixtures of {@link ExpandingEntryIT} with release 0.1.0: {@code bin/test --long
 * ExpandingEntryGeneratorIT -Dprevious.release=DIR}.
 */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class ExpandingEntryGeneratorIT {
  @ParameterizedTest
  @EnumSource
  void writeFixture(ExpandingEntry entry, @TempDir Path directory) throws Exception {
    StoredFormatFixture fixture = entry.getFixture();
    assertThat(fixture.directory()).doesNotExist();
    LocalClusterSettings settings = ExpandingEntry.NODE_SETTINGS;
    try {
      PreviousRelease.runClusterCommand(
          "start",
          directory,
          "--nodes=1",
          "--base-port=" + settings.basePort(),
          "--heap=" + settings.heap());
      LocalNode node = LocalCluster.find(directory).orElseThrow().getNode(0);
      List<Answer> answers = writeDocuments(node.getClient());

      assertThatThrownBy(() -> node.getClient().post("/shop/_bulk", entry.createBulkBody()))
          .isInstanceOf(UncheckedIOException.class);
      await().until(() -> !node.isRunning());
      assertThat(node.getLogFile()).content().contains("OutOfMemoryError");

      Files.createDirectories(fixture.directory());
      fixture.writeAnswers(answers);
      fixture.archiveData(node.getDataDirectory());
    } finally {
      PreviousRelease.runClusterCommand("stop", directory);
    }
  }

  /** Returns answers that show the acknowledged writes, and that neither entry changes. */
  private static List<Answer> writeDocuments(RestClient client) {
    client.put("/shop", ExpandingEntry.INDEX_DEFINITION).requireSuccess();
    for (int id = 0; id < 6; id++) {
      client
          .put(
              "/shop/_doc/" + id,
              "{\"wide\":\"red lamp\",\"tag\":\"small\",\"price\":%d}".formatted(id))
          .requireSuccess();
    }
    client.post("/shop/_update/1", "{\"doc\":{\"price\":100}}").requireSuccess();
    client.delete("/shop/_doc/2").requireSuccess();
    client
        .put(
            "/shop/_doc/large",
            "{\"text\":\"%s last\",\"tag\":\"large\"}"
                .formatted("a_word_of_some_length ".repeat(40_000)))
        .requireSuccess();
    return List.of(
        new FixtureIndex(client, "shop")
            .fetchSearchAnswer(
                "{\"query\":{\"term\":{\"tag\":\"small\"}},\"sort\":[\"price\"],\"version\":true}"),
        Answer.fetch(client, "/shop/_count", "{\"query\":{\"match\":{\"wide\":\"lamp\"}}}"),
        Answer.fetch(client, "/shop/_count", "{\"query\":{\"match\":{\"text\":\"last\"}}}"));
  }
}
