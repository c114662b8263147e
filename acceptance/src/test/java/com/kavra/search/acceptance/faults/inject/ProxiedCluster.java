package com.kavra.search.acceptance.faults.inject;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.testing.DiskCommand;
import com.kavra.search.testing.FaultyFileSystemProvider;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Node processes that reach each other through a {@link ProxyNetwork}. It starts them itself,
 * because each needs a JVM option of its own. Confined to the test's thread.
 */
public final class ProxiedCluster implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** With these, every second node treats a small index as it would a large one. */
  private static final List<String> LARGE_INDEX_PROPERTIES =
      List.of(
          "search.force_waves=true",
          "search.force_forwarding=true",
          "indexing.min_clustered_documents=1000");

  private final List<LocalNode> nodes;
  private final int dedicatedNodeCount;
  private final ProxyNetwork network;
  private final List<String> sharedProperties;
  private boolean isPreviousRelease;

  /** The nodes that should be running. Also read by the shutdown hook. */
  private final Map<LocalNode, Process> processes = new ConcurrentHashMap<>();

  /**
   * Configures the nodes, each with the lines {@code sharedProperties}.
   *
   * @param dedicatedNodeCount how many run with the JVM options of production, which have more
   *     threads, the optimizing compiler and vector instructions, and start more slowly
   */
  public ProxiedCluster(
      Path directory, int nodeCount, int dedicatedNodeCount, List<String> sharedProperties)
      throws IOException {
    this.dedicatedNodeCount = dedicatedNodeCount;
    this.sharedProperties = sharedProperties;
    int basePort = TestCluster.findBasePort(nodeCount);
    nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(i -> new LocalNode(i, directory.resolve("node-" + i), basePort + i))
            .toList();
    network = new ProxyNetwork(nodes);

    Runtime.getRuntime().addShutdownHook(new Thread(() -> kill(nodes)));
  }

  /** Founds the cluster, and waits until every node has joined. */
  public void start() throws IOException {
    launchNode(nodes.getFirst(), List.of("--bootstrap"));
    startStoppedNodes();
    new ClusterProbe(getClients()).waitUntilRecovered();
  }

  /** Like {@link #start}, with the classes of the {@link PreviousRelease}. */
  public void startPreviousRelease() throws IOException {
    isPreviousRelease = true;
    start();
  }

  /**
   * Restarts every node with this build. The nodes stop at different times, and only one writes
   * checkpoints first, so that the replicas replay different parts of the old log.
   */
  public void upgradeNodes(Duration stopInterval) throws IOException {
    kill(List.of(nodes.getLast()));
    sleepUninterruptibly(stopInterval);
    terminate(nodes.getFirst());
    kill(nodes);
    isPreviousRelease = false;
    startStoppedNodes();
    new ClusterProbe(getClients()).waitUntilAvailable();
  }

  public List<RestClient> getClients() {
    return nodes.stream().map(LocalNode::getClient).toList();
  }

  /** Delays all bytes between two nodes by {@code delay}, in each direction. */
  public void setLinkDelay(Duration delay) {
    network.setDelay(delay);
  }

  /** Blocks both directions between two nodes. */
  public void cutLink(int nodeIndex, int otherNodeIndex) {
    var link = new ProxyNetwork.Link(nodeIndex, otherNodeIndex);
    network.block(List.of(link, link.reverse()));
  }

  /** Blocks both directions between one node and every other. */
  public void isolateNode(int nodeIndex) {
    IntStream.range(0, nodes.size())
        .filter(other -> other != nodeIndex)
        .forEach(other -> cutLink(nodeIndex, other));
  }

  /** Ends every cut between the node and another. */
  public void reconnectNode(int nodeIndex) {
    for (LocalNode other : nodes) {
      var link = new ProxyNetwork.Link(nodeIndex, other.index());
      network.unblock(List.of(link, link.reverse()));
    }
  }

  /** Kills every node at the same moment, and starts them again. */
  public void restartAllNodes() throws IOException {
    kill(nodes);
    startStoppedNodes();
  }

  /** Fails if a node has exited by itself. */
  public void assertNoNodeExited() {
    processes.forEach(
        (node, process) -> {
          if (!process.isAlive()) {
            fail(
                "%s exited with code %d; see %s",
                node.getName(), process.exitValue(), node.getLogFile());
          }
        });
  }

  @Override
  public void close() throws IOException {
    kill(nodes);
    network.close();
  }

  public List<LocalNode> getNodes() {
    return nodes;
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  void startStoppedNodes() throws IOException {
    for (LocalNode node : nodes) {
      if (!processes.containsKey(node)) {
        launchNode(node, List.of());
      }
    }
  }

  /** Sends SIGKILL to all of {@code targetNodes} at once, and waits for them to exit. */
  void kill(List<LocalNode> targetNodes) {
    List<Process> running =
        targetNodes.stream().filter(processes::containsKey).map(processes::remove).toList();
    running.forEach(Process::destroyForcibly);
    running.forEach(process -> process.onExit().join());
  }

  /** Sends SIGTERM, and waits for the node to exit. */
  void terminate(LocalNode node) {
    Process process = processes.get(node);
    process.destroy();
    await("exit of " + node.getName()).atMost(EXIT_TIMEOUT).until(() -> !process.isAlive());
    processes.remove(node);
  }

  /** Sends {@code signalName}, such as STOP or CONT, to a running node. */
  public void sendSignal(LocalNode node, String signalName) throws IOException {
    TestCluster.sendSignal(processes.get(node).toHandle(), signalName);
  }

  void sendDiskCommand(LocalNode node, DiskCommand command, String pathFragment)
      throws IOException {
    command.sendToProcess(processes.get(node), pathFragment);
  }

  /** Ends those of {@code targetNodes} that run, and drops the writes that they have not synced. */
  void cutPower(List<LocalNode> targetNodes) throws IOException {
    List<Process> running =
        targetNodes.stream().filter(processes::containsKey).map(processes::get).toList();
    for (Process process : running) {
      TestCluster.sendSignal(process.toHandle(), "CONT");
    }
    for (Process process : running) {
      DiskCommand.LOSE_POWER.sendToProcess(process, "");
    }
    await("power loss")
        .atMost(EXIT_TIMEOUT)
        .until(() -> running.stream().noneMatch(Process::isAlive));
    targetNodes.forEach(processes::remove);
  }

  private void writeConfig(LocalNode node) throws IOException {
    String seeds =
        nodes.stream()
            .map(seed -> seed.getName() + ":" + ProxyNetwork.getTransportPort(seed))
            .collect(joining(","));
    List<String> lines = new ArrayList<>(sharedProperties);
    if (node.index() % 2 == 1 && !isPreviousRelease) {
      lines.addAll(LARGE_INDEX_PROPERTIES);
    }
    lines.add("node.name=" + node.getName());
    lines.add("network.advertised_host=" + node.getName());
    lines.add("http.port=" + node.httpPort());
    lines.add("data.directory=" + node.getDataDirectory());
    lines.add("cluster.seeds=" + seeds);
    Files.createDirectories(node.directory());
    Files.write(node.getConfigFile(), lines);
    Files.write(getHostsFile(node), network.getHostsEntries(node));
  }

  private void launchNode(LocalNode node, List<String> extraArguments) throws IOException {
    writeConfig(node);
    Path configDirectory = Path.of(System.getProperty("kavra.home"), "config");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + configDirectory.resolve("jvm.options"));
    if (node.index() < dedicatedNodeCount) {
      command.add("@" + configDirectory.resolve("dedicated-node.options"));
      command.add("-XX:ActiveProcessorCount=4");
    } else {
      command.add("@" + configDirectory.resolve("shared-node.options"));
    }
    command.addAll(List.of("-Xmx512m", "-Djdk.net.hosts.file=" + getHostsFile(node)));
    command.addAll(FaultyFileSystemProvider.getJvmOptions(node.getDataDirectory()));
    command.addAll(
        List.of(KavraCommand.class.getName(), "node", "--config", node.getConfigFile().toString()));
    command.addAll(extraArguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(node.getLogFile().toFile()));
    builder.environment().put("CLASSPATH", getClassPath());
    processes.put(node, builder.start());
  }

  /** The libraries of another build, if any are named, take precedence over this one's classes. */
  private String getClassPath() {
    String otherBuild =
        isPreviousRelease
            ? PreviousRelease.getClassPath(PreviousRelease.getDirectory())
            : System.getProperty("faults.node.classpath");
    return Stream.of(otherBuild, System.getProperty("java.class.path"))
        .filter(Objects::nonNull)
        .collect(joining(File.pathSeparator));
  }

  private static Path getHostsFile(LocalNode node) {
    return node.directory().resolve("hosts");
  }
}
