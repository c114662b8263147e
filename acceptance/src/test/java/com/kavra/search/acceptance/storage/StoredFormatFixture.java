package com.kavra.search.acceptance.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A single node's data directory as one release wrote it, and the answers that it must give. */
record StoredFormatFixture(Path directory) {
  static final Path ROOT =
      Path.of(System.getProperty("kavra.project.directory"))
          .resolve("acceptance/src/test/resources/stored-formats");

  /** A data directory is tied to its address. This port is above those that other tests choose. */
  private static final int HTTP_PORT = 31_700;

  /** A request and its response. The request is a GET if {@code body} is empty, else a POST. */
  record Answer(String path, String body, JsonNode response) {
    static Answer fetch(RestClient client, String path, String body) {
      JsonNode response = (body.isEmpty() ? client.get(path) : client.post(path, body)).parseJson();
      ((ObjectNode) response).remove("took");
      return new Answer(path, body, response);
    }
  }

  static TestCluster startNode(Path clusterDirectory) throws IOException {
    return TestCluster.start(clusterDirectory, 1, Map.of(), HTTP_PORT);
  }

  void writeAnswers(List<Answer> answers) {
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(getAnswersFile(), answers);
  }

  List<Answer> readAnswers() {
    return List.of(Json.MAPPER.readValue(getAnswersFile(), Answer[].class));
  }

  void archiveData(Path dataDirectory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchive(), Map.of("create", "true"))) {
      copyTree(dataDirectory, archive.getPath("/"));
    }
  }

  void extractData(Path dataDirectory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(getArchive())) {
      copyTree(archive.getPath("/"), dataDirectory);
    }
  }

  private Path getAnswersFile() {
    return directory.resolve("answers.json");
  }

  private Path getArchive() {
    return directory.resolve("data.zip");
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
