package com.kavra.search.acceptance.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.acceptance.limits.NodeMeter.Endpoint;
import com.kavra.search.acceptance.limits.NodeMeter.Reading;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.memory.AccountTotals;
import com.kavra.search.server.node.KavraNode;
import com.kavra.search.server.node.NodeConfig;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** The process of a node with a small heap, which a {@link NodeMeter} observes. */
final class MeteredNode implements AutoCloseable {
  private static final int TRANSPORT_PORT_OFFSET = 1000;

  private final Path directory;
  private final int port;
  private final List<MeteredNode> peers = new ArrayList<>();
  private final Process process;
  private final Path logFile;
  private final RestClient client;
  private final RestClient meterClient;

  /** Its snapshot repositories must be below {@code directory}. */
  MeteredNode(Path directory) throws IOException {
    this(directory, "node-0", "256m", /* seedAddress= */ "");
  }

  private MeteredNode(Path directory, String name, String heapSize, String seedAddress)
      throws IOException {
    this.directory = directory;
    port = TestCluster.findBasePort(2);
    logFile = directory.resolve("node.log");
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("kavra.home"), "config", "jvm.options"),
                "-Xms" + heapSize,
                "-Xmx" + heapSize,
                "-Xmn12m",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepDeadRatio=0",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-Dsun.net.httpserver.nodelay=true",
                "-javaagent:" + writeAgentJar(directory),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                directory.toString(),
                Integer.toString(port),
                name,
                seedAddress)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    client = RestClient.create("http://127.0.0.1:" + port);
    meterClient = RestClient.create("http://127.0.0.1:" + (port + 1));
    await()
        .atMost(Duration.ofMinutes(3))
        .failFast(() -> assertRunning("its start"))
        .ignoreException(UncheckedIOException.class)
        .until(() -> meterClient.get("/reading").isSuccess());
  }

  /**
   * Starts two more nodes in this node's cluster. Their heaps allow larger replies than its own.
   */
  void startPeers() throws IOException {
    for (String name : List.of("node-1", "node-2")) {
      peers.add(
          new MeteredNode(
              Files.createDirectory(directory.resolve(name)),
              name,
              "1g",
              "127.0.0.1:" + (port + TRANSPORT_PORT_OFFSET)));
    }
    client.get("/_cluster/health?wait_for_nodes=3&timeout=100s").requireSuccess();
  }

  /** Starts the peers, and lets only them hold new indices. */
  void becomeCoordinator() throws IOException {
    startPeers();
    client.post("/_kavra/nodes/node-0/drain", "").requireSuccess();
  }

  RestClient getClient() {
    return client;
  }

  List<Endpoint> listEndpoints() {
    return List.of(callMeter("/endpoints", Endpoint[].class));
  }

  void startMeasurement() {
    callMeter("/start", Boolean.class);
  }

  Reading readMeasurement() {
    return callMeter("/reading", Reading.class);
  }

  long measureLiveBytes() {
    return callMeter("/live", Long.class);
  }

  /** Returns the live heap that no account counts. */
  long measureUncountedBytes() {
    return callMeter("/uncounted", Long.class);
  }

  /** Returns the classes that take most of the heap. */
  String describeHeap() {
    return callMeter("/histogram", String.class);
  }

  void assertRunning(Object activity) throws IOException {
    if (!process.isAlive()) {
      List<String> lines = Files.readAllLines(logFile);
      throw new AssertionError(
          "the node exited during %s: %s"
              .formatted(activity, lines.subList(Math.max(0, lines.size() - 3), lines.size())));
    }
  }

  @Override
  public void close() {
    peers.forEach(MeteredNode::close);
    process.destroyForcibly().onExit().join();
  }

  private <T> T callMeter(String path, Class<T> type) {
    return Json.MAPPER.readValue(meterClient.get(path).body(), type);
  }

  /** The agent's classes are on the class path, so its jar has only a manifest. */
  private static Path writeAgentJar(Path directory) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", MeteringAgent.class.getName());
    Path jar = directory.resolve("agent.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return jar;
  }

  static final class Main {
    private Main() {}

    public static void main(String[] arguments) throws IOException {
      int port = Integer.parseInt(arguments[1]);
      KavraNode.start(
          NodeConfig.parse(
              Map.of(
                  "node.name",
                  arguments[2],
                  "cluster.seeds",
                  arguments[3],
                  "data.directory",
                  arguments[0] + "/data",
                  "path.repo",
                  arguments[0],
                  "http.port",
                  Integer.toString(port),
                  "transport.port",
                  Integer.toString(port + TRANSPORT_PORT_OFFSET)),
              /* bootstrap= */ arguments[3].isEmpty()));
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1), 0);
      serveValue(server, "/endpoints", NodeMeter::listEndpoints);
      serveValue(server, "/reading", NodeMeter::readMeasurement);
      serveValue(server, "/live", NodeMeter::measureLiveBytes);
      serveValue(
          server, "/uncounted", () -> NodeMeter.measureLiveBytes() - AccountTotals.getUsedBytes());
      serveValue(server, "/histogram", NodeMeter::describeHeap);
      serveValue(
          server,
          "/start",
          () -> {
            NodeMeter.startMeasurement();
            return true;
          });
      server.start();
      Thread.ofPlatform().daemon().start(NodeMeter::monitorHeap);
      // The pipe closes with the test's process.
      var _ = System.in.read();
      Runtime.getRuntime().halt(0);
    }

    private static void serveValue(HttpServer server, String path, Supplier<Object> value) {
      server.createContext(
          path,
          exchange -> {
            try (exchange) {
              byte[] body = Json.MAPPER.writeValueAsString(value.get()).getBytes(UTF_8);
              exchange.sendResponseHeaders(200, body.length);
              exchange.getResponseBody().write(body);
            }
          });
    }
  }
}
