package com.kavra.search.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.storage.StoredFormatFixture.Answer;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the fixtures of the latest feature version for {@link StoredFormatIT} and {@link
 * CrashedLogIT}: {@code bin/test --long StoredFormatGeneratorIT}. The former has {@link
 * ListingsData}, {@link TopicsData}, {@link OptionsData} and {@link StoresData}, log entries after
 * a checkpoint, a restored index, and a snapshot repository.
 */
@Tag("long")
final class StoredFormatGeneratorIT {
  private static final int VERSION_NUMBER = FeatureVersion.LATEST.getNumber();

  @Test
  void writeCrashedLog(@TempDir Path directory) throws IOException {
    StoredFormatFixture fixture = CrashedLogIT.getFixture(VERSION_NUMBER, "builtin");
    assertThat(fixture.directory()).doesNotExist();
    try (TestCluster cluster = TestCluster.start(directory, 1, Map.of(), CrashedLogIT.HTTP_PORT)) {
      CrashedLogIT.recordCrashedLog(cluster.getNode(0), fixture);
    }
  }

  @Test
  void writeFixture(@TempDir Path directory) throws IOException {
    Path fixtureDirectory = StoredFormatFixture.ROOT.resolve("version-" + VERSION_NUMBER);
    assertThat(fixtureDirectory).doesNotExist();
    try (TestCluster cluster = StoredFormatFixture.startNode(directory)) {
      RestClient client = cluster.getClient(0);
      ListingsData.createIndex(client);
      ListingsData.changeListings(client, 0);
      TopicsData.createIndex(client);
      OptionsData.createIndex(client);
      StoresData.createIndex(client);
      createSnapshot(client);
      // A second restore under one name gets a primary term above 1.
      restoreSnapshot(client, "options", "copied-");
      restoreSnapshot(client, "listings", "restored-");
      client.delete("/copied-options,restored-listings").requireSuccess();
      restoreSnapshot(client, "options", "copied-");
      ListingsData.changeListings(client, 10);
      StoresData.changeStores(client);
      List<Answer> answers = fetchAnswers(client);
      cluster.getNode(0).stop();

      StoredFormatFixture fixture =
          new StoredFormatFixture(Files.createDirectories(fixtureDirectory));
      fixture.writeAnswers(answers);
      fixture.archiveData(cluster.getNode(0).getDataDirectory());
      fixture.archiveRepository(directory);
    }
  }

  private static void createSnapshot(RestClient client) {
    client
        .put("/_snapshot/backups", "{\"type\":\"fs\",\"settings\":{\"location\":\"backups\"}}")
        .requireSuccess();
    // This writes a checkpoint of every index. Only the small indices stay in the repository.
    client.put("/_snapshot/backups/full?wait_for_completion=true", "{}").requireSuccess();
    client
        .put(
            "/_snapshot/backups/small?wait_for_completion=true",
            "{\"indices\":\"listings,options\"}")
        .requireSuccess();
    client.delete("/_snapshot/backups/full").requireSuccess();
  }

  private static Answer restoreSnapshot(RestClient client, String indexNames, String namePrefix) {
    return Answer.fetch(
        client,
        "/_snapshot/backups/small/_restore?wait_for_completion=true",
        """
        {"indices": "%s", "rename_pattern": "(.+)", "rename_replacement": "%s$1", "include_aliases": false}"""
            .formatted(indexNames, namePrefix));
  }

  private static List<Answer> fetchAnswers(RestClient client) {
    List<Answer> answers = new ArrayList<>(ListingsData.fetchAnswers(client));
    answers.addAll(TopicsData.fetchAnswers(client));
    answers.addAll(StoresData.fetchAnswers(client));
    answers.add(Answer.fetch(client, "/options/_settings", ""));
    answers.add(Answer.fetch(client, "/_snapshot/backups/_all", ""));
    // The restore is one of the answers, so StoredFormatIT repeats it.
    answers.add(restoreSnapshot(client, "listings,options", "restored-"));
    for (Answer search :
        ListingsData.fetchSearchAnswers(new FixtureIndex(client, "restored-listings"))) {
      // Each further restore under one name has another primary term.
      answers.add(
          Answer.fetch(
              client, search.path() + "?filter_path=-hits.hits._primary_term", search.body()));
    }
    answers.add(fetchStoredTerm(client));
    answers.add(sendOutdatedCondition(client));
    for (String indexName : List.of("options", "copied-options", "restored-options")) {
      answers.addAll(OptionsData.fetchAnswers(new FixtureIndex(client, indexName)));
    }
    client.delete("/restored-listings,restored-options").requireSuccess();
    return answers;
  }

  private static Answer fetchStoredTerm(RestClient client) {
    Answer answer =
        Answer.fetch(
            client,
            "/copied-options/_search?filter_path=hits.hits._primary_term",
            "{\"size\":1,\"seq_no_primary_term\":true}");
    assertThat(answer.response().at("/hits/hits/0/_primary_term").asLong()).isGreaterThan(1);
    return answer;
  }

  /** The term of the earlier restore stays refused only if the stored map has the name. */
  private static Answer sendOutdatedCondition(RestClient client) {
    long sequenceNumber =
        client.get("/restored-listings/_doc/7").requireSuccess().get("_seq_no").asLong();
    Answer answer =
        Answer.fetch(
            client,
            "/restored-listings/_bulk?filter_path=items.index.status",
            "{\"index\":{\"_id\":\"7\",\"if_seq_no\":%d,\"if_primary_term\":1}}\n{}\n"
                .formatted(sequenceNumber));
    assertThat(answer.response().at("/items/0/index/status").asInt()).isEqualTo(409);
    return answer;
  }
}
