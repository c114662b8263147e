package com.kavra.search.acceptance.limits;

import static com.kavra.search.acceptance.limits.Bodies.formatJson;
import static com.kavra.search.acceptance.limits.Bodies.joinCopies;
import static com.kavra.search.acceptance.limits.Bodies.joinLinePairs;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a node keeps between requests is in an account, or is freed with its index. */
final class RetainedHeapIT {
  private static final int THREAD_COUNT = 4;

  /** The cache of the metadata log varies by about this much. */
  private static final long MAX_GROWTH_BYTES = 5 << 20;

  private MeteredNode node;
  private RestClient client;

  @BeforeEach
  void startNode(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    node = new MeteredNode(directory);
    client = node.getClient();
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  @Tag("long")
  void heapReturnsAfterIndicesSynonymsPointsInTimeAndTasks() {
    checkLifecycles(/* warmUpCount= */ 12, /* count= */ 20, /* ruleCount= */ 5000);
  }

  @Test
  @Tag("long")
  void heapReturnsInAClusterOfThreeNodes() throws IOException {
    node.startPeers();
    checkLifecycles(/* warmUpCount= */ 12, /* count= */ 20, /* ruleCount= */ 5000);
  }

  /** The warm-up fills the map's lists of applied requests, released names and task results. */
  @Test
  @Tag("long")
  void heapReturnsAfterThousandsOfThem() {
    checkLifecycles(/* warmUpCount= */ 1000, /* count= */ 2000, /* ruleCount= */ 1000);
  }

  @Test
  void idleConnectionsAreInAnAccount() throws IOException {
    URI address = URI.create(client.baseUrl());
    long startBytes = node.measureUncountedBytes();
    try (Closer sockets = Closer.create()) {
      for (int i = 0; i < 3000; i++) {
        Socket socket = sockets.register(new Socket(address.getHost(), address.getPort()));
        socket
            .getOutputStream()
            .write("HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
        assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      }

      assertThat(node.measureUncountedBytes() - startBytes).isLessThan(2 << 20);
    }
  }

  private void checkLifecycles(int warmUpCount, int count, int ruleCount) {
    runLifecycles(0, warmUpCount, ruleCount);
    long startBytes = node.measureLiveBytes();

    runLifecycles(warmUpCount, count, ruleCount);

    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () ->
                assertThat(node.measureLiveBytes() - startBytes)
                    .as(node::describeHeap)
                    .isLessThan(MAX_GROWTH_BYTES));
    System.out.printf(
        "Live heap: %d KB before, %d KB after%n", startBytes >> 10, node.measureLiveBytes() >> 10);
  }

  private void runLifecycles(int firstNumber, int count, int ruleCount) {
    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(
            thread -> {
              for (int number = thread; number < count; number += THREAD_COUNT) {
                runLifecycle("index-" + (firstNumber + number), ruleCount);
              }
            });
  }

  /** The index is deleted with an open point in time. */
  private void runLifecycle(String name, int ruleCount) {
    String path = "/" + name;
    client
        .put(
            path,
            formatJson(
                "{'settings': %s, 'aliases': {'a-%s': {}}, 'mappings': {'properties': {'tag': {'type': 'keyword'},"
                    + " 'text': {'type': 'text', 'search_analyzer': 'shop'}}}}",
                formatAnalysis(name + "a", ruleCount), name))
        .requireSuccess();
    client
        .post(
            path + "/_bulk",
            joinLinePairs(20, "{'index': {}}", "{'text': 'lamp w#', 'tag': 't#', 'n': #}"))
        .requireSuccess();
    String pointInTimeId =
        postUntilAdmitted(path + "/_search/point_in_time?keep_alive=1h", "")
            .required("pit_id")
            .asString();
    client.put(path + "/_settings", formatAnalysis(name + "b", ruleCount)).requireSuccess();
    String search =
        "'query': {'match': {'text': {'query': 'lamps w1', 'fuzziness': 1}}}, 'aggs': {'t': {'terms': {'field': 'tag'}}}";
    postUntilAdmitted(path + "/_search", formatJson("{%s}", search));
    postUntilAdmitted("/_search", formatJson("{%s, 'pit': {'id': '%s'}}", search, pointInTimeId));
    String taskId =
        client
            .post(
                path + "/_update_by_query?wait_for_completion=false",
                formatJson("{'script': 'ctx._source.n++'}"))
            .requireSuccess()
            .required("task")
            .asString();
    client.get("/_tasks/" + taskId + "?wait_for_completion=true&timeout=100s").requireSuccess();
    client.delete(path).requireSuccess();
  }

  @CanIgnoreReturnValue
  private JsonNode postUntilAdmitted(String path, String body) {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> client.post(path, body), response -> !RestResponse.isRetryable(response.status()))
        .requireSuccess();
  }

  private static String formatAnalysis(String prefix, int ruleCount) {
    return formatJson(
        "{'analysis': {'filter': {'aliases': {'type': 'synonym_graph', 'synonyms': [%s]}},"
            + " 'analyzer': {'shop': {'tokenizer': 'whitespace', 'filter': ['aliases']}}}}",
        joinCopies(ruleCount, ",", "'" + prefix + "#, w#'"));
  }
}
