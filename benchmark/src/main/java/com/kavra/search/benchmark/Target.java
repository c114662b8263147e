package com.kavra.search.benchmark;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.deployment.ClusterDirectory;
import com.kavra.search.benchmark.deployment.CoreList;
import com.kavra.search.benchmark.deployment.KavraCluster;
import com.kavra.search.benchmark.deployment.LaunchSettings;
import com.kavra.search.benchmark.deployment.LaunchedCluster;
import com.kavra.search.benchmark.deployment.OpenSearchCluster;
import com.kavra.search.benchmark.deployment.SearchSystem;
import com.kavra.search.benchmark.deployment.ServerMonitor;
import com.kavra.search.benchmark.group.ProcessGroup;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.isolation.ScenarioCluster;
import com.kavra.search.benchmark.scaling.NodeResizer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cluster under test. Closing it, or ending the JVM, stops the nodes that it launched. */
final class Target implements AutoCloseable {
  private static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(45);

  private final TargetOptions options;
  private final ProcessGroup group;
  private final ClusterDirectory directory;
  private final ClusterClient client;
  private final SearchSystem system;
  private final @Nullable LaunchedCluster cluster;
  private final Thread shutdownHook = new Thread(this::handleShutdown, "stop-cluster");
  private final Lock shutdownLock = new ReentrantLock();
  private volatile boolean isShuttingDown;

  Target(TargetOptions options, Configuration configuration, ProcessGroup group) {
    this.options = options;
    this.group = group;
    this.directory = new ClusterDirectory(chooseDirectory(options).toAbsolutePath());
    if (options.urls.isEmpty()) {
      int nodeCount = Objects.requireNonNullElse(options.nodeCount, configuration.nodeCount);
      LaunchSettings settings =
          new LaunchSettings(
              directory,
              nodeCount,
              options.basePort,
              options.getCores(),
              options.heap,
              options.kavraHome);
      Path home = options.openSearchHome;
      this.cluster =
          home == null ? new KavraCluster(settings) : new OpenSearchCluster(settings, home);
      this.system = home == null ? SearchSystem.KAVRA : SearchSystem.OPENSEARCH;
      // Clients use only the nodes that exist from the start of a scenario to its end.
      this.client =
          new ClusterClient(
              settings.getUrls(
                  Math.min(
                      nodeCount, Objects.requireNonNullElse(options.finalNodeCount, nodeCount))));
    } else {
      this.cluster = null;
      // Each process starts at another node, so that they do not all visit the nodes in step.
      List<URI> urls = new ArrayList<>(options.urls);
      Collections.rotate(urls, urls.size() * group.getProcessIndex() / group.getProcessCount());
      this.client = new ClusterClient(urls);
      this.system = SearchSystem.detectSystem(client);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Launches the nodes, unless the cluster was given by URL. */
  void startCluster() throws IOException {
    Files.createDirectories(directory.path());
    if (cluster != null) {
      cluster.startNodes();
    }
  }

  ProcessGroup getGroup() {
    return group;
  }

  ClusterClient getClient() {
    return client;
  }

  SearchSystem getSystem() {
    return system;
  }

  Path getStateFile() {
    return directory
        .path()
        .resolve(
            "%s.expected-state-%d-of-%d"
                .formatted(options.index, group.getProcessIndex(), group.getProcessCount()));
  }

  /** Monitors this process's share of the nodes. */
  ServerMonitor startMonitor() {
    if (group.getProcessCount() == 1) {
      return new ServerMonitor(directory, client.getUrls(), system);
    }
    List<URI> urls =
        IntStream.range(0, options.urls.size())
            .filter(index -> index % group.getProcessCount() == group.getProcessIndex())
            .mapToObj(options.urls::get)
            .toList();
    return new ServerMonitor(null, urls, system);
  }

  LaunchedCluster getLaunchedCluster() {
    return Objects.requireNonNull(cluster, "the cluster was given by --url");
  }

  ScenarioCluster createScenarioCluster() {
    CoreList cores = options.getCores();
    return new ScenarioCluster(
        client,
        options.index,
        cluster instanceof KavraCluster kavra ? kavra : null,
        cores == null ? OptionalInt.empty() : OptionalInt.of(cores.cores().size()));
  }

  NodeResizer createResizer() {
    return cluster instanceof KavraCluster kavra
        ? NodeResizer.createLocal(kavra)
        : NodeResizer.createManual();
  }

  /** Stops the nodes. After a failure this keeps a temporary directory, for the nodes' logs. */
  @Override
  public void close() {
    if (!isShuttingDown) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      stopCluster();
    }
  }

  /** Deletes the directory of a launched cluster unless the user named it. Call after closing. */
  void deleteTemporaryDirectory() throws IOException {
    if (cluster != null && options.directory == null) {
      MoreFiles.deleteRecursively(directory.path(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  Path getDirectory() {
    return directory.path();
  }

  /** Returns whether the JVM has received a signal to end. */
  boolean isShuttingDown() {
    return isShuttingDown;
  }

  /**
   * Returns a lock whose holder delays the end of the nodes and of the JVM after a signal, for at
   * most {@link #SHUTDOWN_TIMEOUT}. The holder polls {@link #isShuttingDown}.
   */
  Lock getShutdownLock() {
    return shutdownLock;
  }

  private void handleShutdown() {
    isShuttingDown = true;
    if (Uninterruptibles.tryLockUninterruptibly(shutdownLock, SHUTDOWN_TIMEOUT)) {
      shutdownLock.unlock();
    }
    stopCluster();
  }

  private void stopCluster() {
    if (cluster != null && !options.keepsRunning) {
      cluster.stopNodes();
    }
  }

  private static Path chooseDirectory(TargetOptions options) {
    if (options.directory != null) {
      return options.directory;
    }
    if (options.urls.isEmpty()) {
      return TEMPORARY_DIRECTORY.resolve("kavra-bench-" + UUID.randomUUID());
    }
    // Named after the cluster, so that --reuse finds the expected state again.
    URI url = options.urls.getFirst();
    return TEMPORARY_DIRECTORY.resolve("kavra-bench-" + url.getHost() + "-" + url.getPort());
  }
}
