package com.kavra.search.benchmark.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.http.ClusterClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@code kavra node} process on the loopback interface. Confined to one thread. */
final class NodeProcess implements Closeable {
  static final String HOST = "127.0.0.1";

  /** The ports of a node: HTTP, then the transport. */
  static final int PORT_COUNT = 2;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path directory;
  private final int httpPort;
  private final ProcessBuilder builder;
  private final ClusterClient client;
  private volatile Process process;

  /**
   * Starts a node that is named after {@code directory}.
   *
   * @param launcher the command up to and including {@code bin/kavra}
   */
  NodeProcess(
      List<String> launcher,
      Path directory,
      int httpPort,
      String javaOptions,
      List<String> arguments)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.httpPort = httpPort;
    List<String> command = new ArrayList<>(launcher);
    command.addAll(
        List.of(
            "node",
            "--set=node.name=" + getName(),
            "--set=data.directory=data",
            "--set=http.port=" + httpPort,
            "--set=transport.port=" + getTransportAddress().getPort()));
    command.addAll(arguments);
    builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().put("KAVRA_JAVA_OPTS", javaOptions);
    client = new ClusterClient(List.of(URI.create("http://" + HOST + ":" + httpPort)));
    process = builder.start();
  }

  String getName() {
    return String.valueOf(directory.getFileName());
  }

  /** Returns the working directory of the process. */
  Path getDirectory() {
    return directory;
  }

  InetSocketAddress getTransportAddress() {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), httpPort + 1);
  }

  ClusterClient getClient() {
    return client;
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Waits until {@code GET /_ready} succeeds. */
  void waitUntilReady() throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!isReady()) {
      if (!process.isAlive() || stopwatch.elapsed().compareTo(START_TIMEOUT) > 0) {
        throw new IOException(
            "node [%s] did not become ready: %s"
                .formatted(getName(), Files.readString(getLogFile())));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Sends SIGTERM, on which the node writes its checkpoints, and waits for the exit. */
  void stopGracefully() {
    process.destroy();
    process.onExit().join();
  }

  void startAgain() throws IOException {
    process = builder.start();
  }

  /** Kills the process. Callable on any thread. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Path getLogFile() {
    return directory.resolve("node.log");
  }

  private boolean isReady() {
    try {
      return client.sendRequest("GET", "/_ready", "").isSuccess();
    } catch (UncheckedIOException _) {
      return false; // The node opens its HTTP port last.
    }
  }
}
