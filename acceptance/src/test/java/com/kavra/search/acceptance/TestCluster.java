package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cli.local.FreePorts;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** A cluster of real node processes on free loopback ports, killed when the test ends. */
public final class TestCluster implements AutoCloseable {
  /** Ports for nodes that a test adds later. */
  private static final int SPARE_NODE_COUNT = 16;

  private static final PortReservations PORT_RESERVATIONS =
      new PortReservations(
          Path.of(
              System.getProperty("java.io.tmpdir"),
              "kavra-test-ports-" + System.getProperty("user.name") + ".lock"));

  private final LocalCluster cluster;

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public static TestCluster start(Path directory, int nodeCount) throws IOException {
    return start(directory, nodeCount, Map.of());
  }

  /** Starts nodes whose configuration includes {@code nodeProperties}. */
  public static TestCluster start(Path directory, int nodeCount, Map<String, String> nodeProperties)
      throws IOException {
    return start(directory, nodeCount, nodeProperties, findBasePort(nodeCount));
  }

  /** Starts nodes on given ports, for a data directory that remembers its node's address. */
  public static TestCluster start(
      Path directory, int nodeCount, Map<String, String> nodeProperties, int basePort)
      throws IOException {
    return start(
        directory, nodeCount, new LocalClusterSettings(basePort, "1g", List.of(), nodeProperties));
  }

  public static TestCluster start(Path directory, int nodeCount, LocalClusterSettings settings)
      throws IOException {
    var testCluster = new TestCluster(LocalCluster.configure(directory, settings));
    testCluster.cluster.start(nodeCount);
    return testCluster;
  }

  /**
   * Returns a base port below the ephemeral range, random so that concurrent runs differ. {@code
   * -Dkavra.min.port} and {@code -Dkavra.max.port} narrow its range.
   */
  public static int findBasePort(int nodeCount) {
    return FreePorts.findBasePort(
        new Random()
            .ints(
                100,
                Integer.getInteger("kavra.min.port", 2000),
                Integer.getInteger("kavra.max.port", 31_000))
            .filter(
                basePort ->
                    PORT_RESERVATIONS.tryReservePorts(basePort, nodeCount + SPARE_NODE_COUNT)),
        nodeCount + SPARE_NODE_COUNT);
  }

  /** Returns the cluster, for adding, removing and restarting nodes. */
  public LocalCluster getLocalCluster() {
    return cluster;
  }

  public LocalNode getNode(int nodeIndex) {
    return cluster.getNode(nodeIndex);
  }

  public RestClient getClient(int nodeIndex) {
    return getNode(nodeIndex).getClient();
  }

  /** Waits until every group has all its replicas and no partition is moving. */
  public void waitUntilGreen() {
    String path = "/_cluster/health?wait_for_status=green&wait_for_no_relocating_shards=true";
    LocalNode node = cluster.getNodes().stream().filter(LocalNode::isRunning).findFirst().get();
    node.getClient().get(path + "&timeout=100s").requireSuccess();
  }

  /** Sends {@code signalName}, such as STOP or CONT, to a running node. */
  public void sendSignal(int nodeIndex, String signalName) throws IOException {
    sendSignal(getNode(nodeIndex).findProcess().orElseThrow(), signalName);
  }

  public static void sendSignal(ProcessHandle process, String signalName) throws IOException {
    String command = "kill -%s %d".formatted(signalName, process.pid());
    Process kill = new ProcessBuilder("sh", "-c", command).start();
    assertThat(kill.onExit().join().exitValue()).as("exit code of %s", command).isZero();
  }

  /** Starts moving a random partition to a random shard, unless that owns it or it is moving. */
  public boolean tryStartRandomMove(String indexName, RandomGenerator random) {
    return tryStartRandomMove(getClient(0), indexName, random);
  }

  /** Like {@link #tryStartRandomMove(String, RandomGenerator)}, through {@code client}. */
  public static boolean tryStartRandomMove(
      RestClient client, String indexName, RandomGenerator random) {
    for (JsonNode index : client.get("/_kavra/cluster").requireSuccess().get("indices")) {
      if (index.get("name").asString().equals(indexName)) {
        JsonNode owners = index.at("/generations/0/shards_by_slot");
        String body =
            "{\"generation\": 0, \"slot\": %d, \"target_shard\": %s}"
                .formatted(
                    random.nextInt(owners.size()), owners.get(random.nextInt(owners.size())));
        return client.post("/_kavra/" + indexName + "/move", body).isSuccess();
      }
    }
    return false;
  }

  /** Kills every node at the same moment. */
  public void killAll() {
    List<LocalNode> nodes = cluster.getNodes();
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(LocalNode::kill);
  }

  @Override
  public void close() {
    killAll();
  }
}
