package com.kavra.search.cli;

import com.google.common.collect.ImmutableMap;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.cli.local.Installation;
import com.kavra.search.cli.local.LocalCluster;
import com.kavra.search.cli.local.LocalClusterSettings;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.server.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code kavra cluster}. */
@Command(name = "cluster", description = "Manages a cluster of node processes on this machine.")
final class ClusterCommand {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final LocalClusterSettings DEFAULT_SETTINGS =
      new LocalClusterSettings(9200, null, List.of(), Map.of());

  /** The option that every subcommand takes. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIRECTORY",
        description = "Holds the cluster's data, configuration and logs. Default: kavra-data.")
    Path path = Path.of("kavra-data");

    LocalCluster openCluster() throws IOException {
      return LocalCluster.find(path)
          .orElseThrow(() -> new CommandException("there is no cluster in " + path));
    }
  }

  /** The options of {@code start}. One that is omitted keeps its value from the last start. */
  static final class StartOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "Default: 3.")
    @Nullable Integer nodeCount;

    @Option(names = "--base-port", description = "The HTTP port of node-0. Default: 9200.")
    @Nullable Integer basePort;

    @Option(names = "--heap", paramLabel = "SIZE", description = "Each node's heap, such as 2g.")
    @Nullable String heap;

    @Option(names = "--cores", paramLabel = "LIST", description = "Cores to divide, such as 0-11.")
    @Nullable String cores;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Configures new nodes.")
    Map<String, String> nodeProperties = new HashMap<>();

    LocalClusterSettings override(LocalClusterSettings settings) {
      if (nodeProperties.containsKey("security.directory")) {
        throw new CommandException(
            "kavra cluster uses plain HTTP on loopback; start a node with security.directory by kavra node");
      }
      return new LocalClusterSettings(
          Objects.requireNonNullElse(basePort, settings.basePort()),
          heap != null ? heap : settings.heap(),
          cores != null ? LocalClusterSettings.parseCores(cores) : settings.cores(),
          ImmutableMap.<String, String>builder()
              .putAll(settings.nodeProperties())
              .putAll(nodeProperties)
              .buildKeepingLast());
    }
  }

  @Command(name = "start", description = "Starts the nodes, and returns when they are ready.")
  void startCluster(@Mixin DirectoryOption directory, @Mixin StartOptions options)
      throws IOException {
    Optional<LocalCluster> existing =
        LocalCluster.find(directory.path).filter(cluster -> !cluster.getNodes().isEmpty());
    LocalClusterSettings previous =
        existing.map(LocalCluster::getSettings).orElse(DEFAULT_SETTINGS);
    LocalClusterSettings settings = options.override(previous);
    if (existing.isPresent() && settings.basePort() != previous.basePort()) {
      throw new CommandException(
          "the cluster in %s has base port %d, got --base-port %d"
              .formatted(directory.path, previous.basePort(), settings.basePort()));
    }
    checkNodeProperties(settings.nodeProperties());
    if (existing.isPresent() && !settings.nodeProperties().equals(previous.nodeProperties())) {
      System.err.printf(
          "Note: --set applies only to new nodes. For existing ones, edit %s/node-*/node.properties and restart them.%n",
          directory.path);
    }
    int defaultNodeCount =
        existing.map(cluster -> cluster.getNodes().size()).orElse(DEFAULT_NODE_COUNT);
    LocalCluster cluster = LocalCluster.configure(directory.path, settings);
    cluster.start(Objects.requireNonNullElse(options.nodeCount, defaultNodeCount));
    printReady(cluster.getNodes());
  }

  @Command(name = "add", description = "Adds nodes, and returns when they have joined.")
  void addNodes(
      @Mixin DirectoryOption directory,
      @Option(names = "--nodes", paramLabel = "K", defaultValue = "1") int nodeCount)
      throws IOException {
    printReady(directory.openCluster().add(nodeCount));
  }

  @Command(name = "remove", description = "Drains nodes, then stops and deletes them.")
  void removeNodes(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", paramLabel = "NAME", required = true, split = ",")
          List<String> names)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    cluster.remove(names.stream().distinct().map(name -> findNode(cluster, name)).toList());
    System.out.println("Removed " + String.join(", ", names));
  }

  @Command(name = "restart", description = "Restarts a node, or starts it if it is dead.")
  void restartNode(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", paramLabel = "NAME", required = true) String name,
      @Option(
              names = "--home",
              paramLabel = "DIRECTORY",
              description = "Another release to start it from, for a rollback.")
          @Nullable Path home)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    LocalNode node = findNode(cluster, name);
    cluster.checkRunningReleases();
    Installation installation =
        home == null ? Installation.getCurrent() : Installation.fromDirectory(home);
    node.stop();
    cluster.startNode(node, installation);
    printReady(List.of(node));
  }

  @Command(name = "status", description = "Shows nodes, generations, shards and moves.")
  int printStatus(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    for (LocalNode node : cluster.getNodes()) {
      String state = node.findProcess().map(process -> "pid " + process.pid()).orElse("stopped");
      System.out.printf("%-9s %s  %s%n", node.getName(), node.getUrl(), state);
    }
    Optional<JsonNode> status = cluster.fetchStatus();
    status.ifPresentOrElse(
        new ClusterStatusPrinter(System.out)::printStatus,
        () -> System.out.println("No node could report the cluster's state."));
    return status.isPresent() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Command(name = "stop", description = "Stops the nodes. A later start reuses the data.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    directory.openCluster().stop();
    System.out.println("Stopped the cluster in " + directory.path);
  }

  /** Rejects a wrong {@code --set} before it is stored, which would fail every later start too. */
  private static void checkNodeProperties(Map<String, String> nodeProperties) {
    Map<String, String> properties =
        new HashMap<>(Map.of("node.name", "node", "data.directory", "data"));
    properties.putAll(nodeProperties);
    NodeConfig.parse(properties, /* bootstrap= */ false);
  }

  private static LocalNode findNode(LocalCluster cluster, String name) {
    return cluster.getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new CommandException("the cluster has no node named [" + name + "]"));
  }

  private static void printReady(List<LocalNode> nodes) {
    nodes.forEach(node -> System.out.println(node.getName() + " is ready at " + node.getUrl()));
  }
}
