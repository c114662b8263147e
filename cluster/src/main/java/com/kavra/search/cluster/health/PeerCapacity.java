package com.kavra.search.cluster.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether the nodes that share a shard with this one have the CPU time for its traffic.
 * Confined to the control executor.
 */
final class PeerCapacity {
  static final MessageType<Boolean, Report> REQUEST =
      MessageType.ofRecords("health.capacity", Boolean.class, Report.class);

  /** 8 s. Peers take over traffic before a node leaves, so their current use counts it twice. */
  private static final int SAMPLE_COUNT = 16;

  /** The most cores that a node has left unused in a recent sample, or 0 if it is not healthy. */
  record Report(double spareCores) {}

  private record Sample(double usedCores, double spareCores) {}

  private final NodeEnvironment environment;
  private final NodeHealth health;
  private final Queue<Sample> samples = EvictingQueue.create(SAMPLE_COUNT);

  /** Registers the handler of the peers' requests. May be called on any thread. */
  PeerCapacity(NodeEnvironment environment, NodeHealth health) {
    this.environment = environment;
    this.health = health;
    environment
        .transport()
        .register(
            REQUEST,
            (_, _) -> CompletableFuture.supplyAsync(this::createReport, environment.executor()));
  }

  void recordCpuUse(double usedCores, double availableCores) {
    samples.add(new Sample(usedCores, Math.max(0, availableCores - usedCores)));
  }

  /** Completes on the executor. */
  CompletableFuture<Boolean> checkSpareCapacity(ClusterMap map, Duration timeout) {
    List<NodeInfo> peers =
        PeerComparison.listShardPeers(map, environment.getLocalNodeId()).stream()
            .filter(map::isReachable)
            .map(map::getNode)
            .toList();
    if (peers.isEmpty()) {
      return completedFuture(true);
    }
    return environment
        .askNodes(peers, REQUEST, true, timeout)
        .thenApply(
            reports ->
                reports.values().stream().mapToDouble(Report::spareCores).sum()
                    >= samples.stream().mapToDouble(Sample::usedCores).average().orElse(0));
  }

  private Report createReport() {
    return new Report(
        health.getCondition() == NodeCondition.HEALTHY
            ? samples.stream().mapToDouble(Sample::spareCores).max().orElse(0)
            : 0);
  }
}
