package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Checks progress: once faults stop, the cluster must recover with no operator step. */
public record ClusterProbe(List<RestClient> clients, Duration timeout) {
  public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  public ClusterProbe(List<RestClient> clients) {
    this(clients, RECOVERY_TIMEOUT);
  }

  /** Waits until every node has joined and every shard has a leader. Returns each node's answer. */
  public List<JsonNode> waitUntilAvailable() {
    return waitForStatus(
        status ->
            assertThat(status.path("health").asString()).as("%s", status).isNotEqualTo("red"));
  }

  /** Waits until every group has all its copies, and no replaced member is left. */
  public void waitUntilRecovered() {
    waitForStatus(
        status -> {
          assertThat(status.path("health").asString()).as("%s", status).isEqualTo("green");
          assertThat(status.path("metadata_voters"))
              .as("%s", status)
              .hasSizeGreaterThanOrEqualTo(Math.min(3, clients.size()));
          assertThat(status.path("nodes"))
              .as("%s", status)
              .hasSize(clients.size())
              .allMatch(node -> node.path("reachable").asBoolean())
              .allMatch(node -> node.path("state").asString().matches("active|draining"));
        });
  }

  /** Waits until every move has completed or aborted. */
  public void waitUntilMovesEnd() {
    waitForStatus(status -> assertThat(status.required("moves")).isEmpty());
  }

  /** Waits until the member {@code nodeId} has been superseded or has left the cluster. */
  public void waitUntilReplaced(String nodeId) {
    waitForStatus(
        status ->
            assertThat(status.path("nodes"))
                .as("%s", status)
                .filteredOn(node -> node.path("id").asString().equals(nodeId))
                .allMatch(node -> node.path("state").asString().equals("superseded")));
  }

  private List<JsonNode> waitForStatus(Consumer<JsonNode> assertion) {
    List<JsonNode> statuses = new ArrayList<>();
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(200))
        .atMost(timeout)
        .untilAsserted(
            () -> {
              statuses.clear();
              clients.forEach(client -> statuses.add(fetchStatus(client)));
              statuses.forEach(assertion);
            });
    return statuses;
  }

  private static JsonNode fetchStatus(RestClient client) {
    try {
      RestResponse response = client.withTimeout(REQUEST_TIMEOUT).get("/_kavra/cluster");
      assertThat(response.isSuccess()).as("%s answered %s", client, response).isTrue();
      return response.parseJson();
    } catch (UncheckedIOException e) {
      throw new AssertionError(e.getMessage(), e);
    }
  }
}
