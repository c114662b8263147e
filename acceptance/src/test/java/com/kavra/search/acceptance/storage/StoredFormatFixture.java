package com.kavra.search.acceptance.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A single node's data directory and snapshots as one release wrote them, and their answers. */
record StoredFormatFixture(Path directory) {
  static final Path ROOT =
      Path.of(System.getProperty("kavra.project.directory"))
          .resolve("acceptance/src/test/resources/stored-formats");

  /** A data directory is tied to its address. This port is above those that other tests choose. */
  private static final int HTTP_PORT = 31_700;

  private static final String DATA_ARCHIVE = "data.zip";
  private static final String REPOSITORY_ARCHIVE = "repository.zip";

  private static final String RESTORED_SEARCH_PATH = "/restored-listings/_search";

  /** A request and its response. The request is a GET if {@code body} is empty, else a POST. */
  record Answer(String path, String body, JsonNode response) {
    static Answer fetch(RestClient client, String path, String body) {
      JsonNode response = (body.isEmpty() ? client.get(path) : client.post(path, body)).parseJson();
      ((ObjectNode) response).remove("took");
      return new Answer(path, body, response);
    }
  }

  static List<String> listNames(Path rootDirectory) throws IOException {
    try (Stream<Path> directories = Files.list(rootDirectory)) {
      return directories.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  static TestCluster startNode(Path clusterDirectory) throws IOException {
    return TestCluster.start(
        clusterDirectory,
        1,
        Map.of("path.repo", getRepositoryRoot(clusterDirectory).toString()),
        HTTP_PORT);
  }

  void writeAnswers(List<Answer> answers) {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(getAnswersFile(), answers);
  }

  void archiveData(Path dataDirectory) throws IOException {
    createArchive(DATA_ARCHIVE, dataDirectory);
  }

  /** Restarts the only node of {@code cluster} on the fixture, and checks the recorded answers. */
  void assertSameAnswers(TestCluster cluster) throws IOException {
    LocalNode node = cluster.getNode(0);
    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    extractArchive(DATA_ARCHIVE, node.getDataDirectory());
    cluster.getLocalCluster().start(1);
    assertAnswers(node, _ -> true);
  }

  /** Finalizes the upgrade, kills and restarts the node, and checks the selected answers again. */
  void assertSameAnswersAfterFinalization(TestCluster cluster, Predicate<Answer> isSelected)
      throws IOException {
    LocalNode node = cluster.getNode(0);
    // A 503 means that the finalization continues.
    assertThat(node.getClient().post("/_kavra/upgrade/finalize", "").status()).isIn(200, 503);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                node.getClient()
                    .get("/_kavra/upgrade")
                    .requireSuccess()
                    .get("finalized")
                    .asBoolean());
    node.kill();
    cluster.getLocalCluster().start(1);
    assertAnswers(node, isSelected);
  }

  private void assertAnswers(LocalNode node, Predicate<Answer> isSelected) {
    for (Answer expected : Json.MAPPER.readValue(getAnswersFile(), Answer[].class)) {
      if (!isSelected.test(expected)) {
        continue;
      }
      Answer actual = Answer.fetch(node.getClient(), expected.path(), expected.body());
      if (expected.path().equals(RESTORED_SEARCH_PATH)) {
        resetRestoredTerm(actual.response());
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  /**
   * Releases up to 0.4.0 kept term 1 in a renamed restore, which now gets one new term for all
   * hits.
   */
  private static void resetRestoredTerm(JsonNode response) {
    List<JsonNode> terms = response.findValues("_primary_term");
    assertThat(terms).allMatch(term -> term.asLong() > 1 && term.equals(terms.getFirst()));
    response
        .findParents("_primary_term")
        .forEach(hit -> ((ObjectNode) hit).put("_primary_term", 1));
  }

  void archiveRepository(Path clusterDirectory) throws IOException {
    createArchive(REPOSITORY_ARCHIVE, getRepositoryRoot(clusterDirectory));
  }

  /** Does nothing for version 1, which has no snapshots. */
  void extractRepository(Path clusterDirectory) throws IOException {
    if (Files.exists(directory.resolve(REPOSITORY_ARCHIVE))) {
      extractArchive(REPOSITORY_ARCHIVE, getRepositoryRoot(clusterDirectory));
    }
  }

  private Path getAnswersFile() {
    return directory.resolve("answers.json");
  }

  private static Path getRepositoryRoot(Path clusterDirectory) {
    return clusterDirectory.resolve("repositories");
  }

  private void createArchive(String archiveName, Path source) throws IOException {
    try (FileSystem archive =
        FileSystems.newFileSystem(directory.resolve(archiveName), Map.of("create", "true"))) {
      copyTree(source, archive.getPath("/"));
    }
  }

  private void extractArchive(String archiveName, Path target) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(directory.resolve(archiveName))) {
      copyTree(archive.getPath("/"), target);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(path, copy, REPLACE_EXISTING);
        }
      }
    }
  }
}
