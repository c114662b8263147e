package com.kavra.search.simulation.check;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;

/**
 * I1: the shards' logs decide ownership, and reads and writes need no controller. Once settled, the
 * map must agree with the logs, and every node must serve with all control messages lost. Wrong
 * answers from stale maps are caught by the checkers of I5 and I6.
 */
final class I1MapIsAHint extends Checker {
  private static final List<String> CONTROL_PREFIXES =
      List.of("controller.", "map.", "membership.");

  private final Workload workload;

  I1MapIsAHint(SimulatedCluster cluster, Workload workload) {
    super("I1", cluster);
    this.workload = workload;
  }

  @Override
  void checkSettledState() {
    checkMapAgreesWithLogs();
    cluster.getNetwork().dropMessageTypes(it -> CONTROL_PREFIXES.stream().anyMatch(it::startsWith));
    workload.setDynamicFieldProbability(0);
    workload.setWriteTimeout(Duration.ofSeconds(30));
    List<String> failures = sendRequests();

    check(failures.isEmpty(), "requests failed without the controller: %s", failures);
    cluster.getNetwork().dropMessageTypes(_ -> false);
  }

  /** Writes and searches through every node, and returns the failures. */
  private List<String> sendRequests() {
    int earlierFailureCount = workload.getFailures().size();
    for (SimulatedNode node : cluster.getServingNodes()) {
      workload.sendRandomWrites(node);
      workload.searchAll(node);
    }
    workload.stop();
    cluster.getServingNodes().forEach(workload::searchAll);
    workload.stop();
    List<String> failures = workload.getFailures();
    return List.copyOf(failures.subList(earlierFailureCount, failures.size()));
  }

  private void checkMapAgreesWithLogs() {
    ClusterMap map = cluster.getNewestMap();
    map.getRouting(cluster.getIndex().id())
        .getPartitionsByShard()
        .forEach(
            (shard, partitions) -> {
              ShardReplica replica = cluster.findNewestReplica(shard).orElseThrow();
              var table = replica.getStateMachine().getMetadata().getPartitions();
              check(
                  partitions.containsAll(table.getOwnedPartitions()),
                  "the map gives shard %s the partitions %s, but its log says %s",
                  shard,
                  partitions,
                  table.getOwnedPartitions());
            });
  }
}
