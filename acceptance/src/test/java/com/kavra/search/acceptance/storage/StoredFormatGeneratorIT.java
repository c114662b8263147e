package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import com.kavra.search.engine.storage.state.EngineSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the fixture of the current stored formats for {@link StoredFormatIT}: {@code bin/test
 * --long StoredFormatGeneratorIT -Dkavra.format.version=N}. The data has two generations, a segment
 * with each encoding of postings, a buffer chunk, dense, sparse and updated columns, tombstones,
 * and log entries after the checkpoint.
 */
@Tag("long")
final class StoredFormatGeneratorIT {
  private static final int LISTING_COUNT = 4000;
  private static final int PADDING_LENGTH = 40;
  private static final List<String> WORDS =
      List.of("red", "wooden", "chairs", "café", "table", "lamp", "vintage");
  private static final String INDEX_DEFINITION =
      """
      {"settings": {"partitions_per_generation": 4}, "aliases": {"catalog": {}},
       "mappings": {"properties": {
         "title": {"type": "text", "analyzer": "english"}, "brand": {"type": "keyword"},
         "price": {"type": "double"}, "sizes": {"type": "integer"}, "created": {"type": "date"},
         "active": {"type": "boolean"}, "rating": {"type": "long"}}}}""";
  private static final List<String> SEARCHES =
      List.of(
          """
          {"query": {"match": {"title": "vintage lamp model7"}}, "size": 3}""",
          """
          {"query": {"match": {"title": "series0"}}, "size": 2, "sort": [{"rating": "desc"}]}""",
          """
          {"query": {"match": {"title": "red chair"}}, "size": 4, "sort": [{"price": "desc"}],
           "version": true, "seq_no_primary_term": true}""",
          """
          {"query": {"match_phrase": {"title": "café table"}}, "size": 3, "sort": ["created"]}""",
          """
          {"query": {"bool": {"filter": [{"range": {"sizes": {"gte": 5}}}, {"term": {"active": true}}]}},
           "size": 0, "aggs": {"brands": {"terms": {"field": "brand"}},
                               "prices": {"stats": {"field": "price"}}}}""");

  @Test
  void writeFixture(@TempDir Path directory) throws IOException {
    Path fixtureDirectory =
        StoredFormatFixture.ROOT.resolve(
            "version-" + Integer.getInteger("kavra.format.version", 1));
    assertThat(fixtureDirectory).as("set -Dkavra.format.version to a new number").doesNotExist();
    try (TestCluster cluster = StoredFormatFixture.startNode(directory)) {
      RestClient client = cluster.getClient(0);
      Path dataDirectory = cluster.getNode(0).getDataDirectory();
      client.put("/listings", INDEX_DEFINITION).requireSuccess();
      fillSegment(client);
      await().atMost(Duration.ofMinutes(1)).until(() -> hasFile(dataDirectory, ".source0"));
      changeListings(client, 0);
      await().atMost(Duration.ofMinutes(1)).until(() -> hasFile(dataDirectory, "manifest"));
      changeListings(client, 10);
      List<Answer> answers = fetchAnswers(client);
      cluster.getNode(0).stop();

      StoredFormatFixture fixture =
          new StoredFormatFixture(Files.createDirectories(fixtureDirectory));
      fixture.writeAnswers(answers);
      fixture.archiveData(dataDirectory);
    }
  }

  /**
   * Overwrites the last listing until a chunk is full and the log is long enough for a checkpoint.
   */
  private static void fillSegment(RestClient client) {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < EngineSettings.createDefault().chunkDocumentCount(); i++) {
      int number = Math.min(i, LISTING_COUNT - 1);
      String listing = formatListing(number).replace("{", "{" + " ".repeat(PADDING_LENGTH));
      body.append("{\"index\":{\"_id\":\"%d\"}}\n%s\n".formatted(number, listing));
    }
    assertThat(
            client
                .post("/listings/_bulk", body.toString())
                .requireSuccess()
                .path("errors")
                .asBoolean())
        .isFalse();
  }

  private static void changeListings(RestClient client, int firstNumber) {
    client
        .post("/listings/_update/" + (firstNumber + 1), "{\"doc\":{\"price\":999.50}}")
        .requireSuccess();
    client
        .post("/listings/_update/" + (firstNumber + 2), "{\"doc\":{\"color\":\"blue\"}}")
        .requireSuccess();
    client.delete("/listings/_doc/" + (firstNumber + 3)).requireSuccess();
    client.post("/_kavra/listings/rollover", "").requireSuccess();
    int newNumber = LISTING_COUNT + firstNumber;
    client.put("/listings/_doc/" + newNumber, formatListing(newNumber)).requireSuccess();
  }

  private static List<Answer> fetchAnswers(RestClient client) {
    List<Answer> answers = new ArrayList<>();
    answers.add(Answer.fetch(client, "/listings/_mapping", ""));
    answers.add(Answer.fetch(client, "/catalog/_count", ""));
    for (int number : List.of(0, 1, 2, 3, 11, 12, 13, 61, 3999, 4000, 4010)) {
      answers.add(Answer.fetch(client, "/listings/_doc/" + number, ""));
    }
    SEARCHES.forEach(search -> answers.add(Answer.fetch(client, "/listings/_search", search)));
    // The conflict shows that the tombstone kept its version.
    answers.add(Answer.fetch(client, "/listings/_doc/3?version=1&version_type=external", "{}"));
    return answers;
  }

  private static String formatListing(int number) {
    return """
    {"title":"%s %s %s series%d model%d","brand":"brand-%d","price":%d.25,"sizes":[%d,%d],"created":%d,"active":%b%s}"""
        .formatted(
            WORDS.get(number % 7),
            WORDS.get((number + 1) % 7),
            WORDS.get(number % 3),
            number % 72,
            number % 1000,
            number % 4,
            number,
            number % 5,
            number % 9,
            1_700_000_000_000L + number,
            number % 2 == 0,
            number % 60 == 0 ? ",\"rating\":" + number : "");
  }

  private static boolean hasFile(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.anyMatch(path -> path.toString().endsWith(suffix));
    }
  }
}
