package com.kavra.search.acceptance.upgrade;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.upgrade.MixedCluster.Release;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The previous release reads the segments and co-occurrence files that this build writes before the
 * finalization. The indices of {@link RollingUpgradeIT} are too small to get those.
 */
@Tag("long")
@EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
final class RolledBackIndexIT {
  private static final int DOCUMENT_COUNT = 1_000_000;
  private static final int BATCH_SIZE = 5000;
  private static final int TERM_COUNT = 5000;
  private static final int SEARCH_COUNT = 600;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Random random = new Random(1);
  private final List<String> searches = new ArrayList<>();
  private MixedCluster cluster;
  private LocalNode node;

  @Test
  void answersAreEqualAfterARollbackAndAfterTheFinalization(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    try (var mixedCluster = new MixedCluster(directory, 1)) {
      cluster = mixedCluster;
      node = cluster.getNodes().getFirst();
      cluster.launchNode(node, Release.PREVIOUS);
      cluster.waitUntilGreen();
      createIndex();
      restartNode(Release.CURRENT);
      for (int firstId = 0; firstId < DOCUMENT_COUNT; firstId += BATCH_SIZE) {
        writeBatch(firstId);
      }
      searchUntilCheckpointHasFile("cooccurrences");
      writeBatch(/* firstId= */ 0);
      Map<String, String> expectedAnswers = fetchAnswers();

      restartNode(Release.PREVIOUS);
      assertAnswers(expectedAnswers);

      restartNode(Release.CURRENT);
      node.getClient().post("/_kavra/upgrade/finalize", "").requireSuccess();
      searchUntilCheckpointHasFile("cooccurrences.+");
      assertAnswers(expectedAnswers);
      assertThat(node.getLogFile()).content().doesNotContain(" ERROR ");
    }
  }

  private void createIndex() {
    node.getClient()
        .put(
            "/listings",
            """
            {"settings": {"number_of_replicas": 0},
             "mappings": {"properties": {"title": {"type": "text"}, "brand": {"type": "keyword"}, "price": {"type": "integer"}}}}""")
        .requireSuccess();
    for (int i = 0; i < SEARCH_COUNT; i++) {
      String words = generateWords(1 + i / 12 % 3);
      String query =
          List.of(
                  "{\"match\": {\"title\": {\"query\": \"%s\", \"operator\": \"and\"}}}",
                  "{\"match\": {\"title\": \"%s\"}}", "{\"match_phrase\": {\"title\": \"%s\"}}")
              .get(i % 3)
              .formatted(words);
      String filter =
          i / 3 % 2 == 0
              ? "{\"range\": {\"price\": {\"gte\": %d}}}".formatted(i)
              : "{\"term\": {\"brand\": \"b%d\"}}".formatted(i % 20);
      searches.add(
          """
          {"query": {"bool": {"must": %s, "filter": %s}}, "sort": ["%s"], "_source": false}"""
              .formatted(query, filter, i / 6 % 2 == 0 ? "_score" : "price"));
    }
  }

  /** The frequency of a word is about the inverse of its rank. */
  private String generateWords(int wordCount) {
    return random
        .doubles(wordCount)
        .mapToObj(exponent -> "w" + (int) Math.pow(TERM_COUNT, exponent))
        .collect(joining(" "));
  }

  private void writeBatch(int firstId) {
    StringBuilder bulk = new StringBuilder();
    for (int id = firstId; id < firstId + BATCH_SIZE; id++) {
      bulk.append(
          """
          {"index": {"_id": "%d"}}
          {"title": "%s", "brand": "b%d", "price": %d}
          """
              .formatted(
                  id,
                  generateWords(random.nextInt(3, 9)),
                  random.nextInt(20),
                  random.nextInt(2000)));
    }
    await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(
            () ->
                !node.getClient()
                    .post("/listings/_bulk", bulk.toString())
                    .parseJson()
                    .path("errors")
                    .asBoolean(true));
  }

  /** Searches make the engine merge, and index the result. */
  private void searchUntilCheckpointHasFile(String extensionPattern) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              fetchAnswers();
              try (Stream<Path> files = Files.walk(node.getDataDirectory())) {
                return files.anyMatch(
                    file -> file.toString().matches(".*/checkpoints/.*\\." + extensionPattern));
              }
            });
  }

  private Map<String, String> fetchAnswers() {
    Map<String, String> answers = new TreeMap<>();
    for (String search : searches) {
      JsonNode response = node.getClient().post("/listings/_search", search).requireSuccess();
      answers.put(search, response.get("hits").toString());
    }
    return answers;
  }

  private void assertAnswers(Map<String, String> expectedAnswers) {
    assertThat(Maps.difference(expectedAnswers, fetchAnswers()).entriesDiffering()).isEmpty();
  }

  private void restartNode(Release release) throws IOException {
    node.stop();
    cluster.launchNode(node, release);
    cluster.waitUntilGreen();
  }
}
