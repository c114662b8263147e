package com.kavra.search.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.kavra.search.acceptance.Documents;
import com.kavra.search.acceptance.faults.workload.ClientLoops;
import com.kavra.search.acceptance.upgrade.MixedCluster.Release;
import com.kavra.search.cli.local.LocalNode;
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
 * succeed at once, except for a write that a full send queue between two old nodes refuses.
 */
final class BalancedClient implements AutoCloseable {
  private static final String INDEX = "balanced";
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);

  private final MixedCluster cluster;
  private final List<RestClient> clients;
  private final Set<RestClient> readyClients = ConcurrentHashMap.newKeySet();
  private final ClientLoops loops = new ClientLoops();
  private RestClient excludedClient;
  private int requestCount;
  private int documentCount;
  private int refusalCount;

  BalancedClient(MixedCluster cluster) {
    this.cluster = cluster;
    clients = cluster.getClients();
    clients.getFirst().put("/" + INDEX, "{}").requireSuccess();
    clients.forEach(client -> loops.startLoop(PROBE_INTERVAL, () -> probeNode(client)));
    loops.startLoop(REQUEST_INTERVAL, this::writeAndSearch);
  }

  /**
   * Release 0.3.0 closes its port without failing a probe first, so an operator removes the node.
   */
  synchronized void setExcludedClient(RestClient client) {
    excludedClient = client;
  }

  /** Throws if any request has failed or missed a write. */
  @Override
  public void close() {
    loops.stop();
    assertThat(documentCount).isPositive();
    System.out.println(
        "%d writes and as many searches succeeded through ready nodes, and old nodes refused %d"
            .formatted(documentCount, refusalCount));
  }

  private void probeNode(RestClient client) {
    try {
      client.get("/_ready").requireSuccess();
      readyClients.add(client);
    } catch (UncheckedIOException | ErrorResponseException _) {
      readyClients.remove(client);
    }
  }

  private synchronized void writeAndSearch() {
    int nodeIndex = requestCount++ % clients.size();
    RestClient client = clients.get(nodeIndex);
    if (!readyClients.contains(client) || client.equals(excludedClient)) {
      return;
    }
    LocalNode coordinator = cluster.getNodes().get(nodeIndex);
    JsonNode response = Documents.sendRange(client, INDEX, documentCount, documentCount + 1);
    if (response.get("errors").asBoolean()) {
      assertThat(isFullQueueBetweenOldNodes(coordinator, response.at("/items/0/index")))
          .as(
              "%s answered %s, with the releases %s",
              coordinator.getName(),
              response,
              Lists.transform(cluster.getNodes(), cluster::getRelease))
          .isTrue();
      refusalCount++;
    } else {
      documentCount++;
    }
    assertThat(Documents.countBelow(client, INDEX, documentCount)).isEqualTo(documentCount);
  }

  /**
   * A leader of 0.3.0 or 0.4.0 resends its backlog to a restarted follower of such a release until
   * its send queue is full. No code of this build runs on either end of that connection.
   */
  private boolean isFullQueueBetweenOldNodes(LocalNode coordinator, JsonNode item) {
    String reason = item.at("/error/reason").asString();
    return item.get("status").asInt() == 429
        && cluster.getRelease(coordinator) != Release.CURRENT
        && cluster.getNodes().stream()
            .filter(node -> cluster.getRelease(node) != Release.CURRENT)
            .anyMatch(node -> reason.contains(node.getTransportAddress() + ": no space for"));
  }
}
