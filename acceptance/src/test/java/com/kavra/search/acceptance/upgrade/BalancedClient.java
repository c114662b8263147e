package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.faults.workload.ClientLoops;
import com.kavra.search.client.ErrorResponseException;
import com.kavra.search.client.RestClient;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/**
 * Writes and searches through the nodes whose last {@code /_ready} succeeded. Every request must
 * succeed at once.
 */
final class BalancedClient implements AutoCloseable {
  private static final String INDEX = "balanced";
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);

  private final List<RestClient> clients;
  private final Set<RestClient> readyClients = ConcurrentHashMap.newKeySet();
  private final ClientLoops loops = new ClientLoops();

  private int requestCount;
  private int documentCount;

  BalancedClient(List<RestClient> clients) {

    this.clients = clients;
    clients.getFirst().put("/" + INDEX, "{}").requireSuccess();
    clients.forEach(client -> loops.startLoop(PROBE_INTERVAL, () -> probeNode(client)));
    loops.startLoop(REQUEST_INTERVAL, this::writeAndSearch);
  }

  /** Throws if any request has failed or missed a write. */
  @Override
  public void close() {
    loops.stop();
    assertThat(documentCount).isPositive();
    System.out.println(
        "%d writes and as many searches succeeded through ready nodes".formatted(documentCount));
  }

  private void probeNode(RestClient client) {
    try {
      client.get("/_ready").requireSuccess();
      readyClients.add(client);
    } catch (UncheckedIOException | ErrorResponseException _) {
      readyClients.remove(client);
    }
  }

  private void writeAndSearch() {
    RestClient client = clients.get(requestCount++ % clients.size());
    if (!readyClients.contains(client)) {
      return;
    }
    JsonNode response = Documents.sendRange(client, INDEX, documentCount, documentCount + 1);
    assertThat(response.get("errors").asBoolean()).as("%s", response).isFalse();
    documentCount++;
    assertThat(Documents.countBelow(client, INDEX, documentCount)).isEqualTo(documentCount);
  }
}
