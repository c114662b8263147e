package com.kavra.search.acceptance.faults.inject;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Shrinks and grows the cluster while faults go on: drains one node at a time, then lets it join
 * again with an empty disk. Confined to the test's thread.
 */
record NodeRotation(ProxiedCluster cluster, RandomGenerator random, Consumer<String> eventLog) {
  /** Draining a smaller cluster would lower the number of copies. */
  private static final int MIN_NODE_COUNT = 4;

  private static final int CALLS_PER_DRAIN = 6;

  /**
   * Replaces a node that has drained, or sometimes starts a drain.
   *
   * @param statuses what each node has just answered to {@code GET /_kavra/cluster}
   */
  void advance(List<JsonNode> statuses) throws IOException {
    List<LocalNode> nodes = cluster.getNodes();
    LocalNode candidate = nodes.get(random.nextInt(nodes.size()));
    boolean isDrainDue = random.nextInt(CALLS_PER_DRAIN) == 0 && nodes.size() >= MIN_NODE_COUNT;
    Map<String, String> idsByName = new HashMap<>();
    for (JsonNode member : statuses.get(candidate.index()).path("nodes")) {
      String name = member.path("name").asString();
      idsByName.put(name, member.path("id").asString());
      isDrainDue &= member.path("state").asString().equals("active");
      if (member.path("drained").asBoolean()) {
        replaceNode(
            nodes.stream().filter(node -> node.getName().equals(name)).findAny().orElseThrow());
      }
    }
    if (isDrainDue && idsByName.containsKey(candidate.getName())) {
      startDrain(candidate, idsByName.get(candidate.getName()));
    }
  }

  private void startDrain(LocalNode node, String nodeId) {
    try {
      int status = node.getClient().post("/_kavra/nodes/" + node.getName() + "/drain", "").status();
      eventLog.accept("drain of %s answered %d".formatted(node.getName(), status));
    } catch (UncheckedIOException e) {
      // The only reason for a running node to close its HTTP port is that it takes a new identity.
      eventLog.accept("drain of %s failed: %s".formatted(node.getName(), e.getMessage()));
      if (e.getCause() instanceof HttpTimeoutException) {
        throw e;
      }
      new ClusterProbe(cluster.getClients()).waitUntilReplaced(nodeId);
    }
  }

  private void replaceNode(LocalNode node) throws IOException {
    cluster.terminate(node);
    DataDirectories.delete(node.getDataDirectory());
    cluster.startStoppedNodes();
    new ClusterProbe(cluster.getClients()).waitUntilAvailable();
    eventLog.accept("replaced the drained " + node.getName());
  }
}
