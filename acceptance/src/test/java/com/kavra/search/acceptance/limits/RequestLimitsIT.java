package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Sets;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends each endpoint, query, aggregation, sort and analysis component that a node has, with pairs
 * of limits at their maximum, to a heap of 256 MB (I12). The node must answer or refuse, retain
 * little more than it reserves, poll in every long step, and stop after a timeout or disconnect.
 * {@code -Dlimits.filter} is a regular expression that selects requests.
 */
final class RequestLimitsIT {
  private static final Pattern FILTER = Pattern.compile(System.getProperty("limits.filter", ""));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private MeteredNode node;
  private RestClient client;

  @BeforeEach
  void startNode() throws IOException {
    node = new MeteredNode(directory);
    client = node.getClient();
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void everySearchTypeIsBounded() throws IOException {
    checkSearches(/* isLongRun= */ false);
  }

  @Test
  @Tag("long")
  void everySearchTypeIsBoundedInEveryContext() throws IOException {
    checkSearches(/* isLongRun= */ true);
  }

  @Test
  void repliesOfOtherNodesAreReservedBeforeTheyArrive() throws IOException {
    node.becomeCoordinator();
    client
        .put(
            "/data",
            formatJson(
                "{'settings': {'number_of_shards': 2, 'number_of_replicas': 0}, 'mappings': {'dynamic': false}}"))
        .requireSuccess();
    int documentCount = 200;
    String source = formatJson("{'content': '%s'}", "x".repeat(1_000_000));
    for (int id = 0; id < documentCount; id++) {
      String path = "/data/_doc/" + id;
      await()
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .atMost(Duration.ofMinutes(2))
          .until(() -> client.put(path, source), RestResponse::isSuccess);
    }
    LimitChecker checker = new LimitChecker(node, /* isLongRun= */ true);

    for (int count : List.of(10, 25, documentCount)) {
      checker.checkRequest(
          LimitRequest.createSearch("search", count + " hits", "'size': " + count));
      checker.checkRequest(
          LimitRequest.createRead(
              "mget",
              count + " ids",
              "/data/_mget",
              "{'ids': [" + joinCopies(count, ",", "'#'") + "]}"));
    }

    assertThat(checker.getViolations()).isEmpty();
    assertThat(checker.getCoveredSubjects()).containsExactly("mget", "search");
    // A peer answers 429 until it has released the earlier reads.
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () ->
                assertThat(client.get("/data/_search?size=" + documentCount).status())
                    .isEqualTo(413));
  }

  /** The coordinator's meter cannot see the work of its peers, so a timeout ends long searches. */
  @Test
  @Tag("long")
  void everySearchTypeIsBoundedOnACoordinator() throws IOException {
    node.becomeCoordinator();
    loadDocuments(
        SearchRequests.INDEX_DEFINITION.replace(
            "'settings': {", "'settings': {'number_of_shards': 4, 'number_of_replicas': 0, "));
    String pointInTimeId = fetchId("/data/_search/point_in_time?keep_alive=1h", "pit_id");
    LimitChecker checker = new LimitChecker(node, /* isLongRun= */ false);

    Set<String> subjects = new TreeSet<>();
    for (LimitRequest request : SearchRequests.generateRequests(/* isLongRun= */ false)) {
      subjects.add(request.subject());
      LimitRequest search = request.replaceText("$pit", pointInTimeId);
      boolean isPlain = request.context().equals(LimitRequest.PLAIN_CONTEXT);
      checker.checkRequest(isPlain ? search : search.withParameter("timeout=2s"));
    }

    assertThat(checker.getViolations()).isEmpty();
    assertThat(checker.getAnsweredSubjects()).containsAll(subjects);
  }

  @Test
  void everyAnalysisComponentIsBounded() throws IOException {
    checkAnalysis(/* isLongRun= */ false);
  }

  @Test
  @Tag("long")
  void everyAnalysisComponentIsBoundedInEveryContext() throws IOException {
    checkAnalysis(/* isLongRun= */ true);
  }

  @Test
  void everyEndpointIsBounded() throws IOException {
    checkEndpoints(/* isLongRun= */ false);
  }

  @Test
  @Tag("long")
  void everyEndpointIsBoundedOnEveryPath() throws IOException {
    checkEndpoints(/* isLongRun= */ true);
  }

  private void checkEndpoints(boolean isLongRun) throws IOException {
    loadDocuments(SearchRequests.INDEX_DEFINITION);
    EndpointRequests generator = new EndpointRequests(node.listEndpoints(), isLongRun);
    String pointInTimeId = fetchId("/data/_search/point_in_time?keep_alive=1h", "pit_id");
    String scrollId = fetchId("/data/_search?scroll=1h&size=100&sort=number", "_scroll_id");
    String taskId =
        fetchId(
            "/data/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001",
            "task");
    checkRequests(
        isLongRun,
        generator.listSubjects(),
        generator.generateRequests(directory.resolve("backups")).stream()
            .map(request -> request.replaceText("$pit", pointInTimeId))
            .map(request -> request.replaceText("$scroll", scrollId))
            .map(request -> request.replaceText("$task", taskId))
            .toList());
  }

  private String fetchId(String path, String name) {
    // A point in time gets 429 until the documents are flushed.
    return await()
        .atMost(Duration.ofMinutes(2))
        .pollDelay(Duration.ZERO)
        .until(() -> client.post(path, ""), response -> response.status() != 429)
        .requireSuccess()
        .required(name)
        .asString();
  }

  private void checkSearches(boolean isLongRun) throws IOException {
    loadDocuments(SearchRequests.INDEX_DEFINITION);
    Set<String> subjects = new RegisteredTypes(client).listSearchSubjects();
    assertThat(subjects).contains("query match", "aggregation terms", "sort Field");
    String pointInTimeId = fetchId("/data/_search/point_in_time?keep_alive=1h", "pit_id");
    checkRequests(
        isLongRun,
        subjects,
        SearchRequests.generateRequests(isLongRun).stream()
            .map(request -> request.replaceText("$pit", pointInTimeId))
            .toList());
  }

  private void checkAnalysis(boolean isLongRun) throws IOException {
    Set<String> subjects = new RegisteredTypes(client).listAnalysisSubjects();
    assertThat(subjects)
        .contains(
            "analyzer french", "tokenizer ngram", "filter german_stem", "char_filter mapping");
    checkRequests(
        isLongRun,
        subjects,
        FluentIterable.from(subjects)
            .transformAndConcat(subject -> AnalysisRequests.generateRequests(subject, isLongRun)));
  }

  private void loadDocuments(String indexDefinition) {
    client.put("/data", indexDefinition.replace('\'', '"')).requireSuccess();
    for (String body : SearchRequests.listBulkBodies()) {
      assertThat(
              client
                  .post("/data/_bulk?filter_path=errors,**.error", body.replace('\'', '"'))
                  .body())
          .isEqualTo("{\"errors\":false}");
    }
    for (String definition : SearchRequests.listRankingDefinitions()) {
      String[] parts = definition.replace('\'', '"').split(" ", 3);
      client.post(parts[1], parts[2]).requireSuccess();
    }
  }

  private void checkRequests(
      boolean isLongRun, Set<String> subjects, Iterable<LimitRequest> requests) throws IOException {
    LimitChecker checker = new LimitChecker(node, isLongRun);
    for (LimitRequest request : requests) {
      if (FILTER.matcher(request.toString()).find()) {
        checker.checkRequest(request);
      }
    }
    assertThat(checker.getViolations()).isEmpty();
    if (FILTER.pattern().isEmpty()) {
      assertThat(Sets.symmetricDifference(subjects, checker.getCoveredSubjects()))
          .as("subjects that are either registered or covered")
          .isEmpty();
    }
  }
}
