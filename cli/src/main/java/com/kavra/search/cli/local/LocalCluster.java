package com.kavra.search.cli.local;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * A cluster of node processes on this machine. All of its state is in one directory, so any process
 * can manage it.
 */
public final class LocalCluster {
  private static final String SETTINGS_FILE_NAME = "cluster.json";

  /** Once this file exists no node is told to bootstrap, so a lost disk cannot fork the cluster. */
  private static final String BOOTSTRAPPED_FILE_NAME = "bootstrapped";

  private static final int MAX_NODE_COUNT = LocalClusterSettings.TRANSPORT_PORT_OFFSET;
  private static final int SEED_COUNT = 5;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(12);

  /** Fewer nodes save less time at their start than the training run takes. */
  private static final int MIN_NODES_FOR_AOT_CACHE = 10;

  // A starting node uses about one core, and so does a move. The rest must stay for searches, which
  // need more of it during moves, because they then visit more shards.
  private static final int CORES_PER_STARTING_NODE = 4;
  private static final int CORES_PER_MOVE = 8;

  private final Path directory;
  private final LocalClusterSettings settings;
  private final AotCache aotCache;

  private LocalCluster(Path directory, LocalClusterSettings settings) throws IOException {
    this.directory = directory.toRealPath();
    this.settings = settings;
    aotCache = new AotCache(this.directory);
  }

  /** Stores {@code settings} in {@code directory}, which may already hold a cluster. */
  public static LocalCluster configure(Path directory, LocalClusterSettings settings)
      throws IOException {
    Files.createDirectories(directory);
    Json.MAPPER.writeValue(directory.resolve(SETTINGS_FILE_NAME), settings);
    return new LocalCluster(directory, settings);
  }

  /** Returns the cluster in {@code directory}, if there is one. */
  public static Optional<LocalCluster> find(Path directory) throws IOException {
    Path settingsFile = directory.resolve(SETTINGS_FILE_NAME);
    if (!Files.exists(settingsFile)) {
      return Optional.empty();
    }
    return Optional.of(
        new LocalCluster(
            directory, Json.MAPPER.readValue(settingsFile, LocalClusterSettings.class)));
  }

  public LocalClusterSettings getSettings() {
    return settings;
  }

  /** Returns the nodes that have been added and not removed, running or not. */
  public List<LocalNode> getNodes() {
    return IntStream.range(0, MAX_NODE_COUNT)
        .mapToObj(this::getNode)
        .filter(node -> Files.exists(node.getConfigFile()))
        .toList();
  }

  public LocalNode getNode(int index) {
    return new LocalNode(
        index, directory.resolve(LocalNode.NAME_PREFIX + index), settings.basePort() + index);
  }

  /** Starts the nodes that are not running, adds nodes up to {@code nodeCount}, and waits. */
  public void start(int nodeCount) throws IOException {
    int currentCount = getNodes().size();
    checkArgument(
        nodeCount >= Math.max(1, currentCount),
        "--nodes must be at least %s, got %s; `cluster remove` shrinks a cluster",
        Math.max(1, currentCount),
        nodeCount);
    checkRunningReleases();
    configureNewNodes(nodeCount - currentCount);
    Path bootstrappedFile = directory.resolve(BOOTSTRAPPED_FILE_NAME);
    if (!Files.exists(bootstrappedFile)) {
      launchAndWait(List.of(getNode(0)), List.of("--bootstrap"));
      Files.createFile(bootstrappedFile);
    }
    startNodes(getNodes());
    waitForCluster(START_TIMEOUT, "become ready", status -> isReady(status, nodeCount));
  }

  /** Starts {@code nodeCount} more nodes, and returns them once they have joined. */
  public List<LocalNode> add(int nodeCount) throws IOException {
    checkArgument(nodeCount > 0, "--nodes must be at least 1, got %s", nodeCount);
    if (getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandException("no node is running in " + directory + "; start the cluster");
    }
    checkRunningReleases();
    List<LocalNode> newNodes = configureNewNodes(nodeCount);
    startNodes(newNodes);
    return newNodes;
  }

  /** Drains {@code nodes}, then stops them and deletes their directories. */
  public void remove(List<LocalNode> nodes) throws IOException {
    List<String> names = nodes.stream().map(LocalNode::getName).toList();
    LocalNode remainingNode =
        getNodes().stream()
            .filter(node -> !nodes.contains(node) && node.isRunning())
            .findFirst()
            .orElseThrow(() -> new CommandException("no running node would remain"));
    // A dead node leaves the cluster map once its replicas have been replaced.
    String memberNames =
        remainingNode
            .getClient()
            .get("/_kavra/cluster")
            .requireSuccess()
            .required("nodes")
            .valueStream()
            .map(node -> node.path("name").asString())
            .filter(names::contains)
            .distinct()
            .collect(joining(","));
    if (!memberNames.isEmpty()) {
      remainingNode
          .getClient()
          .post("/_kavra/nodes/" + memberNames + "/drain", "")
          .requireSuccess();
    }
    waitForCluster(
        DRAIN_TIMEOUT,
        "drain " + names,
        status ->
            status
                .required("nodes")
                .valueStream()
                .filter(node -> names.contains(node.path("name").asString()))
                .allMatch(node -> node.path("drained").asBoolean()));
    // Like a starting JVM, a stopping one takes CPU from the nodes that keep serving.
    for (List<LocalNode> batch : Lists.partition(nodes, computeJobLimit(CORES_PER_STARTING_NODE))) {
      stopNodes(batch);
      for (LocalNode node : batch) {
        MoreFiles.deleteRecursively(node.directory(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  /** Starts those of {@code nodes} that are not running, and waits until they all serve. */
  public void startNodes(List<LocalNode> nodes) throws IOException {
    launchAndWait(nodes, List.of());
  }

  /** Starts a stopped node, and waits until it serves. */
  public void startNode(LocalNode node, Installation installation) throws IOException {
    node.waitUntilServing(START_TIMEOUT, launchNode(node, installation, List.of()).toHandle());
  }

  /** Starts {@code node} without waiting for it. */
  public Process launchNode(LocalNode node, List<String> extraArguments) throws IOException {
    return launchNode(node, Installation.getCurrent(), extraArguments);
  }

  private Process launchNode(LocalNode node, Installation installation, List<String> extraArguments)
      throws IOException {
    FreePorts.checkNodePorts(node);
    List<LocalNode> nodes = getNodes();
    String seeds =
        nodes.stream().limit(SEED_COUNT).map(LocalNode::getTransportAddress).collect(joining(","));
    List<String> command =
        NodeCommandLine.create(installation, settings, node.index(), nodes.size(), aotCache);
    command.addAll(List.of("--set", "cluster.seeds=" + seeds));
    command.addAll(extraArguments);
    return node.launch(installation, command);
  }

  /** Throws if a release before 0.5.0 runs, because no node of this release could join it. */
  public void checkRunningReleases() {
    getNodes().stream().filter(LocalNode::isRunning).forEach(LocalNode::fetchCompatibleInfo);
  }

  /** Stops every node. The data stays. */
  public void stop() {
    stopNodes(getNodes());
  }

  /** Returns the first successful answer of a running node to {@code GET /_kavra/cluster}. */
  public Optional<JsonNode> fetchStatus() {
    return getNodes().stream()
        .filter(LocalNode::isRunning)
        .flatMap(node -> node.fetchJson("/_kavra/cluster").stream())
        .findFirst();
  }

  private List<LocalNode> configureNewNodes(int nodeCount) throws IOException {
    List<LocalNode> nodes = getNodes();
    int firstIndex = nodes.isEmpty() ? 0 : nodes.getLast().index() + 1;
    checkArgument(
        nodeCount <= MAX_NODE_COUNT - firstIndex,
        "a local cluster has at most %s nodes",
        MAX_NODE_COUNT);
    List<LocalNode> newNodes =
        IntStream.range(firstIndex, firstIndex + nodeCount).mapToObj(this::getNode).toList();
    newNodes.forEach(FreePorts::checkNodePorts);
    Map<String, String> properties = new HashMap<>(settings.nodeProperties());
    properties.putIfAbsent(
        "cluster.max_moves_per_host", Integer.toString(computeJobLimit(CORES_PER_MOVE)));
    for (LocalNode node : newNodes) {
      node.writeConfig(properties);
    }
    int totalCount = nodes.size() + nodeCount;
    if (totalCount >= MIN_NODES_FOR_AOT_CACHE
        && !NodeCommandLine.hasDedicatedCores(settings, totalCount)) {
      aotCache.createIfMissing(getNode(firstIndex).httpPort());
    }
    return newNodes;
  }

  private int computeJobLimit(int coresPerJob) {
    return Math.max(2, settings.getCoreCount() / coresPerJob);
  }

  private void launchAndWait(List<LocalNode> nodes, List<String> extraArguments)
      throws IOException {
    // A starting JVM saturates a core, and running nodes must keep enough CPU to serve. A full
    // restart launches every node at once, because none is ready before a majority is up.
    boolean isServing = getNodes().stream().anyMatch(LocalNode::isRunning);
    boolean areAllNew = nodes.stream().noneMatch(node -> Files.exists(node.getLogFile()));
    int batchSize =
        isServing && areAllNew ? computeJobLimit(CORES_PER_STARTING_NODE) : MAX_NODE_COUNT;
    for (List<LocalNode> batch : Lists.partition(nodes, batchSize)) {
      List<ProcessHandle> processes = new ArrayList<>();
      for (LocalNode node : batch) {
        Optional<ProcessHandle> running = node.findProcess();
        processes.add(
            running.isPresent() ? running.get() : launchNode(node, extraArguments).toHandle());
      }
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).waitUntilServing(START_TIMEOUT, processes.get(i));
      }
    }
  }

  /** Returns whether every node and shard is up, and the metadata group survives a failure. */
  private static boolean isReady(JsonNode status, int nodeCount) {
    long reachableCount =
        status.path("nodes").valueStream().filter(n -> n.path("reachable").asBoolean()).count();
    long drainingCount =
        status
            .path("nodes")
            .valueStream()
            .filter(n -> n.path("state").asString().equals("draining"))
            .count();
    return reachableCount >= nodeCount
        && status.path("metadata_voters").size() >= (nodeCount - drainingCount < 3 ? 1 : 3)
        && !status.path("health").asString().equals("red");
  }

  private void waitForCluster(Duration timeout, String goal, Predicate<JsonNode> condition) {
    // Each request makes the controller poll every node.
    Duration interval = Polling.DEFAULT_INTERVAL.multipliedBy(Math.ceilDiv(getNodes().size(), 10));
    if (!Polling.waitUntil(timeout, interval, () -> fetchStatus().filter(condition).isPresent())) {
      throw new CommandException(
          "the cluster did not %s within %d s; see `cluster status`"
              .formatted(goal, timeout.toSeconds()));
    }
  }

  private static void stopNodes(List<LocalNode> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    nodes.forEach(LocalNode::stop);
  }
}
