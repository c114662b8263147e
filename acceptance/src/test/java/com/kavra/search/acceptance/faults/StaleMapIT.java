package com.kavra.search.acceptance.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.server.http.RouteCoverage;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the requests of every route to a current node, and to an isolated one whose cluster map
 * lacks what they need. That node cannot confirm its map, so it must not answer 400, 403 or 404.
 */
final class StaleMapIT {
  private static final int ISOLATED_NODE_INDEX = 2;

  /** Refuses writes, unknown fields, and pages of over five hits. */
  private static final String RESTRICTIVE_DEFINITION =
      """
      {"settings": {"number_of_replicas": 2, "max_result_window": 5, "index.blocks.write": true},
       "mappings": {"dynamic": "strict"}}""";

  /** Matches the failure of an item of {@code _bulk}, {@code _msearch}, {@code _mget} or a job. */
  private static final Pattern FINAL_ITEM_ERROR =
      Pattern.compile("\"status\":40[034]|not_found|\"found\":false");

  private final Map<String, String> variables = new HashMap<>();
  private final RouteCoverage coverage = RouteCoverage.createWithOperatorRoutes();
  private final Map<String, Future<RestResponse>> isolatedResponses = new LinkedHashMap<>();
  private final SoftAssertions softly = new SoftAssertions();

  @Test
  void isolatedNodeRefusesNoRequestByItsOwnMap(@TempDir Path directory) throws Exception {
    Path repository = Files.createDirectory(directory.resolve("repository"));
    variables.put("$repository", repository.toString());
    List<String> lines =
        Resources.readLines(Resources.getResource("stale-map-requests.txt"), UTF_8);
    try (var cluster = new ProxiedCluster(directory, 3, 0, List.of("path.repo=" + repository));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.start();
      RestClient current = cluster.getClients().getFirst();
      RestClient isolated = cluster.getClients().get(ISOLATED_NODE_INDEX);
      isolated.put("/known", RESTRICTIVE_DEFINITION).requireSuccess();
      assertThat(isolated.put("/known/_doc/a", "{}").status()).isEqualTo(403);
      cluster.isolateNode(ISOLATED_NODE_INDEX);
      await()
          .atMost(ClusterProbe.RECOVERY_TIMEOUT)
          .until(() -> current.get("/_kavra/cluster").body().contains("\"reachable\":false"));
      current.put("/new", "{}").requireSuccess();

      for (String index : List.of("known", "new")) {
        variables.put("$index", index);
        lines.stream()
            .filter(line -> !line.startsWith("#"))
            .forEach(line -> sendToBothNodes(line, current, isolated, executor));
      }

      for (Map.Entry<String, Future<RestResponse>> entry : isolatedResponses.entrySet()) {
        RestResponse response = entry.getValue().get();
        softly
            .assertThat(response.status())
            .as("%s: %s", entry.getKey(), response)
            .isNotIn(400, 403, 404);
        softly
            .assertThat(response.body())
            .as(entry.getKey())
            .doesNotContainPattern(FINAL_ITEM_ERROR);
      }
      softly.assertThat(coverage.getMissingCalls()).as("routes without a request").isEmpty();
      softly.assertAll();
    }
  }

  private void sendToBothNodes(
      String line, RestClient current, RestClient isolated, ExecutorService executor) {
    boolean mustSucceed = !line.startsWith("?");
    String request = line.substring(mustSucceed ? 0 : 1).replace('\'', '"').replace("\\n", "\n");
    for (Map.Entry<String, String> variable : variables.entrySet()) {
      request = request.replace(variable.getKey(), variable.getValue());
    }
    if (isolatedResponses.containsKey(request)) {
      return;
    }
    List<String> parts = Splitter.on(' ').limit(3).splitToList(request);
    RestResponse response = sendRequest(current, parts);
    if (mustSucceed) {
      softly
          .assertThat(response.isSuccess())
          .as("%s on a current node: %s", request, response)
          .isTrue();
    }
    if (response.body().startsWith("{")) {
      for (String name : List.of("_scroll_id", "pit_id", "task")) {
        if (response.parseJson().path(name).isString()) {
          variables.put("$" + name, response.parseJson().get(name).asString());
        }
      }
    }
    coverage.recordResponse(parts.get(0), parts.get(1), mustSucceed ? response.status() : 200);
    isolatedResponses.put(request, executor.submit(() -> sendRequest(isolated, parts)));
  }

  /** {@code parts} are the method, the path and any body. */
  private static RestResponse sendRequest(RestClient client, List<String> parts) {
    return client.send(
        parts.get(0),
        parts.get(1),
        parts.size() > 2 ? BodyPublishers.ofString(parts.get(2)) : BodyPublishers.noBody());
  }
}
