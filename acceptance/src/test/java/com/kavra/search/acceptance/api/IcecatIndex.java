package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipInputStream;
import tools.jackson.databind.JsonNode;

/** Loads the Icecat products, which are not part of the repository, into either system. */
final class IcecatIndex {
  static final String NAME = "icecat";
  static final int PRODUCT_COUNT = 19_406;

  static final int BULK_SIZE = 1000;

  private IcecatIndex() {}

  /** Returns the directory with {@code icecat/} and {@code esci/}, or skips the test. */
  static Path requireDataDirectory() {
    String name = System.getProperty("data.directory");
    assumeTrue(name != null, "-Ddata.directory is not set");
    Path directory = ApiTarget.getProjectDirectory().resolve(name);
    assertThat(directory.resolve("icecat")).isDirectory();
    return directory;
  }

  /**
   * Returns a client for the OpenSearch whose index {@link #NAME} is replaced, or skips the test.
   */
  static RestClient requireOpenSearch() {
    String url = System.getProperty("opensearch.url");
    assumeTrue(url != null, "-Dopensearch.url is not set");
    return RestClient.create(url);
  }

  /** Replaces the index, and fills it with {@code kavra import}. */
  static void importProducts(RestClient client) throws IOException {
    replaceIndex(client, NAME);
    List<String> arguments =
        new ArrayList<>(
            List.of("import", "--url", client.baseUrl(), "--index", NAME, "--id-field", "id"));
    listFiles().forEach(file -> arguments.add(file.toString()));
    assertThat(KavraCommand.createCommandLine().execute(arguments.toArray(String[]::new))).isZero();
    assertCount(client, PRODUCT_COUNT);
  }

  static List<JsonNode> readProducts() throws IOException {
    List<JsonNode> products = new ArrayList<>();
    for (Path file : listFiles()) {
      try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(file))) {
        zip.getNextEntry();
        Json.MAPPER.readTree(zip.readAllBytes()).forEach(products::add);
      }
    }
    return products;
  }

  /** Replaces an index with an empty one that has the definition {@code NAME-index.json}. */
  static void replaceIndex(RestClient client, String name) throws IOException {
    client.delete("/" + name + "?ignore_unavailable=true").requireSuccess();
    client
        .put(
            "/" + name,
            Resources.toString(Resources.getResource("api/" + name + "-index.json"), UTF_8))
        .requireSuccess();
  }

  static void sendBulk(RestClient client, String indexName, String body) {
    assertThat(
            client
                .post("/" + indexName + "/_bulk", body)
                .requireSuccess()
                .get("errors")
                .asBoolean())
        .isFalse();
  }

  private static void assertCount(RestClient client, int expectedCount) {
    client.post("/" + NAME + "/_refresh", "").requireSuccess();
    assertThat(client.get("/" + NAME + "/_count").requireSuccess().get("count").asInt())
        .isEqualTo(expectedCount);
  }

  private static List<Path> listFiles() {
    return IntStream.rangeClosed(1, 4)
        .mapToObj(number -> requireDataDirectory().resolve("icecat/" + number + ".json.zip"))
        .toList();
  }
}
