package com.kavra.search.cluster.controller;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.membership.ColumnMemory;
import com.kavra.search.cluster.membership.ColumnMemory.ReplicaBytes;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the nodes' reports which copies do not fit their heaps. Confined to the control
 * executor.
 */
final class MemoryReports {
  /** Leaves time for a merge or a running move to free memory. */
  private static final int MAX_FULL_INTERVALS = 30;

  private final Map<NodeId, ColumnMemory> reportsByNode = new HashMap<>();

  /** For each node at its limit, the number of poll intervals since it was below it. */
  private final Map<NodeId, Integer> fullIntervalCounts = new HashMap<>();

  /** The largest replica of each group, as of the start of the poll interval. */
  private Map<GroupId, ReplicaBytes> largestReplicas = Map.of();

  /** {@code report} is null if the node sent none. */
  void putReport(NodeId nodeId, @Nullable ColumnMemory report) {
    reportsByNode.compute(nodeId, (_, _) -> report);
    if (report != null && report.hasReachedLimit()) {
      fullIntervalCounts.putIfAbsent(nodeId, 0);
    } else {
      fullIntervalCounts.remove(nodeId);
    }
  }

  void startPollInterval() {
    fullIntervalCounts.replaceAll((_, intervalCount) -> intervalCount + 1);
    largestReplicas =
        reportsByNode.values().stream()
            .flatMap(report -> report.replicas().stream())
            .collect(
                Collectors.toMap(
                    ReplicaBytes::groupId,
                    replica -> replica,
                    BinaryOperator.maxBy(Comparator.comparingLong(ReplicaBytes::byteCount))));
  }

  boolean lacksRoomFor(NodeId nodeId, GroupId groupId) {
    ColumnMemory report = reportsByNode.get(nodeId);
    ReplicaBytes replica = largestReplicas.get(groupId);
    return report != null && replica != null && !report.hasRoomFor(replica);
  }

  /** Selects, on a node that stays at its limit, the largest replica that another node can take. */
  boolean shouldFreeMemory(NodeId nodeId, GroupId groupId) {
    return fullIntervalCounts.getOrDefault(nodeId, 0) > MAX_FULL_INTERVALS
        && requireNonNull(reportsByNode.get(nodeId)).replicas().stream()
            .sorted(Comparator.comparingLong(ReplicaBytes::byteCount).reversed())
            .map(ReplicaBytes::groupId)
            .filter(this::fitsAnotherNode)
            .findFirst()
            .equals(Optional.of(groupId));
  }

  private boolean fitsAnotherNode(GroupId groupId) {
    return reportsByNode.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().findReplicaBytes(groupId) == 0
                    && !lacksRoomFor(entry.getKey(), groupId));
  }
}
