package com.kavra.search.benchmark.deployment;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.http.ClusterClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs OpenSearch on loopback from an install directory, which it never writes to. Each node gets a
 * home of its own that links to the installed code, and the stock JVM options.
 */
public final class OpenSearchCluster implements LaunchedCluster {
  /** Ample for 2M listings. No other size was compared; see journal/benchmark-design.md. */
  private static final String DEFAULT_HEAP = "8g";

  private static final int TRANSPORT_PORT_OFFSET = 1_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** OpenSearch must not run as root, so root runs it as the unprivileged user {@code nobody}. */
  private static final String UNPRIVILEGED_ID = "65534";

  private final LaunchSettings settings;
  private final Path installDirectory;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /** {@code directory} is an unpacked distribution, or a conda prefix that contains one. */
  public OpenSearchCluster(LaunchSettings settings, Path directory) {
    Path condaDirectory = directory.resolve("libexec/opensearch");
    this.settings = settings;
    this.installDirectory =
        (Files.isDirectory(condaDirectory) ? condaDirectory : directory).toAbsolutePath();
    if (!Files.isExecutable(installDirectory.resolve("bin/opensearch"))) {
      throw new IllegalArgumentException(
          "--opensearch-home " + directory + " has no bin/opensearch");
    }
  }

  @Override
  public void startNodes() throws IOException {
    for (int nodeIndex = 0; nodeIndex < settings.nodeCount(); nodeIndex++) {
      startNode(nodeIndex);
    }
    waitUntilFormed();
  }

  @Override
  public ProcessHandle getProcess(int nodeIndex) {
    return settings.directory().getProcess(nodeIndex);
  }

  @Override
  public void restartNode(int nodeIndex) throws IOException {
    processes.removeIf(process -> !process.isAlive());
    startNode(nodeIndex);
    waitUntilFormed();
  }

  private void startNode(int nodeIndex) throws IOException {
    Path home = settings.directory().getNodeDirectory(nodeIndex);
    prepareHome(home, nodeIndex);
    Process process = startProcess(home, nodeIndex);
    processes.add(process);
    Files.writeString(home.resolve("node.pid"), process.pid() + "\n");
  }

  private void waitUntilFormed() {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    List<URI> urls = settings.getUrls(settings.nodeCount());
    while (!urls.stream().allMatch(this::hasFormedCluster)) {
      if (!processes.stream().allMatch(Process::isAlive) || System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "OpenSearch did not start; see node-*/console.log in " + settings.directory().path());
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  @Override
  public void stopNodes() {
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
  }

  private void prepareHome(Path home, int nodeIndex) throws IOException {
    for (String name : List.of("config", "data", "logs", "plugins", "extensions", "tmp")) {
      Files.createDirectories(home.resolve(name));
    }
    for (String name : List.of("agent", "bin", "lib", "modules")) {
      if (!Files.exists(home.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(home.resolve(name), installDirectory.resolve(name));
      }
    }
    for (String name : List.of("config/jvm.options", "config/log4j2.properties")) {
      Files.copy(
          installDirectory.resolve(name), home.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
    Files.writeString(home.resolve("config/opensearch.yml"), formatConfiguration(nodeIndex));
  }

  private String formatConfiguration(int nodeIndex) {
    int transportBasePort = settings.basePort() + TRANSPORT_PORT_OFFSET;
    return """
        cluster.name: kavra-bench-%d
        node.name: %s
        network.host: 127.0.0.1
        http.port: %d
        transport.port: %d
        discovery.seed_hosts: [%s]
        cluster.initial_cluster_manager_nodes: [%s]
        cluster.routing.allocation.disk.threshold_enabled: false
        """
        .formatted(
            settings.basePort(),
            ClusterDirectory.getNodeName(nodeIndex),
            settings.basePort() + nodeIndex,
            transportBasePort + nodeIndex,
            joinNodes(peer -> "\"127.0.0.1:" + (transportBasePort + peer) + '"'),
            joinNodes(ClusterDirectory::getNodeName));
  }

  private Process startProcess(Path home, int nodeIndex) throws IOException {
    List<String> command = new ArrayList<>();
    if (settings.cores() != null) {
      command.addAll(
          List.of(
              "taskset",
              "-c",
              settings.cores().getShare(nodeIndex, settings.nodeCount()).toString()));
    }
    if ("root".equals(System.getProperty("user.name"))) {
      Commands.runCommand(List.of("chown", "-hR", UNPRIVILEGED_ID, home.toString()));
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + UNPRIVILEGED_ID,
              "--regid=" + UNPRIVILEGED_ID,
              "--clear-groups"));
    }
    command.add(installDirectory.resolve("bin/opensearch").toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(home.toFile())
            .redirectErrorStream(true)
            .redirectOutput(home.resolve("console.log").toFile());
    String heap = Objects.requireNonNullElse(settings.heap(), DEFAULT_HEAP);
    builder.environment().put("OPENSEARCH_HOME", home.toString());
    builder.environment().put("OPENSEARCH_TMPDIR", home.resolve("tmp").toString());
    builder.environment().put("OPENSEARCH_JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .merge(
            "OPENSEARCH_JAVA_OPTS",
            "-Xms%s -Xmx%s -XX:+UseTransparentHugePages".formatted(heap, heap),
            (inherited, ours) -> ours + ' ' + inherited);
    return builder.start();
  }

  private boolean hasFormedCluster(URI url) {
    String path = "/_cluster/health?timeout=1s&wait_for_nodes=" + settings.nodeCount();
    try {
      return ClusterClient.createNodeClient(url, Duration.ofSeconds(5)).get(path).isSuccess();
    } catch (UncheckedIOException _) {
      return false; // The node does not listen yet.
    }
  }

  private String joinNodes(IntFunction<String> formatter) {
    return IntStream.range(0, settings.nodeCount())
        .mapToObj(formatter)
        .collect(Collectors.joining(", "));
  }
}
