package com.kavra.search.server.metrics;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects the statistics of all nodes. It needs no controller. Thread-safe. */
final class ClusterStatistics {
  private static final MessageType<Boolean, NodeStatistics> GET_STATISTICS =
      MessageType.ofRecords("node.statistics", Boolean.class, NodeStatistics.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final NodeEnvironment environment;
  private final StatisticsCollector collector;

  /** {@code cluster} is the view of the node that was asked. */
  record Report(
      NodeStatistics.Cluster cluster, List<NodeStatistics> nodes, List<String> silentNodes) {}

  /** Registers the message handler. */
  ClusterStatistics(NodeEnvironment environment, StatisticsCollector collector) {
    this.environment = environment;
    this.collector = collector;
    environment
        .transport()
        .register(
            GET_STATISTICS,
            (_, _) ->
                CompletableFuture.supplyAsync(
                    collector::collectStatistics, environment.fileExecutor()));
  }

  CompletableFuture<Report> fetchReport() {
    ClusterMap map = collector.mapSource().getMap();
    List<NodeInfo> nodes = map.getMembers();
    return environment
        .askNodes(nodes, GET_STATISTICS, true, TIMEOUT)
        .thenApply(
            answers ->
                new Report(
                    collector.describeCluster(map),
                    List.copyOf(answers.values()),
                    nodes.stream()
                        .filter(node -> !answers.containsKey(node.id()))
                        .map(NodeInfo::name)
                        .toList()));
  }
}
