package com.kavra.search.cli;

import com.google.common.io.Closer;
import com.kavra.search.cli.local.FreePorts;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.server.node.KavraNode;
import com.kavra.search.server.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * {@code kavra train}: the training run for the JVM's ahead-of-time cache. It takes a small cluster
 * inside this process through joins, writes, searches, a rollover and moves, so that the JVM loads
 * and links the classes that a node needs.
 */
@Command(name = "train", hidden = true, description = "Exercises a node's code, then exits.")
final class TrainingCommand implements Callable<Integer> {
  private static final int INITIAL_NODE_COUNT = 3;
  private static final int NODE_COUNT = 6;
  private static final int LISTING_COUNT = 2000;
  private static final int SLOT_COUNT = 4;
  private static final int MAX_ROUND_COUNT = 50;
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--dir", required = true, description = "An empty directory for the nodes.")
  private Path directory = Path.of("");

  @Option(names = "--base-port", required = true, description = "The first port to try.")
  private int firstBasePort;

  @Override
  public Integer call() throws IOException {
    int basePort =
        FreePorts.findBasePort(IntStream.range(0, 500).map(i -> firstBasePort + i), NODE_COUNT);
    List<LocalNode> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(i -> new LocalNode(i, directory.resolve(Integer.toString(i)), basePort + i))
            .toList();
    RestClient client = nodes.getFirst().getClient();
    try (Closer closer = Closer.create()) {
      startNodes(nodes.subList(0, INITIAL_NODE_COUNT), nodes.getFirst(), closer);
      DemoTraffic traffic = new DemoTraffic(List.of(client), LISTING_COUNT);
      traffic.loadListings(Map.of("index.partitions_per_generation", SLOT_COUNT));
      client.post("/_kavra/listings/rollover", "").requireSuccess();
      startNodes(nodes.subList(INITIAL_NODE_COUNT, NODE_COUNT), nodes.getFirst(), closer);
      boolean isRebalancing = true;
      for (int round = 0; isRebalancing && round < MAX_ROUND_COUNT; round++) {
        isRebalancing =
            client.get("/_kavra/cluster").requireSuccess().path("rebalancing").asBoolean();
        traffic.runRound();
        traffic.sendExpensiveSearches();
      }
      client.get("/_kavra/stats").requireSuccess();
    }
    return ExitCode.OK;
  }

  private static void startNodes(List<LocalNode> nodes, LocalNode founder, Closer closer)
      throws IOException {
    for (LocalNode node : nodes) {
      Map<String, String> properties = new HashMap<>(node.getIdentityProperties());
      properties.put("data.directory", node.getDataDirectory().toString());
      properties.put("cluster.seeds", founder.getTransportAddress());
      properties.put("cluster.rebalance_delay", "200ms");
      KavraNode started = KavraNode.start(NodeConfig.parse(properties, node.equals(founder)));
      closer.register(started::close);
      node.waitUntilServing(START_TIMEOUT, ProcessHandle.current());
    }
  }
}
