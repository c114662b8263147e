package com.kavra.search.acceptance.upgrade;

import com.google.common.base.Joiner;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.kavra.search.acceptance.ClusterProbe;
import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.KavraCommand;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Node processes that each run this build or an earlier release, on one configuration. */
final class MixedCluster implements AutoCloseable {

  enum Release {
    OLDER,
    PREVIOUS,
    CURRENT
  }

  private final Path directory;
  private final int basePort;
  private final List<LocalNode> nodes;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  MixedCluster(Path directory, int nodeCount) {
    this.directory = directory;
    basePort = TestCluster.findBasePort(nodeCount);
    nodes = IntStream.range(0, nodeCount).mapToObj(this::defineNode).toList();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  LocalNode defineNode(int index) {
    return new LocalNode(index, directory.resolve("node-" + index), basePort + index);
  }

  List<LocalNode> getNodes() {
    return nodes;
  }

  List<RestClient> getClients() {
    return nodes.stream().map(LocalNode::getClient).toList();
  }

  Process launchNode(LocalNode node, Release release) throws IOException {
    return launchNode(node, release, /* bootstrap= */ processes.isEmpty());
  }

  Process launchNode(LocalNode node, Release release, boolean bootstrap) throws IOException {
    Map<String, String> properties = new TreeMap<>(node.getIdentityProperties());
    properties.put("data.directory", node.getDataDirectory().toString());
    properties.put("path.repo", directory.resolve("repositories").toString());
    properties.put("cluster.seeds", nodes.getFirst().getTransportAddress());
    Files.createDirectories(node.directory());
    Files.writeString(
        node.getConfigFile(), Joiner.on('\n').withKeyValueSeparator('=').join(properties));
    Path home =
        switch (release) {
          case OLDER -> PreviousRelease.getOlderDirectory();
          case PREVIOUS -> PreviousRelease.getDirectory();
          case CURRENT -> Path.of(System.getProperty("kavra.home"));
        };
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + home.resolve("config/jvm.options"),
            "@" + home.resolve("config/shared-node.options"),
            "-Xmx512m",
            KavraCommand.class.getName(),
            "node",
            "--config",
            node.getConfigFile().toString());
    if (bootstrap) {
      builder.command().add("--bootstrap");
    }
    builder
        .environment()
        .put(
            "CLASSPATH",
            release == Release.CURRENT
                ? System.getProperty("java.class.path")
                : PreviousRelease.getClassPath(home));
    Process process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(node.getLogFile().toFile()))
            .start();
    processes.add(process);

    Files.writeString(node.directory().resolve("node.pid"), Long.toString(process.pid()));
    return process;
  }

  /** Returns the checksum of each file in the data directory of {@code node}. */
  static Map<Path, HashCode> hashFiles(LocalNode node) throws IOException {
    Map<Path, HashCode> hashes = new TreeMap<>();
    for (Path path : MoreFiles.fileTraverser().breadthFirst(node.getDataDirectory())) {
      if (Files.isRegularFile(path)) {
        hashes.put(path, MoreFiles.asByteSource(path).hash(Hashing.crc32c()));
      }
    }
    return hashes;
  }

  void waitUntilGreen() {
    new ClusterProbe(getClients()).waitUntilRecovered();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
