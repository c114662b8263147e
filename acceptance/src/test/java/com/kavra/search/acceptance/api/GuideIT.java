package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.io.MoreFiles;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Sends the requests in the {@code http} blocks of each page of the guide, after those of the quick
 * start, and of all pages in the manual's order. A {@code json} block is a part of the response to
 * the request before it.
 */
final class GuideIT {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^```(http|json)\\n(.*?)^```");
  private static final Pattern REQUEST = Pattern.compile("(?s)(\\w+) (\\S+)\\n?(.*)");
  private static final Pattern IMPORT_COMMAND = Pattern.compile("kavra import --index (\\S+)");
  private static final Pattern PAGE_LINK = Pattern.compile("\\(guide/([\\w-]+\\.md)\\)");
  private static final String FIRST_PAGE = "quick-start.md";

  private static ApiTarget target;

  /** What the placeholders in a request stand for, from earlier responses. */
  private final Map<String, String> valuesByPlaceholder = new HashMap<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  static List<String> listPages() throws IOException {
    return MoreFiles.listFiles(getGuideDirectory()).stream()
        .map(path -> path.getFileName().toString())
        // S3SnapshotIT runs the page that needs a bucket.
        .filter(name -> !name.equals("backups.md"))
        .sorted()
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void examplesGiveTheResponsesShown(String page) throws IOException {
    target.deleteAllIndices();
    createImportedIndex();
    for (String name : ImmutableSet.of(FIRST_PAGE, page)) {
      runExamples(name);
    }
  }

  @Test
  void examplesGiveTheResponsesShownInReadingOrder() throws IOException {
    List<String> pages =
        PAGE_LINK
            .matcher(Files.readString(getGuideDirectory().resolveSibling("README.md")))
            .results()
            .map(link -> link.group(1))
            .filter(listPages()::contains)
            .toList();
    assertThat(pages).startsWith(FIRST_PAGE).containsExactlyInAnyOrderElementsOf(listPages());
    target.deleteAllIndices();
    createImportedIndex();
    for (String page : pages) {
      runExamples(page);
    }
  }

  private void runExamples(String name) throws IOException {
    JsonNode response = Json.MAPPER.missingNode();
    for (MatchResult block :
        BLOCK.matcher(Files.readString(getGuideDirectory().resolve(name))).results().toList()) {
      if (block.group(1).equals("json")) {
        assertContains(response, Json.MAPPER.readTree(block.group(2)), name + ": " + response);
        continue;
      }
      for (String request : Splitter.on("\n\n").trimResults().split(block.group(2))) {
        response = sendRequest(request);
      }
    }
  }

  /** The quick start imports a file into this index, so no page may use its name otherwise. */
  private static void createImportedIndex() throws IOException {
    MatchResult command =
        IMPORT_COMMAND
            .matcher(Files.readString(getGuideDirectory().resolve(FIRST_PAGE)))
            .results()
            .findFirst()
            .orElseThrow();
    target.client().put("/" + command.group(1), "{}").requireSuccess();
  }

  private JsonNode sendRequest(String template) {
    String request = template;
    for (Map.Entry<String, String> entry : valuesByPlaceholder.entrySet()) {
      request = request.replace(entry.getKey(), entry.getValue());
    }
    MatchResult parts = REQUEST.matcher(request).results().findFirst().orElseThrow();
    JsonNode response =
        target
            .client()
            .send(
                parts.group(1),
                parts.group(2),
                BodyPublishers.ofString(parts.group(3).isEmpty() ? "" : parts.group(3) + "\n"))
            .requireSuccess();

    assertThat(response.path("errors").asBoolean(false)).as(request).isFalse();
    JsonNode hits = response.at("/hits/hits");
    if (hits.isArray() && !request.contains("search_after")) {
      assertThat(hits).as(request).isNotEmpty();
    }
    if (response.has("pit_id")) {
      valuesByPlaceholder.put("PIT_ID", response.get("pit_id").asString());
    }
    if (response.path("task").isString()) {
      valuesByPlaceholder.put("TASK_ID", response.get("task").asString());
    }
    valuesByPlaceholder.put("LAST_SORT", hits.path(hits.size() - 1).path("sort").toString());
    return response;
  }

  /** An object may have further members. An array must have as many elements. */
  private static void assertContains(JsonNode actual, JsonNode expected, String description) {
    if (expected.isObject()) {
      expected.forEachEntry((name, value) -> assertContains(actual.path(name), value, description));
    } else if (expected.isArray()) {
      assertThat(actual).as(description).hasSameSizeAs(expected);
      for (int i = 0; i < expected.size(); i++) {
        assertContains(actual.path(i), expected.get(i), description);
      }
    } else {
      assertThat(actual).as(description).isEqualTo(expected);
    }
  }

  private static Path getGuideDirectory() {
    return ApiTarget.getProjectDirectory().resolve("docs/guide");
  }
}
