package com.kavra.search.acceptance.faults.inject;

import com.kavra.search.acceptance.faults.ClusterProbe;
import com.kavra.search.cli.client.RestClient;
import com.kavra.search.cli.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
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

  /** Replaces a node that has drained, or sometimes starts a drain. Every node must be running. */
  void advance() throws IOException {
    try {
      drainOrReplaceNode();
    } catch (UncheckedIOException e) {
      // A node that gives up a damaged disk closes its HTTP port briefly. The next call retries.
      eventLog.accept("skipped a drain step: " + e.getMessage());
    }
  }

  private void drainOrReplaceNode() throws IOException {
    List<LocalNode> nodes = cluster.getNodes();
    LocalNode candidate = nodes.get(random.nextInt(nodes.size()));
    boolean isDrainDue = random.nextInt(CALLS_PER_DRAIN) == 0 && nodes.size() >= MIN_NODE_COUNT;
    RestClient client = candidate.getClient();
    for (JsonNode status : client.get("/_kavra/cluster").parseJson().path("nodes")) {
      isDrainDue &= status.path("state").asString().equals("active");
      if (status.path("drained").asBoolean()) {
        String name = status.path("name").asString();
        replaceNode(
            nodes.stream().filter(node -> node.getName().equals(name)).findAny().orElseThrow());
      }
    }
    if (isDrainDue) {
      int status = client.post("/_kavra/nodes/" + candidate.getName() + "/drain", "").status();
      eventLog.accept("drain of %s answered %d".formatted(candidate.getName(), status));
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
