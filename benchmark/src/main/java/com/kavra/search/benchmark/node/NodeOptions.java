package com.kavra.search.benchmark.node;

import com.kavra.search.benchmark.deployment.CoreList;
import com.kavra.search.model.NodeId;
import com.kavra.search.transport.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the build and the resources of the measured node. */
final class NodeOptions {
  static final int PEER_COUNT = 2;

  @Option(names = "--home", description = "The checkout or installation whose node is measured.")
  Path home = Path.of(System.getProperty("kavra.home", ""));

  @Option(names = "--cores", description = "The node's cores, such as 0-23.")
  @Nullable String cores;

  @Option(names = "--heap", description = "The node's heap.")
  String heap = "8g";

  @Option(names = "--java-options", description = "Further JVM options of the node.")
  String javaOptions = "";

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A property of the nodes.")
  List<String> properties = new ArrayList<>();

  @Option(names = "--base-port", description = "The first of 50 loopback ports.")
  int basePort = 9200;

  List<String> getLauncher() {
    return List.of(home.resolve("bin", "kavra").toAbsolutePath().toString());
  }

  List<String> getPinnedLauncher() {
    return cores == null
        ? getLauncher()
        : List.of("taskset", "-c", CoreList.parseCores(cores).toString(), getLauncher().getFirst());
  }

  String getJavaOptions() {
    return "-Xms%s -Xmx%s -XX:+AlwaysPreTouch %s".formatted(heap, heap, javaOptions);
  }

  /**
   * Returns the arguments of {@code kavra node}, of which {@code membership} founds or finds the
   * cluster.
   */
  List<String> getArguments(String membership) {
    return Stream.concat(Stream.of(membership), properties.stream().map("--set="::concat)).toList();
  }

  /** Opens the transport with {@code index} of the load generator, which has one I/O thread. */
  NettyTransport startTransport(int index) throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(
            InetAddress.ofLiteral(NodeProcess.HOST),
            basePort + (1 + PEER_COUNT) * NodeProcess.PORT_COUNT + index);
    return NettyTransport.start(
        new NodeId(index + 1L), address, address, /* tlsFiles= */ null, /* coreCount= */ 1);
  }
}
